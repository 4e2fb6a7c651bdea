/*
 * Rule 14 of recovery.md for a node of the shard's own site, which is a witness, a voter or neither at different times.
 * Its directory is replaced by a copy or an empty one, in any order.
 *
 * A commit point is a term and a length. A vouch begins the second term, and may lose commits. The node's replicas of
 * other shards show a disk to be old if it was replaced without a reboot. Every write is synced at once.
 *
 * Properties: before a vouch, a response knows every commit that the node has acknowledged in this boot; a node that
 * knows its disk to be old confirms with no earlier record; and once an emptied directory has a report of the second
 * term, no response names a commit that the vouch has lost.
 */
mtype = {
  correct,
  bug_replica_watermark_ignored,
  bug_replica_watermark_needs_record,
  bug_record_hides_watermarks,
  bug_earlier_report_supersedes,
  bug_later_report_supersedes_nothing,
  bug_pending_halt_confirms,
  reach_lost_commit_halts_shard
};
#include "variant.h"

#define MAX_LENGTH 3
#define TERM 4 /* a point is TERM * term + length, so that points compare like positions */

typedef Disk { byte record, replica };

Disk disk, copy;
byte committed = TERM + 1;
byte replica_watermark, witness_watermark; /* 0 after a reboot */
byte boot_length, reported_length; /* acknowledged in this boot, and as a witness in any boot */
bool is_halt_pending, has_report; /* of the current process */
bool is_emptied_after_vouch;
hidden byte response;

#define has_vouch (committed > 2 * TERM)
#define get_length(point) ((point) % TERM)
#define merge(known, other) (get_length(other) > get_length(known) -> (other) : (known))
#define is_superseded \
  (replica_watermark < witness_watermark && !is(bug_later_report_supersedes_nothing) || \
   witness_watermark > 0 && is(bug_earlier_report_supersedes))
#define ignores_replica_watermark \
  (is_superseded || is(bug_replica_watermark_ignored) || disk.record == 0 && is(bug_replica_watermark_needs_record))
#define watermark_evidence (ignores_replica_watermark -> witness_watermark : merge(witness_watermark, replica_watermark))
#define replica_evidence (disk.replica > 0 -> merge(disk.replica, replica_watermark) : 0)
#define is_confirming (disk.record > 0 && (!is_halt_pending || has_report || is(bug_pending_halt_confirms)))

active proctype run_node() {
  do
  :: d_step { get_length(committed) < MAX_LENGTH; committed++ }
  :: d_step { !has_vouch; committed = 2 * TERM + 1 }
  :: d_step { /* The node is, or becomes, a voter. */
       !has_vouch;
       disk.replica = committed; replica_watermark = committed; boot_length = get_length(committed)
     }
  :: d_step { /* It learns of its removal, and saves a record unless its log is behind the watermark. */
       disk.replica > 0;
       disk.record = (disk.record == 0 && disk.replica >= replica_watermark -> disk.replica : disk.record);
       disk.replica = 0
     }
  :: d_step { /* A report arrives. None does while the node is not one of the site's first eight. */
       disk.replica == 0 && get_length(disk.record) <= get_length(committed);
       disk.record = committed; witness_watermark = committed; has_report = true;
       boot_length = get_length(committed); reported_length = get_length(committed)
     }
  :: d_step { /* The node responds to a poll. */
       response = (disk.record > 0 && is(bug_record_hides_watermarks) -> 0 : watermark_evidence);
       response = merge(disk.record, response);
       response = merge(response, replica_evidence);
       assert(has_vouch || get_length(response) >= boot_length);
       assert(has_vouch || !is_confirming || !is_halt_pending || get_length(response) >= reported_length);
       assert(!is_emptied_after_vouch || get_length(response) <= get_length(committed) ||
         disk.record == 0 && !is(reach_lost_commit_halts_shard))
     }
  :: is_halt_pending = false
  :: d_step { copy.record = disk.record; copy.replica = disk.replica }
  :: atomic {
       if
       :: disk.record = copy.record; disk.replica = copy.replica; is_halt_pending = true; is_emptied_after_vouch = false
       :: disk.record = 0; disk.replica = 0; is_halt_pending = false; is_emptied_after_vouch = has_vouch
       :: skip
       fi;
       if
       :: replica_watermark = 0; witness_watermark = 0; boot_length = 0; is_halt_pending = false /* a reboot */
       :: skip
       fi;
       has_report = false;
       disk.record = (disk.record > 0 -> merge(disk.record, watermark_evidence) : 0)
     }
  od
}
