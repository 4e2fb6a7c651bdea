/*
 * Rule 14 of recovery.md for one remote witness, whose directory is replaced by copies and empty ones in any order.
 *
 * A record is the number of its report. The node's own replicas make a disk newer without any report, and
 * their watermark shows a disk to be old. One of them can halt on any disk, since it may lag. The marks and
 * the WAL are synced separately. The witness never becomes a voter, and a succession is one step.
 *
 * Properties: the witness confirms with an earlier record than it has acknowledged only if a reboot had erased
 * every watermark that could show the restore; its response knows every record that it has acknowledged in this
 * boot, unless a successor has it; it confirms with no earlier record from before a halt; and a restart on the
 * latest, unmarked disk outdates no record.
 */
mtype = {
  correct,
  correct_with_halts, /* HALTS */
  bug_witness_watermark_ignored,
  bug_old_disk_needs_no_proof,
  bug_missing_watermark_proves,
  bug_response_before_watermark,
  bug_watermark_ignores_succession,
  bug_old_disk_lowers_watermark,
  bug_start_stores_no_watermark,
  bug_outdated_record_not_updated,
  bug_empty_disk_omits_watermark,
  bug_halted_witness_confirms, /* HALTS */
  bug_outdated_only_while_halted, /* HALTS */
  bug_mark_synced_before_records, /* HALTS */
  bug_start_ignores_saved_mark, /* HALTS */
  reach_halted_witness_confirms_report, /* HALTS */
  reach_returned_directory_confirms
};
#include "variant.h"

#ifdef HALTS
#define can_halt true
#define COPIES 1
#else
#define can_halt false
#define COPIES 2
#endif
#define MAX_RECORD 3
#define MAX_SEQUENCE 2
#define PASSED_ON 255

typedef Disk {
  byte record, sequence;
  bool is_outdated, is_marked;
  bool precedes_halt /* only for the properties: the record is from before a halt whose mark was synced */
};

Disk disk, copies[COPIES];
byte replica_watermark, witness_watermark; /* 0 after a reboot */
byte unsynced_record, unacknowledged_record;
byte latest_record; /* acknowledged by the witness or by its successor */
byte boot_record; /* the latest that this boot has confirmed with, or left to a successor */
bool has_unnoticed_restore, has_replaced_disk;
bool has_report, is_halted, is_outdating_unsynced; /* of the current process */

#define is_confirming \
  (disk.record > 0 && !disk.is_outdated && !is_outdating_unsynced && \
   !(is(bug_outdated_only_while_halted) && is_halted && !has_report))
#define is_behind (disk.record < witness_watermark && !is(bug_witness_watermark_ignored))
#define is_proven (disk.record == witness_watermark || witness_watermark == 0 && is(bug_missing_watermark_proves))
#define response_record (disk.record > 0 || is(bug_empty_disk_omits_watermark) -> disk.record : witness_watermark)
#define is_behind_replica (disk.sequence < replica_watermark)
#define is_old (is_behind_replica || disk.is_marked && !is(bug_start_ignores_saved_mark))

inline copy_disk(target, source) {
  target.record = source.record; target.sequence = source.sequence; target.is_outdated = source.is_outdated;
  target.is_marked = source.is_marked; target.precedes_halt = source.precedes_halt
}

