/*
 * Recovery (recovery.md) while voters are replaced. joint_raft.h has the Raft group.
 *
 * Properties: a term has at most one leader, and every later leader holds every committed entry.
 * A second group violates the latter with its first election. A paused replica takes no steps.
 *
 * A round is one step, except in correct_delayed_responses and correct_four_nodes, where one round at a time is in
 * progress. There is one site, whose witnesses hear only what rule 8 requires. Empty and marked logs count, and
 * watermarks need no witness, which only adds behaviors. Run ids are compared only in polls.
 */
mtype = {
  correct_one_replacement,               /* ONE_REPLACEMENT */
  bug_no_witnesses,                      /* ONE_REPLACEMENT */
  bug_leave_before_witnesses,            /* ONE_REPLACEMENT */
  bug_minority_of_witnesses,             /* ONE_REPLACEMENT */
  bug_unproven_voters_confirm,           /* ONE_REPLACEMENT */
  bug_unproven_voter_polls_majority,     /* ONE_REPLACEMENT */
  bug_pending_voters_not_polled,         /* ONE_REPLACEMENT */
  bug_outgoing_voters_not_polled,        /* ONE_REPLACEMENT */
  bug_learner_skips_poll,                /* ONE_REPLACEMENT */
  reach_dead_voter_replaced,             /* ONE_REPLACEMENT */
  reach_loss_after_witness_restore,      /* ONE_REPLACEMENT */
  correct_restarts,                      /* RESTARTS */
  correct_two_replacements,              /* TWO_REPLACEMENTS */
  bug_founders_skip_witnesses,           /* TWO_REPLACEMENTS */
  reach_founder_quorum_replaced,         /* TWO_REPLACEMENTS */
  correct_founder_returns,               /* FOUNDER_RETURNS */
  bug_demoted_leader_continues,          /* FOUNDER_RETURNS */
  correct_delayed_responses,             /* DELAYED_RESPONSES */
  bug_round_spans_a_restart,             /* DELAYED_RESPONSES */
  correct_four_nodes,                    /* FOUR_NODES */
  bug_sole_witness_not_required,         /* FOUR_NODES */
  correct_old_voter_wiped,               /* OLD_VOTER_WIPED */
  correct_kept_voter_wiped,              /* KEPT_VOTER_WIPED */
  correct_new_voter_wiped,               /* NEW_VOTER_WIPED */
  bug_poll_omits_membership,             /* NEW_VOTER_WIPED */
  bug_vote_for_demoted_member,           /* NEW_VOTER_WIPED */
  bug_append_from_demoted_member,        /* NEW_VOTER_WIPED */
  correct_stale_watermark,               /* STALE_WATERMARK */
  bug_proven_voter_skips_poll,           /* STALE_WATERMARK */
  bug_later_run_ignored,                 /* STALE_WATERMARK */
  bug_superseded_run_confirms,           /* STALE_WATERMARK */
  bug_poller_drops_run_table,            /* STALE_WATERMARK */
  reach_loss_after_two_stale_watermarks, /* TWO_STALE_WATERMARKS */
  correct_learner_moves,                 /* LEARNER_MOVES */
  bug_envelope_omits_run_table,          /* LEARNER_MOVES */
  bug_change_omits_run_table             /* LEARNER_MOVES */
};
#include "variant.h"

/* Node sets are bit masks. The first replacement swaps node 0 for 3, and the second 1 for 4. */
#if defined(ONE_REPLACEMENT)
#define MAX_BATCHES 1
#elif defined(RESTARTS)
#define HAS_RESTARTS
#define HAS_ONLY_WIPES
#define FIRST_LEADER 1
#elif defined(TWO_REPLACEMENTS)
#define REPLACEMENTS 2
#define FAULTY_NODES 7
#define HAS_ONLY_WIPES
#define FIRST_LEADER 2
#elif defined(FOUNDER_RETURNS)
#define REPLACEMENTS 2
#define REPLICAS 4
#define VOTER_SETS (7 | 14 << 6 | 7 << 12)
#elif defined(DELAYED_RESPONSES)
#define HAS_DELAYED_RESPONSES
#define HAS_ONLY_WIPES
#elif defined(FOUR_NODES)
#define NODES 4
#define LOST_RECORDS 1
#define HAS_DELAYED_RESPONSES
#define HAS_ONLY_WIPES
#elif defined(OLD_VOTER_WIPED)
#define MAX_TERM 2
#define FAULTY_NODES 1
#define HAS_ONLY_WIPES
#elif defined(KEPT_VOTER_WIPED)
#define MAX_TERM 2
#define FAULTY_NODES 2
#define HAS_ONLY_WIPES
#elif defined(NEW_VOTER_WIPED)
#define MAX_TERM 2
#define FAULTY_NODES 8
#define HAS_ONLY_WIPES
#elif defined(STALE_WATERMARK)
#define MOVABLE_NODES 3
#define FAULTY_NODES 7
#define HAS_ONLY_WIPES
#elif defined(TWO_STALE_WATERMARKS)
#define MOVABLE_NODES 3
#define MAX_MOVES 2
#define FAULTY_NODES 0
#elif defined(LEARNER_MOVES)
#define MAX_TERM 2
#define MOVABLE_NODES 8
#define FAULTY_NODES 0
#define FIRST_LEADER 1
#endif

