/*
 * Grants over several pools (carts.md).
 *
 * Each pool has one unit, which starts at any shard. Each shard has one cart, and together they list the pools in a
 * cycle. A shard may also get a request for one pool. Each step commits at once and a transfer arrives once;
 * transfers.pml and bound.pml justify that, and the exact count. A livelock shows as too many transfers, and a
 * deadlock as an undecided request when no step is enabled.
 */
mtype = {
  correct,
  correct_opposite_orders, /* OPPOSITE */
  bug_nothing_retained, /* OPPOSITE */
  bug_everything_retained, /* OPPOSITE */
  bug_rank_depends_on_pool, /* OPPOSITE */
  bug_gathered_units_counted,
  bug_commit_trusts_gathered_units,
  bug_release_intent_not_saved, /* OPPOSITE */
  reach_cart_granted_after_cancel /* OPPOSITE */
};

#include "variant.h"

#ifdef OPPOSITE
#define SHARDS 2
#else
#define SHARDS 3
#endif
#define POOLS SHARDS
#define MAX_TRANSFERS 16

#define WAITING 0
#define HELD 1
#define REFUSED 2
#define CONFIRMED 3
#define RELEASED 4
#define UNSENT 5

byte location[POOLS]; /* the shard that has the unit, or that it is in flight to */
bool is_in_flight[POOLS];
byte allocated[POOLS];
byte state[SHARDS], rank[SHARDS];
bool holds_first[SHARDS], holds_second[SHARDS];
bool had_first[SHARDS]; /* only for bug_commit_trusts_gathered_units */
bool is_releasing[SHARDS], has_intent[SHARDS];
byte single_state = UNSENT, single_shard, single_pool;
byte transfer_count;
bool has_failed_over, has_cancelled, is_started;

/* The cart of shard s lists the pools s and s + 1. By symmetry, one initial order of the ranks stands for all. */
#define first(shard) (shard)
#define second(shard) ((shard + 1) % POOLS)

#define is_free(shard, pool) (location[pool] == shard && !is_in_flight[pool] && allocated[pool] == 0)
#define is_claimed(shard, pool) (state[shard] == WAITING && (pool == first(shard) || pool == second(shard)))
#define is_retained(shard, pool) (is_claimed(shard, pool) && is_free(shard, pool) && !is(bug_nothing_retained))
#define takes_retained(shard, holder, pool) (is_claimed(shard, pool) && !is(bug_everything_retained) && \
  (rank[shard] < rank[holder]) != (is(bug_rank_depends_on_pool) && pool == 0))
#define is_single_waiting(shard) (single_state == WAITING && single_shard == shard)
#define is_demanded(shard, pool) (is_single_waiting(shard) && single_pool == pool || is_claimed(shard, pool))
#define is_proven_sold_out(pool) (allocated[pool] > 0 || is(bug_gathered_units_counted) && is_retained(location[pool], pool))

inline allocate_unit(pool) {
  allocated[pool]++;
  assert(allocated[pool] <= 1)
}

/* A shard grants what its free units cover before it serves any demand. */
inline grant_waiters(shard) {
  if
  :: state[shard] == WAITING && is_free(shard, second(shard)) &&
     (is_free(shard, first(shard)) || is(bug_commit_trusts_gathered_units) && had_first[shard]) ->
     allocate_unit(first(shard)); allocate_unit(second(shard));
     state[shard] = HELD; holds_first[shard] = true; holds_second[shard] = true
  :: else
  fi;
  if
  :: is_single_waiting(shard) && is_free(shard, single_pool) -> allocate_unit(single_pool); single_state = CONFIRMED
  :: else
  fi;
  had_first[shard] = is(bug_commit_trusts_gathered_units) && state[shard] == WAITING && (had_first[shard] || is_free(shard, first(shard)))
}

inline serve_pool(pool) {
  if
  :: d_step { /* the holder serves this shard's demand */
       is_demanded(_pid, pool) && location[pool] != _pid && is_free(location[pool], pool) &&
         (!is_retained(location[pool], pool) || takes_retained(_pid, location[pool], pool));
       location[pool] = _pid; is_in_flight[pool] = true; transfer_count++;
       assert(transfer_count <= MAX_TRANSFERS)
     }
  :: d_step { location[pool] == _pid && is_in_flight[pool]; is_in_flight[pool] = false; grant_waiters(_pid) }
  :: d_step {
       state[_pid] == WAITING && (pool == first(_pid) || pool == second(_pid)) && !is_free(_pid, pool) && is_proven_sold_out(pool);
       state[_pid] = REFUSED; assert(allocated[pool] == 1)
     }
  :: d_step { single_state == UNSENT; single_state = WAITING; single_shard = _pid; single_pool = pool; grant_waiters(_pid) }
  :: d_step {
       is_single_waiting(_pid) && single_pool == pool && is_proven_sold_out(pool);
       single_state = REFUSED; assert(allocated[pool] == 1)
     }
  fi
}

inline release_item(holds_item, pool) {
  d_step {
    is_releasing[_pid] && holds_item;
    holds_item = false; allocated[pool]--; grant_waiters(_pid);
    if
    :: !holds_first[_pid] && !holds_second[_pid] -> state[_pid] = RELEASED; is_releasing[_pid] = false; has_intent[_pid] = false
    :: else
    fi
  }
}

active [SHARDS] proctype run_shard() {
  byte index;
  if
  :: atomic {
       _pid == 0;
       for (index : 0 .. POOLS - 1) {
         if
         :: location[index] = 0
         :: location[index] = 1
         :: location[index] = SHARDS - 1
         fi
       }
       for (index : 0 .. SHARDS - 1) { rank[index] = index; grant_waiters(index) }
       is_started = true
     }
  :: _pid > 0 && is_started
  fi;
  do
  :: serve_pool(0)
  :: serve_pool(1)
#if POOLS > 2
  :: serve_pool(2)
#endif
  :: d_step { /* a confirm gets the whole cart */
       state[_pid] == HELD && !is_releasing[_pid];
       state[_pid] = CONFIRMED; assert(holds_first[_pid] && holds_second[_pid])
     }
  :: d_step { /* a cancel or an expiry */
       state[_pid] == HELD && !has_cancelled;
       has_cancelled = true; is_releasing[_pid] = true; has_intent[_pid] = !is(bug_release_intent_not_saved)
     }
  :: release_item(holds_first[_pid], first(_pid))
  :: release_item(holds_second[_pid], second(_pid))
  :: d_step { /* a failover, after which the retried cart has the last rank */
       !has_failed_over;
       has_failed_over = true; is_releasing[_pid] = has_intent[_pid]; had_first[_pid] = false; rank[_pid] = SHARDS;
       grant_waiters(_pid)
     }
  :: _pid == 0 && timeout ->
     assert(state[0] != WAITING && state[1] != WAITING && state[SHARDS - 1] != WAITING && single_state != WAITING);
     assert(!is(reach_cart_granted_after_cancel) || state[0] != RELEASED || state[1] != CONFIRMED);
     break
  od
}