inline start_process() {
  unsynced_record = 0; unacknowledged_record = 0; has_report = false; is_halted = false; is_outdating_unsynced = false;
  disk.is_marked = disk.is_marked || is_behind_replica;
  if
  :: (is_confirming || disk.record > 0 && !is(bug_outdated_record_not_updated)) && is_behind && witness_watermark != PASSED_ON -> disk.record = witness_watermark
  :: else
  fi;
  if
  :: is_confirming && (is_behind || is_old && !is_proven && !is(bug_old_disk_needs_no_proof)) ->
     assert(has_replaced_disk || disk.is_marked || witness_watermark == PASSED_ON);
     is_outdating_unsynced = true
  :: else
  fi;
  if
  :: is_confirming ->
     has_unnoticed_restore = has_unnoticed_restore || disk.record < latest_record && boot_record == 0 && !disk.is_marked;
     assert(disk.record >= boot_record);
     assert(disk.record >= latest_record || has_unnoticed_restore);
     assert(!is(reach_returned_directory_confirms) || !is_old);
     boot_record = disk.record;
     witness_watermark = (is(bug_start_stores_no_watermark) -> witness_watermark : disk.record)
  :: else -> witness_watermark = (is(bug_old_disk_lowers_watermark) -> disk.record : witness_watermark)
  fi;
  assert(response_record >= boot_record || witness_watermark == PASSED_ON)
}

active proctype run_witness() {
  do
  :: d_step { /* A report arrives. */
       unsynced_record == 0 && unacknowledged_record == 0 && latest_record < MAX_RECORD;
       unsynced_record = latest_record + 1; has_report = true
     }
  :: d_step {
       unsynced_record > 0 && !is_outdating_unsynced;
       disk.record = unsynced_record; disk.is_outdated = false; disk.precedes_halt = false;
       unacknowledged_record = unsynced_record; unsynced_record = 0
     }
  :: d_step { unacknowledged_record > 0; witness_watermark = unacknowledged_record }
  :: d_step {
       unacknowledged_record > 0 && (witness_watermark == unacknowledged_record || is(bug_response_before_watermark));
       latest_record = unacknowledged_record; boot_record = unacknowledged_record; unacknowledged_record = 0
     }
  :: d_step { /* The witness passes its record on, and the successor gets the next report. */
       is_confirming && unsynced_record == 0 && unacknowledged_record == 0 && latest_record < MAX_RECORD;
       disk.is_outdated = true; latest_record++; boot_record = latest_record;
       witness_watermark = (is(bug_watermark_ignores_succession) -> witness_watermark : PASSED_ON)
     }
  :: d_step { /* A replica of the node catches up, and writes. */
       replica_watermark < MAX_SEQUENCE && disk.sequence < MAX_SEQUENCE && !is_outdating_unsynced;
       disk.sequence = (is_behind_replica -> replica_watermark : disk.sequence) + 1; replica_watermark = disk.sequence;
       disk.is_marked = false; is_halted = false
     }
  :: d_step { /* A replica of the node halts. */
       can_halt && !is_halted;
       is_outdating_unsynced = is_outdating_unsynced ||
         is_confirming && !has_report && !is(bug_halted_witness_confirms) && !is(bug_outdated_only_while_halted);
       is_halted = true
     }
  :: d_step { is_outdating_unsynced; disk.is_outdated = true; is_outdating_unsynced = false }
  :: d_step {
       is_halted && (!is_outdating_unsynced || is(bug_mark_synced_before_records));
       disk.is_marked = true; disk.precedes_halt = disk.precedes_halt || disk.record > 0 && !has_report
     }
  :: d_step { /* The witness confirms a poll. */
       is_confirming && unsynced_record == 0;
       assert(disk.record >= latest_record || !disk.precedes_halt && !is_halted);
       assert(!is(reach_halted_witness_confirms_report) || !is_halted)
     }
  :: d_step { copy_disk(copies[0], disk) }
  :: d_step { copy_disk(copies[COPIES - 1], disk) }
  :: atomic {
       if
       :: replica_watermark = 0; witness_watermark = 0; boot_record = 0 /* a reboot */
       :: skip
       fi;
       if
       :: copy_disk(disk, copies[0]); has_replaced_disk = true
       :: copy_disk(disk, copies[COPIES - 1]); has_replaced_disk = true
       :: disk.record = 0; disk.sequence = 0; disk.is_outdated = false; has_replaced_disk = true
       :: skip
       fi;
       if
       :: disk.is_outdated = disk.record > 0; has_replaced_disk = true /* damage, or a copy of the files */
       :: skip
       fi;
       start_process()
     }
  od
}