#ifndef REPLACEMENTS
#define REPLACEMENTS 1
#endif
#ifndef REPLICAS
#define REPLICAS (3 + REPLACEMENTS)
#endif
#ifndef VOTER_SETS
#define VOTER_SETS (7 | 14 << 6 | 28 << 12)
#endif
#ifndef MAX_TERM
#define MAX_TERM 1
#endif
#ifndef MAX_BATCHES
#define MAX_BATCHES 0
#endif
#ifndef FAULTY_NODES
#define FAULTY_NODES 63 /* can lose their disks, any number of times */
#endif
#ifndef MOVABLE_NODES
#define MOVABLE_NODES 0 /* can get a stale watermark */
#endif
#ifndef MAX_MOVES
#define MAX_MOVES 1
#endif
#ifndef NODES
#define NODES 6 /* those without a replica are only witnesses */
#endif
#ifndef LOST_RECORDS
#define LOST_RECORDS is(reach_loss_after_witness_restore) /* rolled back, outside each voter set */
#endif

#define get_voter_set(index) (VOTER_SETS >> 6 * (index) & 63)
#include "joint_raft.h"

/* One round of a poll. A newer committed membership in a response begins another round. */
typedef Round {
  byte pollers; /* empty, or the one replica whose round this is */
  byte newest_version;
  byte restarted_voters; /* began a run after the round did, and respond in that run */
  byte responders, proven_responders, new_run_responders;
  byte term, pending_version, target, run_table; /* merged from the responses */
  byte witnessed_sets /* the voter sets outside which enough witnesses knew no newer membership */
};

Round round;
byte moved_nodes, returned_nodes;
Replica old_disks[REPLICAS], empty_disk;
hidden byte set_index, relevant_voters, confirmers, is_confirmed, has_witnesses;
hidden byte uninformed_nodes, witness_count;

#define count_bits(mask) \
  (has_bit(mask, 0) + has_bit(mask, 1) + has_bit(mask, 2) + has_bit(mask, 3) + has_bit(mask, 4) + \
   has_bit(mask, 5) + has_bit(mask, 6))

#define is_script_complete (entries[committed].version == MAX_VERSION)
#define is_running(index) (index > 0 || !is(reach_dead_voter_replaced))

#define OUTSIDE_WITNESSES (NODES - 3)
#define WITNESS_MAJORITY (OUTSIDE_WITNESSES / 2 + 1)
#define READ_QUORUM (WITNESS_MAJORITY - is(bug_minority_of_witnesses) - is(bug_sole_witness_not_required))
#define WRITE_QUORUM \
  (is(bug_leave_before_witnesses) -> 0 : WITNESS_MAJORITY - (WITNESS_MAJORITY == OUTSIDE_WITNESSES))

/*
 * The witnesses respond as early as possible. Their records have no variables: once a leader has
 * proposed to leave a joint membership, WRITE_QUORUM witnesses outside its outgoing voters have
 * synced it, and each round assumes the worst choice of those. Periodic reports are all lost.
 */
inline poll_witnesses() {
  uninformed_nodes = get_bit(NODES) - get_bit(REPLICAS);
  for (node : 0 .. REPLICAS - 1) {
    uninformed_nodes = uninformed_nodes | (replicas[node].newest_version <= round.newest_version) << node
  }
  for (set_index : (round.newest_version + 1) / 2 .. REPLACEMENTS) {
    witness_count = uninformed_nodes & ~get_voter_set(set_index);
    witness_count = count_bits(witness_count);
    if
    :: witness_count >= READ_QUORUM &&
       (proposed_version < 2 * set_index + 2 ||
        OUTSIDE_WITNESSES - WRITE_QUORUM + LOST_RECORDS >= READ_QUORUM) ->
       round.witnessed_sets = round.witnessed_sets | get_bit(set_index)
    :: else
    fi
  }
}

