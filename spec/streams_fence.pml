/*
 * What a fence and a settlement do about handed and applied (streams.md).
 *
 * Properties: no oversell; every refusal is true, also at the retired incarnation; and after the
 * settlement the unit is free or granted, and the counts agree.
 *
 * ORIGIN has transferred the only unit to HOME, where it is granted. HOME returns it or hands it to
 * TARGET, which may resell it or transfer it to ORIGIN. HOME or TARGET is retired, and keeps running
 * until the settlement. Counts omit the limit. ORIGIN and the retired incarnation hold floors.
 * A step that needs a stable floor lowers their views at once, which streams.pml justifies. A fence waits for nothing.
 */
mtype = {
  correct,
  correct_without_handoffs,
  bug_fence_keeps_handed_in_count,
  bug_fence_keeps_applied_in_count,
  bug_fence_books_only_confirmed,
  bug_fence_frees_unfinished_units,
  bug_fence_answers_before_stable,
  bug_applied_after_fence,
  bug_floors_summed_across_fence,
  bug_fence_keeps_views,
  bug_floor_outlives_fence,
  bug_frozen_floor_counts_inherited,
  bug_successor_acknowledges_at_once,
  reach_refusal_while_frozen,
  reach_surplus_of_handed_unit
};
#include "variant.h"

#define HOME 0
#define TARGET 1
#define ORIGIN 2
#define SUCCESSOR 3 /* The new incarnation. */
#define NONE (-9)
#define MIN(left, right) (left < right -> left : right)

byte retired;
#define survivor (1 - retired)

short count[4], retired_units[4];
byte free_units[4], granted[4];
bool is_fenced[3], has_successor, is_settled;
bool is_handed, is_applied, is_confirmed, is_released, was_transferred;
byte sold_units = 1; /* What callers can have observed. */

/* ORIGIN's views of HOME and TARGET, and the retired incarnation's view of the survivor. */
short view[2] = NONE, retired_view = NONE;

#define is_running(shard) (shard != retired || !is_settled)
/* Without hand-offs, a sum may mix floors from before and after a fence. */
#define has_handoffs (!is(correct_without_handoffs) && !is(bug_successor_acknowledges_at_once))
#define may_mix_floors (!has_handoffs || is(bug_floors_summed_across_fence))
#define is_linked (!is_fenced[survivor])
#define get_floor(shard) (count[shard] - (shard == HOME && is_handed && is_released && !is_confirmed))
#define get_successor_floor (is_settled || is(bug_frozen_floor_counts_inherited) -> count[SUCCESSOR] : 0)

/* Waits until the floor of shard is stable. After its fence, every lease from before the fence must have ended. */
inline stabilize_floor(shard) {
  if
  :: is_fenced[shard] && !is_fenced[ORIGIN] && !is(bug_floor_outlives_fence) -> view[shard] = NONE
  :: shard == retired && is_fenced[ORIGIN]
  :: else -> view[shard] = MIN(view[shard], get_floor(shard))
  fi;
  if
  :: shard == survivor && is_linked -> retired_view = MIN(retired_view, get_floor(shard))
  :: is_fenced[shard] && !is(bug_successor_acknowledges_at_once) -> retired_view = NONE
  :: else
  fi
}

inline complete_release() {
  sold_units = sold_units - !is_released; is_released = true
}

inline fence_survivor() {
  is_fenced[survivor] = true;
  if
  :: survivor == HOME && is_handed && (is_confirmed || !is(bug_fence_books_only_confirmed)) ->
       count[HOME] = count[HOME] - !is(bug_fence_keeps_handed_in_count);
       if :: !is_confirmed && is(bug_fence_frees_unfinished_units) -> free_units[HOME]++ :: else -> retired_units[HOME]++ fi;
       if :: is(bug_fence_answers_before_stable) -> complete_release() :: else fi;
       is_confirmed = true
  :: survivor == TARGET && is_applied ->
       count[TARGET] = count[TARGET] + !is(bug_fence_keeps_applied_in_count); retired_units[TARGET]--
  :: else
  fi
}

