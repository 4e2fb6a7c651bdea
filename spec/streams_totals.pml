/*
 * The cumulative totals of one link between two brokers (streams.md): transfers and hand-offs.
 *
 * Property: in the committed state, no unit is copied or lost, each count agrees with the units, and a
 * total that the peer lacks is still announced. This needs no clock and no order of packets.
 *
 * Shard 0 is the origin. It transfers units to shard 1, which hands returns back. A failover loses the
 * uncommitted changes. Any value up to the highest announced one can arrive, any number of times.
 */
mtype = {
  correct,
  bug_sent_before_commit,
  bug_received_before_commit,
  bug_handed_before_commit,
  bug_applied_before_commit,
  bug_handed_total_applied_twice,
  bug_early_answer_frees_units,
  bug_early_answer_ends_announcement,
  bug_handoff_lowers_home_count,
  bug_match_lowers_count,
  reach_second_resale
};
#include "variant.h"

#define LIMIT 2
#define MAX_TOTAL 3
#define TARGET 0
#define HOME 1

typedef Row {
  byte free, granted;
  short count;
  byte transferred; /* sent at TARGET, and received at HOME. */
  byte handoff_total; /* handed at HOME, and applied at TARGET. */
  byte confirmed /* The peer's received at TARGET, and its applied at HOME. */
};
Row current[2], committed[2];
byte announced_transferred[2], announced_handoff_total[2];
byte known_handed; /* At TARGET. Not logged. */

inline copy_row(to, from) {
  to.free = from.free; to.granted = from.granted; to.count = from.count;
  to.transferred = from.transferred; to.handoff_total = from.handoff_total; to.confirmed = from.confirmed
}

inline announce_total(announced, total) {
  if :: total > announced -> announced = total :: else fi
}

#define is_transfer_early(shard) (shard == TARGET -> is(bug_sent_before_commit) : is(bug_received_before_commit))
#define is_handoff_early(shard) (shard == TARGET -> is(bug_applied_before_commit) : is(bug_handed_before_commit))

inline act_at(shard) {
  if
  :: d_step { current[shard].free > 0; current[shard].free--; current[shard].granted++; current[shard].count++ }
  :: d_step { current[shard].granted > 0; current[shard].free++; current[shard].granted--; current[shard].count-- }
  :: d_step {
       copy_row(committed[shard], current[shard]);
       announce_total(announced_transferred[shard], committed[shard].transferred);
       announce_total(announced_handoff_total[shard], committed[shard].handoff_total)
     }
  :: d_step { is_transfer_early(shard); announce_total(announced_transferred[shard], current[shard].transferred) }
  :: d_step { is_handoff_early(shard); announce_total(announced_handoff_total[shard], current[shard].handoff_total) }
  :: d_step { copy_row(current[shard], committed[shard]); known_handed = (shard == TARGET -> 0 : known_handed) } /* a failover */
  fi
}

#define units_in_transfer (committed[TARGET].transferred - committed[HOME].transferred)
#define units_in_handoff (committed[HOME].handoff_total - committed[TARGET].handoff_total)
#define free_units (committed[TARGET].free + committed[HOME].free)
#define granted_units (committed[TARGET].granted + committed[HOME].granted)

active proctype run_shards() {
  d_step { current[TARGET].free = LIMIT; current[TARGET].count = -LIMIT; copy_row(committed[TARGET], current[TARGET]) };
  do
  :: act_at(TARGET)
  :: act_at(HOME)
  :: d_step { current[TARGET].free > 0 && current[TARGET].transferred < MAX_TOTAL; current[TARGET].free--; current[TARGET].transferred++ }
  :: d_step { current[HOME].transferred < announced_transferred[TARGET]; current[HOME].free++; current[HOME].transferred++ }
  :: d_step { current[TARGET].confirmed < announced_transferred[HOME]; current[TARGET].confirmed++ }
  :: d_step {
       current[HOME].granted > 0;
       current[HOME].granted--; current[HOME].handoff_total++;
       current[HOME].count = current[HOME].count - is(bug_handoff_lowers_home_count)
     }
  :: d_step { known_handed < announced_handoff_total[HOME]; known_handed++ }
  :: d_step { /* a return at the target */
       current[TARGET].handoff_total < known_handed;
       current[TARGET].free++; current[TARGET].count--;
       current[TARGET].handoff_total = current[TARGET].handoff_total + !is(bug_handed_total_applied_twice)
     }
  :: d_step { /* a match */
       current[TARGET].handoff_total < known_handed;
       current[TARGET].granted++; current[TARGET].handoff_total++;
       current[TARGET].count = current[TARGET].count - is(bug_match_lowers_count);
       assert(!is(reach_second_resale) || current[TARGET].handoff_total <= LIMIT)
     }
  :: d_step { current[HOME].confirmed < announced_handoff_total[TARGET]; current[HOME].confirmed++ }
  :: d_step { /* an early answer, which changes no total */
       current[HOME].confirmed < committed[HOME].handoff_total && current[HOME].free < LIMIT;
       current[HOME].free = current[HOME].free + is(bug_early_answer_frees_units);
       current[HOME].confirmed = current[HOME].confirmed + is(bug_early_answer_ends_announcement)
     }
  :: d_step {
       assert(units_in_transfer >= 0 && units_in_handoff >= 0);
       assert(free_units + granted_units + units_in_transfer + units_in_handoff == LIMIT);
       assert(committed[TARGET].count + committed[HOME].count == granted_units + units_in_handoff - LIMIT);
       assert(committed[TARGET].confirmed <= committed[HOME].transferred && committed[HOME].confirmed <= committed[TARGET].handoff_total)
     }
  od
}
