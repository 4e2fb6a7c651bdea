/*
 * Amendments (orders.md).
 *
 * A venue of two units has the sections A, of two, and B, of one. An order holds both units of A. Any number of copies of
 * one amendment exchange one of them for B, or only remove it. Other buyers take any free unit, and another site refuses
 * by a floor. carts.pml covers the gathering of units.
 */
mtype = {
  correct,
  bug_removal_precedes_addition,
  bug_parent_delta_not_netted,
  bug_intent_not_saved,
  bug_result_saved_after_removals,
  bug_removal_ignores_floor,
  bug_intent_returns_whole_item,
  reach_exchange_at_full_venue
};
#include "variant.h"

#define A 0
#define B 1
#define VENUE 2
#define limit(pool) ((pool) == B -> 1 : 2)

#define UNDECIDED 0
#define APPLIED 1
#define REFUSED 2

byte allocated[3], remaining[3];
byte pending[3], intent[3]; /* the units left to return: in memory, and saved */
bool is_leased[3];          /* another site holds a floor that proves the pool sold out */
byte result, failover_count;
bool is_exchange, is_waiting;

#define is_locked (is_waiting || pending[A] + pending[VENUE] > 0)
#define needs_venue (is_exchange && is(bug_parent_delta_not_netted))
#define is_short(pool) (allocated[pool] == limit(pool))

inline return_units(pool) {
  d_step {
    pending[pool] > 0 && (!is_leased[pool] || is(bug_removal_ignores_floor));
    allocated[pool] = allocated[pool] - pending[pool]; remaining[pool] = remaining[pool] - pending[pool];
    pending[pool] = 0; intent[pool] = 0;
    assert(!is_leased[pool]);
    if
    :: is(bug_result_saved_after_removals) && !is_locked && failover_count == 0 -> result = APPLIED
    :: else
    fi
  }
}

inline serve_pool(pool) {
  if
  :: return_units(pool)
  :: d_step { is_short(pool) || is_leased[pool]; is_leased[pool] = !is_leased[pool] }
  :: d_step { pool != VENUE && !is_short(pool) && !is_short(VENUE); allocated[pool]++; allocated[VENUE]++ }
  fi
}

active proctype run_home() {
  atomic {
    allocated[A] = 2; allocated[VENUE] = 2; remaining[A] = 2; remaining[VENUE] = 2;
    if :: is_exchange = true :: skip fi;
    if :: allocated[B] = 1 :: skip fi /* as after a decrease of its limit */
  }
  do
  :: serve_pool(A)
  :: serve_pool(B)
  :: serve_pool(VENUE)
  :: d_step {
       !is_locked && result == UNDECIDED && remaining[A] > 0;
       is_waiting = true;
       pending[A] = is(bug_removal_precedes_addition)
     }
  :: d_step {
       is_waiting && (is_exchange && is_short(B) || needs_venue && is_short(VENUE));
       is_waiting = false; result = REFUSED;
       assert(is_short(B))
     }
  :: d_step { /* one entry has the additions, the result and the intent */
       is_waiting && !(is_exchange && is_short(B)) && !(needs_venue && is_short(VENUE));
       is_waiting = false;
       allocated[B] = allocated[B] + is_exchange; remaining[B] = remaining[B] + is_exchange;
       result = (is(bug_result_saved_after_removals) -> UNDECIDED : APPLIED);
       pending[A] = (is(bug_removal_precedes_addition) -> pending[A] : 1); pending[VENUE] = !is_exchange;
       if
       :: !is(bug_intent_not_saved) -> intent[A] = pending[A]; intent[VENUE] = pending[VENUE]
       :: else
       fi
     }
  :: d_step {
       failover_count < 2;
       failover_count++; is_waiting = false; pending[VENUE] = intent[VENUE];
       pending[A] = (intent[A] > 0 && is(bug_intent_returns_whole_item) -> remaining[A] : intent[A])
     }
  :: d_step { /* any other call on the order sees all of the amendment once, or none of it */
       !is_locked;
       assert(remaining[VENUE] == remaining[A] + remaining[B]);
       assert(remaining[A] == 2 - (result == APPLIED) && remaining[B] == (result == APPLIED && is_exchange));
       assert(!is(reach_exchange_at_full_venue) || remaining[B] == 0)
     }
  od
}
