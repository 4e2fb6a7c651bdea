/*
 * A release that completes while its handoff is unanswered ("An unreachable target" in handoff.md).
 *
 * The pool has one unit, granted at HOME, which releases it. Steps and messages are as in handoff.pml.
 * Counts omit the origin's limit. bound.pml shows that a refusal implies a sum of the counts of at
 * least 1 at some instant, so the unit must be allocated whenever that holds.
 */
mtype = {
  correct,
  bug_release_without_lower_count,
  bug_count_only_frees_units,
  bug_count_only_below_zero,
  bug_settlement_frees_units_twice,
  bug_settlement_keeps_offset,
  bug_settlement_before_count_only,
  reach_resale_before_detachment,
  reach_grant_after_settlement
};

#include "variant.h"

#define ORIGIN 0
#define HOME 1
#define HANDOFFS 3
#define NONE 255

#define UNDECIDED 0
#define APPLIED 1
#define REJECTED 2

short count[3];
byte free_units, resold_units;
byte target[HANDOFFS], decision[HANDOFFS], handoff_count;
bool is_count_only[HANDOFFS];
/* The home's unanswered handoffs. first is detached once is_complete is set. */
byte first = NONE, second = NONE;
bool is_complete, is_settled;

#define count_sum (count[0] + count[1] + count[2])
#define may_decrement(shard) (shard == ORIGIN || count[shard] > 0)

inline begin_handoff(slot, peer) {
  is_count_only[handoff_count] = (first != NONE);
  target[handoff_count] = peer; slot = handoff_count; handoff_count++
}

inline act_at(shard) {
  if
  :: d_step { shard != HOME && !is_complete && first == NONE && handoff_count < HANDOFFS; begin_handoff(first, shard) }
  :: d_step {
       shard != HOME && !is_complete && first != NONE && second == NONE && handoff_count < HANDOFFS;
       begin_handoff(second, shard)
     }
  :: d_step { /* a grant, after any transfers */
       free_units > 0;
       free_units--; resold_units++; count[shard]++;
       assert(!is(reach_grant_after_settlement) || !is_settled)
     }
  :: d_step { count[HOME] > 0; count[HOME]--; count[shard]++ } /* a count report */
  fi
}

inline decide(id) {
  if
  :: d_step {
       id < handoff_count && decision[id] == UNDECIDED && may_decrement(target[id]);
       decision[id] = APPLIED; count[target[id]]--;
       free_units = free_units + (!is_count_only[id] || is(bug_count_only_frees_units))
     }
  :: d_step { /* a match */
       id < handoff_count && decision[id] == UNDECIDED && !is_count_only[id];
       decision[id] = APPLIED; resold_units++
     }
  :: d_step { id < handoff_count && decision[id] == UNDECIDED; decision[id] = REJECTED }
  fi
}

active proctype run_shards() {
  count[HOME] = 1;
  do
  :: act_at(0)
  :: act_at(1)
  :: act_at(2)
  :: decide(0)
  :: decide(1)
  :: decide(2)
  :: d_step { /* the response to an ordinary handoff */
       !is_complete && first != NONE && second == NONE && decision[first] != UNDECIDED;
       is_complete = (decision[first] == APPLIED); first = NONE
     }
  :: d_step { /* the response to a count-only handoff */
       second != NONE && decision[second] != UNDECIDED;
       is_complete = (decision[second] == APPLIED); second = NONE
     }
  :: d_step { /* a count-only release at the home */
       !is_complete && first != NONE && second == NONE && (may_decrement(HOME) || is(bug_count_only_below_zero));
       count[HOME] = count[HOME] - !is(bug_release_without_lower_count); is_complete = true;
       assert(!is(reach_resale_before_detachment) || resold_units == 0)
     }
  :: d_step { /* the settlement */
       (is_complete || is(bug_settlement_before_count_only) && second != NONE) && first != NONE && decision[first] != UNDECIDED;
       if
       :: decision[first] == REJECTED || is(bug_settlement_frees_units_twice) -> free_units++; count[HOME]--
       :: else
       fi;
       count[HOME] = count[HOME] + !is(bug_settlement_keeps_offset); first = NONE; is_settled = true
     }
  :: d_step {
       assert(free_units + resold_units <= 1);
       assert(count[1] >= 0 && count[2] >= 0);
       /* A refusal is true, also after the release's response. */
       assert(count_sum <= resold_units + (!is_complete && free_units + resold_units == 0));
       /* In the end, neither the unit nor its count is lost. */
       assert(!is_complete || first != NONE || free_units + resold_units == 1 && count_sum == resold_units)
     }
  od
}
