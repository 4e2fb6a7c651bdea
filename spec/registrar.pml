/*
 * Compares witnesses (recovery.md) with a design that is not built: a row in a registrar shard.
 * journal/replicated-witness-row.md has the result.
 *
 * Three nodes play both parts in one execution. Each syncs reports as a witness, and is a voter of the
 * registrar, whose Raft is one step. A voter responds from its log, also without a leader. Nodes 0 and 1
 * can reboot on volume snapshots. The watched shard can do so at any time, and then polls the running
 * nodes. In a cluster of one site the three are spares, and a poll without witnesses needs all of them.
 */
mtype = {
  correct,
  reach_loss_only_with_witnesses,
  reach_loss_only_with_row,
  reach_loss_of_committed_row,
  reach_deadlock_if_row_needs_leader,
  reach_one_site_loss_only_with_row, /* ONE_SITE */
  reach_one_site_stall_only_with_row /* ONE_SITE */
};
#include "variant.h"

#define NODES 3
#define MAX_COMMIT 3
#ifdef ONE_SITE
#define is_one_site true
#else
#define is_one_site false
#endif

typedef Node {
  bool is_running = true, has_recovered = true;
  byte record = 1, row = 1;
  byte copied_record = 1, copied_row = 1
};

Node nodes[NODES];
byte committed = 1;
bool is_shard_serving = true, has_restored_node;
hidden byte i, latest_record, latest_row;

#define self nodes[_pid]
#define count_nodes(field) (nodes[0].field + nodes[1].field + nodes[2].field)
#define get_max(left, right) ((left) > (right) -> (left) : (right))
#define has_registrar_leader (!is_one_site && count_nodes(has_recovered) >= 2)
#define needs_leader is(reach_deadlock_if_row_needs_leader)
#define can_read_records (count_nodes(is_running) >= 2)
#define can_read_row (needs_leader -> has_registrar_leader : count_nodes(is_running) >= 2 + is_one_site)
/* The watched shard is the registrar's own registrar. */
#define can_registrar_recover (has_registrar_leader || is_shard_serving || !needs_leader)
#define is_lost_with_witnesses (can_read_records && latest_record < committed)
#define is_lost_with_row (can_read_row && latest_row < committed)

inline poll_nodes() {
  latest_record = 0; latest_row = 0;
  for (i : 0 .. NODES - 1) {
    latest_record = get_max(latest_record, nodes[i].is_running * nodes[i].record);
    latest_row = get_max(latest_row, nodes[i].is_running * nodes[i].row)
  }
}

inline report_commit() {
  for (i : 0 .. NODES - 1) {
    nodes[i].record = (nodes[i].is_running -> committed : nodes[i].record);
    nodes[i].row = (nodes[i].has_recovered && has_registrar_leader -> committed : nodes[i].row)
  }
}

/* The shard restarts without its last commit. */
inline check_restore() {
  poll_nodes();
  /* A voter that has caught up knows all that the intact voter does. */
  assert(count_nodes(has_recovered) == 0 || latest_row >= nodes[2].row);
  assert(!(is(reach_loss_only_with_witnesses) && has_restored_node && is_lost_with_witnesses && !is_lost_with_row));
  assert(!((is(reach_loss_only_with_row) || is(reach_one_site_loss_only_with_row)) &&
           !has_restored_node && is_lost_with_row && !is_lost_with_witnesses));
  assert(!(is(reach_loss_of_committed_row) && nodes[2].row == committed && is_lost_with_row));
  assert(!(is(reach_one_site_stall_only_with_row) && can_read_records && !can_read_row));
  assert(can_registrar_recover || can_read_row || count_nodes(is_running) < NODES)
}

active [NODES] proctype run_node() {
  do
  :: d_step { self.is_running = !self.is_running; self.has_recovered = false }
  :: d_step { _pid < 2; self.copied_record = self.record; self.copied_row = self.row }
  :: d_step {
       _pid < 2 && !self.is_running;
       self.record = self.copied_record; self.row = self.copied_row; has_restored_node = true
     }
  :: d_step { /* rules 1 to 4 */
       !self.has_recovered && count_nodes(is_running) == NODES && can_registrar_recover;
       poll_nodes();
       self.row = latest_row; self.has_recovered = true
     }
  od
}

active proctype run_shard() {
  do
  :: d_step { is_shard_serving && committed < MAX_COMMIT; committed++ }
  :: d_step { is_shard_serving; report_commit(); skip }
  :: is_shard_serving = false /* a power loss */
  :: d_step { can_read_row; is_shard_serving = true }
  :: d_step { !is_shard_serving; check_restore() }
  od
}
