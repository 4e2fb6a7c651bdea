/*
 * Rule 17 of recovery.md. A shard commits a sale, and its voters reboot on snapshots from before it. Any other nodes
 * are restored too, and any are unresponsive. The first three of six remote nodes are drained and undrained at any
 * time without knowing it, so every node responds with a record that counts. There are no logs, and a round is one step.
 *
 * Properties: the voters resume only if no witness and no spare has a record of the sale, and if one of the nodes that
 * were remote witnesses at the sale lacks it or is drained. They do resume once every undrained node has responded without it.
 */
mtype = {
  correct,
  bug_half_of_remote_witnesses,
  bug_added_site_not_required,
  bug_local_witness_not_required,
  bug_spare_not_required,
  bug_substitutes_not_required,
  bug_drained_node_required,
  reach_loss_without_evidence
};
#include "variant.h"

#define REMOTE_NODES 6 /* sets are bit masks */
#define ALL_REMOTE 63
#define LOCAL_WITNESS 64
#define SPARE 128
#define ALL_NODES 255
#define REMOTE_WITNESS_COUNT 3

byte drained, former_witnesses, witnesses, informed, responders;
hidden byte i, count, required;

inline count_nodes(nodes) {
  count = 0;
  for (i : 0 .. REMOTE_NODES - 1) { count = count + ((nodes) >> i & 1) }
}

inline select_witnesses(selected) {
  selected = 0; count = 0;
  for (i : 0 .. REMOTE_NODES - 1) {
    if
    :: count < REMOTE_WITNESS_COUNT && !(drained >> i & 1) -> selected = selected | 1 << i; count++
    :: else
    fi
  }
}

inline end_round() {
  count_nodes(witnesses & responders);
  required =
    (is(bug_added_site_not_required) || is(bug_half_of_remote_witnesses) && 2 * count >= REMOTE_WITNESS_COUNT -> 0 : witnesses) |
    (is(bug_local_witness_not_required) -> 0 : LOCAL_WITNESS) | (is(bug_spare_not_required) -> 0 : SPARE) |
    (is(bug_drained_node_required) -> drained : 0);
  count_nodes(ALL_REMOTE & ~(witnesses | drained | responders));
  if
  :: (required & ~responders) == 0 && (count < REMOTE_WITNESS_COUNT || is(bug_substitutes_not_required)) && (informed & responders) == 0 ->
     assert((informed & (witnesses | LOCAL_WITNESS | SPARE)) == 0);
     assert((former_witnesses & informed & ~drained) != former_witnesses);
     assert(!is(reach_loss_without_evidence) || informed != 0)
  :: else -> assert((responders | drained) != ALL_NODES || (informed & responders) != 0)
  fi
}

init {
  atomic { select(drained : 0 .. 7); skip; d_step { select_witnesses(former_witnesses); drained = 0 } }
  atomic { /* A cut or a restore leaves any subset of the nodes that get reports, or replace a voter, with the sale. */
    select(informed : 0 .. ALL_NODES); skip;
    d_step { informed = informed & (former_witnesses | LOCAL_WITNESS | SPARE) }
  }
  atomic { select(drained : 0 .. 7); skip; d_step { select_witnesses(witnesses) } }
  atomic { select(responders : 0 .. ALL_NODES); skip; d_step { end_round(); responders = 0 } }
}