/* The file lists every grant and release of the retired incarnation. All leases from before the fences have ended. */
inline settle_pool() {
  is_settled = true; retired_view = NONE;
  if :: is_handed -> complete_release() :: else fi;
  retired_units[SUCCESSOR] = -granted[retired]; granted[SUCCESSOR] = granted[retired]; count[SUCCESSOR] = granted[retired];
  granted[retired] = 0; free_units[retired] = 0;
  if :: view[retired] > count[SUCCESSOR] && !is(bug_fence_keeps_views) -> view[retired] = count[SUCCESSOR] :: else fi;
  assert(retired_units[survivor] + retired_units[ORIGIN] + retired_units[SUCCESSOR] >= 0);
  free_units[ORIGIN] = free_units[ORIGIN] + retired_units[survivor] + retired_units[ORIGIN] + retired_units[SUCCESSOR];
  assert(!is(reach_surplus_of_handed_unit) || !is_handed || is_applied || free_units[ORIGIN] == 0)
}

inline act_at(shard) {
  if
  :: d_step { is_running(shard) && free_units[shard] > 0; free_units[shard]--; granted[shard]++; count[shard]++; sold_units++ }
  :: d_step { /* a return at home */
       is_running(shard) && granted[shard] > 0;
       granted[shard]--; count[shard]--; free_units[shard]++; sold_units--; stabilize_floor(shard)
     }
  :: d_step { /* a floor, from a shard that has fenced as many recoveries as ORIGIN */
       is_running(shard) && (is_fenced[shard] == is_fenced[ORIGIN] || may_mix_floors && shard == survivor);
       view[shard] = get_floor(shard)
     }
  fi
}

active proctype run_shards() {
  if :: retired = HOME :: retired = TARGET fi;
  d_step { granted[HOME] = 1; count[HOME] = 1 };
  do
  :: act_at(HOME)
  :: act_at(TARGET)
  :: d_step { has_handoffs && is_running(HOME) && granted[HOME] > 0 && !is_handed && !is_fenced[HOME]; granted[HOME]--; is_handed = true }
  :: d_step {
       is_running(TARGET) && is_handed && !is_applied && (!is_fenced[TARGET] || is(bug_applied_after_fence));
       is_applied = true; count[TARGET]--; free_units[TARGET]++; complete_release(); stabilize_floor(TARGET)
     }
  :: d_step { is_applied && is_linked; is_confirmed = true }
  :: d_step { is_running(HOME) && is_handed && !is_released; complete_release(); stabilize_floor(HOME) } /* an early answer */
  :: d_step {
       is_running(TARGET) && free_units[TARGET] > 0 && !was_transferred && (retired != TARGET || !is_fenced[ORIGIN]);
       free_units[TARGET]--; free_units[ORIGIN]++; was_transferred = true
     }
  :: d_step { free_units[ORIGIN] > 0; free_units[ORIGIN]--; granted[ORIGIN]++; count[ORIGIN]++; sold_units++ }
  :: d_step { is_linked; retired_view = get_floor(survivor) }

  :: d_step { !has_successor; has_successor = true; count[SUCCESSOR] = granted[retired] }
  :: d_step { has_successor && is_linked; fence_survivor() }
  :: d_step {
       has_successor && !is_fenced[ORIGIN];
       is_fenced[ORIGIN] = true; retired_units[ORIGIN] = (retired == HOME -> 1 : -was_transferred);
       if :: !is(bug_fence_keeps_views) -> view[HOME] = NONE; view[TARGET] = NONE :: else fi
     }
  :: d_step { is_fenced[ORIGIN]; view[retired] = get_successor_floor }
  :: d_step { is_fenced[survivor] && is_fenced[ORIGIN] && !is_settled; settle_pool() }

  :: d_step {
       assert(sold_units <= 1);
       assert(view[HOME] == NONE || view[TARGET] == NONE || count[ORIGIN] + view[HOME] + view[TARGET] <= sold_units);
       assert(retired_view == NONE || is_fenced[ORIGIN] || count[ORIGIN] + get_floor(retired) + retired_view <= sold_units);
       assert(!is(reach_refusal_while_frozen) || !is_fenced[ORIGIN] || is_settled || count[ORIGIN] + view[HOME] + view[TARGET] < 1);
       assert(!is_settled || free_units[survivor] + free_units[ORIGIN] + granted[survivor] + granted[ORIGIN] + granted[SUCCESSOR] == 1);
       assert(!is_settled || count[survivor] + count[ORIGIN] + count[SUCCESSOR] == granted[survivor] + granted[ORIGIN] + granted[SUCCESSOR])
     }
  od
}
