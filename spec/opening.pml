/*
 * Opening and closing a pool (opening.md). Shard 0 creates a pool that is closed until its opens_at.
 * Clients send one open and one close call, any number of times, to any shard that has a part of the
 * pool. Clocks are arbitrary. A notice and its acknowledgement are one step. One snapshot stands
 * for delayed notices and transfers, and can arrive anywhere at any time.
 *
 * Properties: once a call has succeeded, no call that preceded it is ever in force; nothing is sold
 * before the first open call; idle shards agree.
 */
mtype = {
  correct,
  bug_stamp_from_wall_clock,
  bug_highest_stamp_kept,
  bug_ack_without_calls,
  bug_announcement_not_restarted,
  bug_shard_without_rights_skipped,
  bug_rights_without_sale,
  reach_both_calls_succeed,
  reach_id_with_two_stamps
};
#include "variant.h"

#define SHARD_COUNT 3
#define OPEN 0
#define CLOSE 1
#define NONE 0

typedef Sale {
  byte stamps[2];
  bool has_opens_at
}
Sale sales[SHARD_COUNT], snapshot;
bool has_account[SHARD_COUNT], is_announcing[SHARD_COUNT];
byte pending_shards[SHARD_COUNT]; /* a bit per shard */

bool is_sent[2], has_succeeded[2];
bool follows_success[2]; /* the call was first sent after the other had succeeded */
byte earlier_stamp[2];   /* the other call's lowest stamp when this one was first sent */
byte lowest_stamp[2];
byte shard, peer, call, stamp; /* 0 between steps */
bool is_changed;

#define get_time(stamp) ((stamp) / SHARD_COUNT)
#define is_in_force(shard, call) (sales[shard].stamps[call] > sales[shard].stamps[1 - (call)])
#define is_open(shard) (is_in_force(shard, OPEN) || !is_in_force(shard, CLOSE) && !sales[shard].has_opens_at)
#define is_later(call) \
  (follows_success[call] || earlier_stamp[call] != NONE && earlier_stamp[call] < lowest_stamp[call])
#define replaces(new, old) \
  ((new) != NONE && ((old) == NONE || (is(bug_highest_stamp_kept) -> (new) > (old) : (new) < (old))))

inline start_announcement(index) {
  is_announcing[index] = true;
  pending_shards[index] = (1 << SHARD_COUNT) - 1 - (1 << index)
}

inline merge_sale(index, other) {
  is_changed = false;
  for (call : OPEN .. CLOSE) {
    if
    :: replaces(other.stamps[call], sales[index].stamps[call]) ->
       sales[index].stamps[call] = other.stamps[call];
       is_changed = true
    :: else
    fi
  }
  sales[index].has_opens_at = sales[index].has_opens_at || other.has_opens_at;
  has_account[index] = true;
  if
  :: is_changed && is_announcing[index] && !is(bug_announcement_not_restarted) -> start_announcement(index)
  :: else
  fi
}

inline execute_call() {
  if
  :: !is_sent[call] ->
     is_sent[call] = true;
     follows_success[call] = has_succeeded[1 - call];
     earlier_stamp[call] = lowest_stamp[1 - call]
  :: else
  fi;
  if
  :: sales[shard].stamps[call] == NONE ->
     select (stamp : 1 .. 2);
     if
     :: stamp <= get_time(sales[shard].stamps[1 - call]) && !is(bug_stamp_from_wall_clock) ->
        stamp = get_time(sales[shard].stamps[1 - call]) + 1
     :: else
     fi;
     stamp = stamp * SHARD_COUNT + shard;
     sales[shard].stamps[call] = stamp;
     lowest_stamp[call] = (lowest_stamp[call] == NONE || stamp < lowest_stamp[call] -> stamp : lowest_stamp[call])
  :: else
  fi;
  start_announcement(shard)
}

inline check_properties() {
  for (shard : 0 .. SHARD_COUNT - 1) {
    assert(is_sent[OPEN] || !has_account[shard] || !is_open(shard));
    for (call : OPEN .. CLOSE) {
      assert(!has_succeeded[call] || is_sent[1 - call] && !is_later(call) || !has_account[shard] || is_in_force(shard, call))
    }
    assert(is_announcing[0] || is_announcing[1] || is_announcing[2] || !has_account[shard] || is_open(shard) == is_open(0));
    assert(!is(reach_id_with_two_stamps) || sales[shard].stamps[CLOSE] <= lowest_stamp[CLOSE])
  }
  assert(!is(reach_both_calls_succeed) || !has_succeeded[OPEN] || !follows_success[OPEN])
}

active proctype cluster() {
  atomic {
    has_account[0] = true;
    sales[0].has_opens_at = true;
    snapshot.has_opens_at = true
  }
  do
  :: atomic {
       select (shard : 0 .. SHARD_COUNT - 1);
       select (peer : 0 .. SHARD_COUNT - 1);
       if
       :: has_account[shard] && peer == shard ->
          select (call : OPEN .. CLOSE);
          execute_call()
       :: has_account[shard] && peer == shard -> /* A message is delayed. */
          snapshot.stamps[OPEN] = sales[shard].stamps[OPEN];
          snapshot.stamps[CLOSE] = sales[shard].stamps[CLOSE]
       :: peer == shard && !is(bug_rights_without_sale) -> merge_sale(shard, snapshot)
       :: peer == shard && is(bug_rights_without_sale) -> has_account[shard] = true
       :: pending_shards[shard] & (1 << peer) -> /* A notice and its acknowledgement arrive. */
          pending_shards[shard] = pending_shards[shard] - (1 << peer);
          if
          :: has_account[peer] || !is(bug_shard_without_rights_skipped) ->
             merge_sale(peer, sales[shard]);
             if
             :: !is(bug_ack_without_calls) -> merge_sale(shard, sales[peer])
             :: else
             fi
          :: else
          fi
       :: is_announcing[shard] && pending_shards[shard] == 0 ->
          is_announcing[shard] = false;
          for (call : OPEN .. CLOSE) {
            has_succeeded[call] = has_succeeded[call] || sales[shard].stamps[call] != NONE
          }
       :: else
       fi;
       d_step {
         check_properties();
         shard = 0; peer = 0; call = 0; stamp = 0; is_changed = false
       }
     }
  od
}
