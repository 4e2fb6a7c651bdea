/*
 * Reports and evidence (recovery.md) when a shard has two histories, of which one runs at a time.
 *
 * Both continue a common copy. An entry has a record, which is unique to its history, or has none. One
 * witness receives reports, and any message may be lost, repeated or outlive a change of the disks. A former
 * witness may once pass on a record, which is any report.
 *
 * Properties: the witness never forgets a record that it has saved; a history that hears of another's
 * record halts; and one that has a record is not halted by a history without any.
 */
mtype = {
  correct,
  bug_history_identified_by_index,
  bug_checksum_ignored,
  bug_unchecked_record_replaced,
  bug_fork_without_records_halts,
  bug_displaced_record_dropped,
  bug_displaced_record_not_checked,
  reach_record_leaves_longer_fork
};
#include "variant.h"

#define MAX_INDEX 3

/* The checksum of a record log is the number of its history, or 0 without records. */
typedef Point { byte index, length, checksum };

Point histories[2], saved, report, report_checked, response, checked;
Point displaced, response_displaced;
bit current;
bool is_halted, has_passed_record;

#define self histories[current]
#define are_equal(left, right) (left.index == right.index && left.length == right.length && left.checksum == right.checksum)
#define has_records_of(point) \
  (point.length <= self.length && (point.length == 0 || point.checksum == self.checksum || is(bug_checksum_ignored)))
#define covers(point) \
  (is(bug_history_identified_by_index) -> point.index <= self.index : \
   has_records_of(point) && (point.index <= self.index || point.length < self.length && !is(bug_fork_without_records_halts)))

inline copy_point(target, source) {
  target.index = source.index; target.length = source.length; target.checksum = source.checksum
}

active proctype run_shard() {
  do
  :: d_step { !is_halted && self.index < MAX_INDEX; self.index++ }
  :: d_step { !is_halted && self.index < MAX_INDEX; self.index++; self.length++; self.checksum = current + 1 }
  :: d_step { !is_halted; copy_point(report, self); copy_point(report_checked, checked) }
  :: d_step { /* The witness accepts a report. */
       are_equal(saved, report_checked) || is(bug_unchecked_record_replaced) && report.index > saved.index;
       assert(saved.length == 0 || report.checksum == saved.checksum && report.length >= saved.length);
       assert(!is(reach_record_leaves_longer_fork) || report.index >= saved.index);
       copy_point(saved, report)
     }
  :: d_step { /* The witness accepts a passed-on record that is later than its own. */
       !has_passed_record && (report.length > saved.length || report.length == saved.length && report.index > saved.index);
       has_passed_record = true;
       if
       :: is(bug_displaced_record_dropped) -> assert(saved.length == 0 || report.checksum == saved.checksum)
       :: else -> copy_point(displaced, saved)
       fi;
       copy_point(saved, report)
     }
  :: d_step { /* A leader returns the displaced record, and the witness deletes it. */
       !is_halted && displaced.index > 0 && are_equal(displaced, response_displaced) &&
         (covers(response_displaced) || is(bug_displaced_record_not_checked));
       assert(displaced.length == 0 || displaced.checksum == self.checksum && displaced.length <= self.length);
       displaced.index = 0; displaced.length = 0; displaced.checksum = 0
     }
  :: d_step { copy_point(response, saved); copy_point(response_displaced, displaced) }
  :: d_step { /* The shard receives a response. */
       if
       :: covers(response) && covers(response_displaced) ->
          assert(response.length == 0 || response.checksum == current + 1);
          assert(response_displaced.length == 0 || response_displaced.checksum == current + 1);
          copy_point(checked, response)
       :: else ->
          assert(response.length > 0 || response_displaced.length > 0 || self.length == 0);
          is_halted = true
       fi
     }
  :: d_step { /* The operator starts the other disks. */
       current = !current; is_halted = false; checked.index = 0; checked.length = 0; checked.checksum = 0
     }
  od
}
