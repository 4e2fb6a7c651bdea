/*
 * The repeat of a lost open beside an added shard (settlement.md, "Freeze"). An open has finished at the two
 * initial shards before shard 2 is added. Any shard can be recovered with or without that open, at any time before
 * the settlement. A close, the open's repeats and transfers follow in any order. A message and its reply are one step.
 *
 * Property: no shard stamps the open again, so it cannot undo the close.
 */
mtype = {
  correct,
  bug_frozen_shard_stamps,
  bug_added_shard_stamps,
  bug_first_units_without_sale,
  reach_added_shard_may_stamp,
  reach_active_part_lacks_open
};
#include "variant.h"

#define SHARD_COUNT 3
#define ADDED 2

bool has_part[SHARD_COUNT], has_open[SHARD_COUNT], is_frozen[SHARD_COUNT];
bool has_units[SHARD_COUNT], has_exchanged_units[SHARD_COUNT];
/* Each has a bit per peer. */
byte established_peers[SHARD_COUNT], funded_peers[SHARD_COUNT];
bool has_recovery;
byte shard, peer; /* 0 between steps */

#define has_bit(bits, index) ((bits) & (1 << (index)))
#define link_shards(peers) peers[shard] = peers[shard] | (1 << peer); peers[peer] = peers[peer] | (1 << shard)
#define may_stamp(index) \
  (has_part[index] && (!is_frozen[index] || is(bug_frozen_shard_stamps)) && \
   (index != ADDED || !has_recovery || has_exchanged_units[index] || is(bug_added_shard_stamps)))
#define carries_sale \
  (!has_bit(established_peers[shard], peer) || \
   has_recovery && !has_bit(funded_peers[shard], peer) && !is(bug_first_units_without_sale))

inline merge_sale() {
  has_part[peer] = true;
  has_open[peer] = has_open[peer] || has_open[shard]
}

inline send_totals() {
  if
  :: carries_sale -> merge_sale()
  :: else
  fi;
  link_shards(established_peers)
}

inline recover_shard() {
  has_recovery = true;
  is_frozen[shard] = true;
  has_units[shard] = false;
  has_exchanged_units[shard] = false;
  established_peers[shard] = 0;
  funded_peers[shard] = 0;
  for (peer : 0 .. SHARD_COUNT - 1) {
    established_peers[peer] = established_peers[peer] & ~(1 << shard);
    funded_peers[peer] = funded_peers[peer] & ~(1 << shard)
  }
  if
  :: has_open[shard] = false
  :: skip
  fi
}

active proctype cluster() {
  atomic {
    for (shard : 0 .. ADDED - 1) {
      has_part[shard] = true;
      has_open[shard] = true;
      has_units[shard] = true
    }
    shard = 0
  }
  do
  :: atomic {
       select (shard : 0 .. SHARD_COUNT - 1);
       select (peer : 0 .. SHARD_COUNT - 1);
       if
       :: peer == shard -> recover_shard()
       :: peer == shard && may_stamp(shard) -> /* The open is repeated. */
          assert(has_open[shard]);
          assert(!is(reach_added_shard_may_stamp) || shard != ADDED || !is_frozen[0] || !is_frozen[1])
       :: peer != shard && has_part[shard] -> merge_sale() /* A close is announced, or a query is answered. */
       :: peer != shard && has_part[shard] -> send_totals()
       :: peer != shard && has_units[shard] ->
          send_totals();
          link_shards(funded_peers);
          has_units[peer] = true;
          has_exchanged_units[shard] = true;
          has_exchanged_units[peer] = true
       :: else
       fi;
       assert(!is(reach_active_part_lacks_open) || !has_part[ADDED] || has_open[ADDED] || is_frozen[ADDED]);
       shard = 0; peer = 0
     }
  od
}