/* Without HAS_DELAYED_RESPONSES, a round is one step, and has no effect unless it completes. */
inline record_response(peer) {
  round.responders = round.responders | get_bit(peer);
  round.proven_responders = round.proven_responders | replicas[peer].is_proven << peer;
  round.new_run_responders = round.new_run_responders | get_own_run(peer);
  round.run_table = round.run_table | get_run_table(peer);
  round.term = get_max(round.term, replicas[peer].term);
  round.pending_version = get_max(round.pending_version, entries[replicas[peer].last].version);
  if
  :: peer != _pid &&
     has_bit(get_voters(replicas[peer].applied_version) & get_voters(round.newest_version), peer) ->
     round.target = get_max(round.target, replicas[peer].last)
  :: else
  fi;
#ifdef HAS_DELAYED_RESPONSES
  receive_request(peer)
#endif
}

inline receive_request(peer) {
  replicas[peer].run_table = replicas[peer].run_table | get_run_table(_pid);
  if
  :: peer == _pid || !is(bug_poll_omits_membership) -> replicas[peer].newest_version = round.newest_version
  :: else
  fi
}

/* The poller may have heard of any committed membership, from an earlier round or any other node. */
inline begin_round() {
  select_value(self.newest_version, entries[committed].version);
  d_step {
    round.pollers = get_bit(_pid);
    round.newest_version = selection; round.pending_version = selection; selection = 0;
    for (number : 1 .. committed) {
      if
      :: has_entry(committed, number) && entries[number].change_position == number &&
         entries[number].version == round.newest_version ->
         round.run_table = (is(bug_change_omits_run_table) -> 0 : entries[number].run_table)
      :: else
      fi
    }
    poll_witnesses();
    record_response(_pid)
  }
}

inline clear_round() {
  round.restarted_voters = 0; round.pollers = 0; round.newest_version = 0; round.witnessed_sets = 0;
  round.responders = 0; round.proven_responders = 0; round.new_run_responders = 0;
  round.term = 0; round.pending_version = 0; round.target = 0; round.run_table = 0
}

#define stale_responders (round.run_table & ~round.new_run_responders)

/* Sets relevant_voters, is_confirmed and has_witnesses. */
inline evaluate_round() {
  confirmers = (is(bug_unproven_voters_confirm) -> round.responders : round.proven_responders) &
               (is(bug_superseded_run_confirms) -> round.responders : ~stale_responders | get_bit(_pid));
  number = (is(bug_pending_voters_not_polled) -> round.newest_version : round.pending_version);
  relevant_voters = 0; is_confirmed = true; has_witnesses = true;
  for (set_index : (round.newest_version + is(bug_outgoing_voters_not_polled)) / 2 .. (number + 1) / 2) {
    relevant_voters = relevant_voters | get_voter_set(set_index);
    is_confirmed = is_confirmed && is_majority(confirmers, get_voter_set(set_index));
    has_witnesses = has_witnesses &&
                    (2 * set_index < round.newest_version || has_bit(round.witnessed_sets, set_index))
  }
  has_witnesses = has_witnesses || is(bug_no_witnesses) ||
                  is(bug_founders_skip_witnesses) && round.newest_version == 0 && is_script_complete
}

#define is_learner (!has_bit(relevant_voters, _pid))
#define is_round_complete \
  (is_confirmed && (self.is_proven || is_learner || is(bug_unproven_voter_polls_majority)) || \
   (relevant_voters & ~round.responders) == 0 && (is_confirmed || has_witnesses) && \
     ((relevant_voters & round.restarted_voters) == 0 || is(bug_round_spans_a_restart)) || \
   is(bug_learner_skips_poll) && is_learner || is(bug_proven_voter_skips_poll) && self.is_proven)

inline end_round() {
  evaluate_round();
  if
  :: has_bit(stale_responders, _pid) && !is(bug_later_run_ignored) -> restart_replica(false)
  :: else ->
     if
     :: is_round_complete ->
#ifndef HAS_DELAYED_RESPONSES
        for (node : 0 .. REPLICAS - 1) {
          if
          :: has_bit(round.responders, node) -> receive_request(node)
          :: else
          fi
        }
#endif
        self.term = (self.phase == POLLING -> round.term : self.term);
        self.run_table = (is(bug_poller_drops_run_table) -> self.run_table : round.run_table);
        self.target = round.target; self.phase = BEHIND;
        update_phase()
     :: else
     fi
  fi;
  clear_round()
}

