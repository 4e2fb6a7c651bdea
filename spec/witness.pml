/*
 * Rule 14 of recovery.md for one remote witness, whose directory is replaced by copies and empty ones in any order.
 *
 * A record is the number of its report. The node's own replicas make a disk newer without any report, and
 * their watermark shows a disk to be old.
 *
 * Properties: the witness confirms with an earlier record than it has acknowledged only if a reboot had erased
 * every watermark that could show the restore; its response knows every record that it has acknowledged in this
 * boot, unless a successor has it; and a restart on the latest disk outdates no record.
 */
mtype = {
  correct,
  bug_witness_watermark_ignored,
  bug_old_disk_needs_no_proof,
  bug_missing_watermark_proves,
  bug_response_before_watermark,
  bug_watermark_ignores_succession,
  bug_old_disk_lowers_watermark,
  bug_start_stores_no_watermark,
  bug_outdated_record_not_updated,
  bug_empty_disk_omits_watermark,
  reach_returned_directory_confirms
};
#include "variant.h"

#define MAX_RECORD 3
#define MAX_SEQUENCE 2
#define PASSED_ON 255

typedef Disk { byte record, sequence; bool is_outdated };

Disk disk, copies[2];
byte replica_watermark, witness_watermark; /* 0 after a reboot */
byte unsynced_record, unacknowledged_record;
byte latest_record; /* acknowledged by the witness or by its successor */
byte boot_record; /* the latest that this boot has confirmed with, or left to a successor */
bool has_unnoticed_restore, has_replaced_disk;

#define is_confirming (disk.record > 0 && !disk.is_outdated)
#define is_behind (disk.record < witness_watermark && !is(bug_witness_watermark_ignored))
#define is_proven (disk.record == witness_watermark || witness_watermark == 0 && is(bug_missing_watermark_proves))
#define response_record (disk.record > 0 || is(bug_empty_disk_omits_watermark) -> disk.record : witness_watermark)
#define is_old (disk.sequence < replica_watermark)

inline copy_disk(target, source) {
  target.record = source.record; target.sequence = source.sequence; target.is_outdated = source.is_outdated
}

inline start_process() {
  unsynced_record = 0; unacknowledged_record = 0;
  if
  :: (is_confirming || disk.record > 0 && !is(bug_outdated_record_not_updated)) && is_behind && witness_watermark != PASSED_ON -> disk.record = witness_watermark
  :: else
  fi;
  if
  :: is_confirming && (is_behind || is_old && !is_proven && !is(bug_old_disk_needs_no_proof)) ->
     assert(has_replaced_disk || witness_watermark == PASSED_ON);
     disk.is_outdated = true
  :: else
  fi;
  if
  :: is_confirming ->
     has_unnoticed_restore = has_unnoticed_restore || disk.record < latest_record && boot_record == 0 && !is_old;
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
       unsynced_record = latest_record + 1
     }
  :: d_step {
       unsynced_record > 0;
       disk.record = unsynced_record; disk.is_outdated = false; unacknowledged_record = unsynced_record; unsynced_record = 0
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
       replica_watermark < MAX_SEQUENCE && disk.sequence < MAX_SEQUENCE;
       disk.sequence = (is_old -> replica_watermark : disk.sequence) + 1; replica_watermark = disk.sequence
     }
  :: d_step { copy_disk(copies[0], disk) }
  :: d_step { copy_disk(copies[1], disk) }
  :: atomic {
       if
       :: replica_watermark = 0; witness_watermark = 0; boot_record = 0 /* a reboot */
       :: skip
       fi;
       if
       :: copy_disk(disk, copies[0]); has_replaced_disk = true
       :: copy_disk(disk, copies[1]); has_replaced_disk = true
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