#define can_respond(peer) \
  (peer < REPLICAS && is_running(peer) && replicas[peer].newest_version <= round.newest_version && \
   has_bit((get_voters(round.newest_version) | get_voters(proposed_version)) & ~round.responders, peer))

inline poll_or_skip(peer) {
  if
  :: d_step { can_respond(peer); record_response(peer) }
  :: true
  fi
}

inline poll_voters() {
#ifdef HAS_DELAYED_RESPONSES
  if
  :: atomic { self.phase != CAUGHT_UP && round.pollers == 0; begin_round() }
  :: atomic {
       round.pollers == get_bit(_pid) && self.phase != CAUGHT_UP;
       select_value(0, REPLICAS - 1);
       poll_or_skip(selection);
       selection = 0
     }
  :: d_step { round.pollers == get_bit(_pid) && self.phase != CAUGHT_UP; end_round() }
  :: d_step { round.pollers == get_bit(_pid) && self.phase == CAUGHT_UP; clear_round() }
  fi
#else
  atomic {
    self.phase != CAUGHT_UP;
    begin_round();
    poll_or_skip(0); poll_or_skip(1); poll_or_skip(2); poll_or_skip(3); poll_or_skip(4);
    d_step { end_round() }
  }
#endif
}

inline restart_replica(has_proof) {
  become_follower();
  self.phase = POLLING; self.target = 0; self.is_proven = has_proof;
  new_run_nodes = new_run_nodes | (self.is_proven -> 0 : moved_nodes & get_bit(_pid));
  if
  :: round.pollers == get_bit(_pid) -> clear_round()
  :: else ->
     round.restarted_voters = round.restarted_voters | (round.pollers != 0 && !has_proof) << _pid & ~round.responders
  fi
}

inline copy_disk(destination, source) {
  destination.term = source.term; destination.last = source.last;
  destination.run_table = source.run_table;
  destination.applied_version = source.applied_version;
  destination.newest_version = source.newest_version
}

#define can_lose_writes is_loss_tolerated(lost_nodes | get_bit(_pid), proposed_version)

inline inject_fault() {
  if
  :: atomic { /* an old copy that ends at the selected position, or else a wiped disk */
       has_bit(FAULTY_NODES, _pid) && can_lose_writes;
#ifndef HAS_ONLY_WIPES
       select_value(0, self.last);
#endif
       d_step {
         selection = (is_proposed(selection) -> selection : 0);
         restart_replica(false);
         lost_nodes = lost_nodes | get_bit(_pid);
         self.term = get_term(selection); self.last = selection; self.run_table = 0;
         self.applied_version = entries[selection].applied_version;
         self.newest_version = self.applied_version;
         selection = 0
       }
     }
#ifdef HAS_RESTARTS
  :: d_step { restart_replica(self.is_proven) }
  :: d_step { restart_replica(false) } /* a reboot */
#endif
  :: d_step { /* The node moves. Its first machine keeps a disk and the matching watermark. */
       has_bit(MOVABLE_NODES & ~moved_nodes, _pid) && count_bits(moved_nodes) < MAX_MOVES && self.is_proven;
       moved_nodes = moved_nodes | get_bit(_pid);
       copy_disk(old_disks[_pid], self);
       restart_replica(false)
     }
  :: d_step { /* It returns to that machine, whose watermark is now stale. */
       has_bit(moved_nodes & ~returned_nodes, _pid) && can_lose_writes;
       restart_replica(true);
       returned_nodes = returned_nodes | get_bit(_pid); lost_nodes = lost_nodes | get_bit(_pid);
       new_run_nodes = new_run_nodes & ~get_bit(_pid);
       copy_disk(self, old_disks[_pid]); copy_disk(old_disks[_pid], empty_disk)
     }
  fi
}

active [REPLICAS] proctype run_replica() provided (committed > 0 && is_running(_pid)) {
  do
  :: step_raft()
  :: poll_voters()
  :: inject_fault()
  :: d_step {
       is(reach_dead_voter_replaced) || is(reach_founder_quorum_replaced);
       assert(!is_script_complete)
     }
  od
}

init {
  create_group();
  false /* Terminating would double the number of states. */
}
