/*
 * Raft with joint membership changes that take effect when a replica applies them, as in etcd.
 * membership.pml defines the bounds, and adds the faults and the poll.
 *
 * Sets of nodes and of positions are bit masks. Memberships follow a script: version 2k has the
 * voters get_voter_set(k), and version 2k+1 is the joint membership of sets k and k+1. Every other
 * replica is a learner, which votes if it is asked. A leader has one uncommitted entry of its own
 * at a time, and syncs it before sending it. Appends and vote requests stay deliverable forever.
 */
#define MAX_VERSION (2 * REPLACEMENTS)
#define MAX_INDEX (MAX_TERM + MAX_VERSION + MAX_BATCHES)
#define MAX_POSITION (MAX_TERM * MAX_INDEX)
#if MAX_TERM > 2 || MAX_POSITION > 14
#error "MAX_TERM must be at most 2, and MAX_POSITION at most 14"
#endif

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

#define CAUGHT_UP 0
#define POLLING 1
#define BEHIND 2

/*
 * A position identifies an entry and the log that ends with it. Position 0 is the empty log.
 * A run table is the set of nodes for which it lists a run id from after the node's move.
 */
typedef Entry {
  unsigned log : 15;            /* the positions of this entry and of all before it */
  unsigned version : 3;         /* of the last membership in that log */
  unsigned change_position : 4; /* of the entry that holds that membership */
  unsigned run_table : 6;       /* the leader's, in the append and in a membership change */
  unsigned applied_version : 3  /* the leader's, since the append carries its commit index */
};
typedef Replica {
  unsigned term : 2; unsigned last : 4; unsigned run_table : 6; /* on disk */
  unsigned applied_version : 3; unsigned newest_version : 3;    /* on disk */
  unsigned role : 2; unsigned phase : 2; unsigned target : 4; bit is_proven
};
typedef Term {
  unsigned candidate : 3; bit has_leader;
  unsigned last : 4;       /* the position in the vote request, and then the leader's */
  unsigned supporters : 6; /* the senders of votes, and then of acknowledgements of last */
  unsigned run_table : 6   /* merged from those messages */
};

Entry entries[MAX_POSITION + 1];
Replica replicas[REPLICAS];
Term terms[MAX_TERM + 1];
byte committed, highest_term, proposed_version, batch_count;
byte lost_nodes;    /* have lost synced writes and not caught up */
byte new_run_nodes; /* use a run id from after their move */
byte selection;     /* a nondeterministic choice; 0 between steps */
hidden byte node, number, possible_voters, unspent_voters, next_position;

#define self replicas[_pid]
#define own_term terms[self.term]
#define get_bit(index) (1 << (index))
#define has_bit(mask, index) ((mask) >> (index) & 1)
#define has_two_bits(mask) (((mask) & (mask) - 1) != 0)
#define get_max(left, right) ((left) > (right) -> (left) : (right))

/* Positions are ordered by (term, index). */
#define make_position(term, index) (((term) - 1) * MAX_INDEX + (index))
#define get_term(position) (((position) + MAX_INDEX - 1) / MAX_INDEX)
#define get_index(position) (((position) - 1) % MAX_INDEX + 1)
#define has_entry(last, position) has_bit(entries[last].log, position)
#define is_proposed(position) has_entry(position, position)

#define get_outgoing_voters(version) get_voter_set((version) / 2)
#define get_incoming_voters(version) get_voter_set(((version) + 1) / 2)
#define get_voters(version) (get_outgoing_voters(version) | get_incoming_voters(version))
#define get_next_voter(version) \
  ((version) < MAX_VERSION -> get_voters((version) + 1) & ~get_voters(version) : 0)
#define is_majority(nodes, voters) has_two_bits((nodes) & (voters))
#define is_quorum(nodes, version) \
  (is_majority(nodes, get_outgoing_voters(version)) && is_majority(nodes, get_incoming_voters(version)))

#define get_own_run(index) (new_run_nodes & get_bit(index))
#define get_run_table(index) (replicas[index].run_table | get_own_run(index))
#define get_candidate(number) replicas[terms[number].candidate]
#define has_role(number, expected_role) \
  (get_candidate(number).term == (number) && get_candidate(number).role == (expected_role))
#define current_voters get_voters(entries[committed].version)
/* The assumption: nodes has at most one voter of the committed and the proposed memberships. */
#define is_loss_tolerated(nodes, proposed) \
  (!has_two_bits((nodes) & (current_voters | get_incoming_voters(proposed))))
#define is_voter has_bit(get_voters(self.applied_version), _pid)
#define can_campaign \
  (self.phase == CAUGHT_UP && is_voter && self.applied_version == self.newest_version)
#define is_demoted(sender, sender_version, receiver) \
  (sender_version < receiver.newest_version && !has_bit(get_voters(receiver.newest_version), sender))
#define can_vote_for(voter, index, position) \
  (voter.phase != POLLING && (position) >= voter.last && (position) >= voter.target && \
   (!is_demoted(index, replicas[index].applied_version, voter) || is(bug_vote_for_demoted_member)))

inline select_value(lowest, highest) {
  selection = lowest;
  do
  :: selection < highest -> selection++
  :: break
  od;
  skip /* a loop cannot end at the start of a d_step */
}

inline become_follower() {
  if
  :: self.role != FOLLOWER -> self.role = FOLLOWER; own_term.supporters = 0; own_term.run_table = 0
  :: else
  fi
}

inline adopt_term(new_term) {
  if
  :: new_term > self.term -> become_follower(); self.term = new_term
  :: else
  fi
}

inline update_phase() {
  if
  :: self.phase == BEHIND && self.last >= self.target ->
     self.phase = CAUGHT_UP; self.target = 0; self.is_proven = true;
     lost_nodes = lost_nodes & ~get_bit(_pid)
  :: else
  fi
}

inline append_own_entry(new_version) {
  next_position = make_position(self.term, get_index(self.last) + 1);
  entries[next_position].log = entries[self.last].log | get_bit(next_position);
  entries[next_position].version = new_version;
  entries[next_position].applied_version = self.applied_version;
  entries[next_position].run_table = get_run_table(_pid);
  entries[next_position].change_position =
    (new_version > entries[self.last].version -> next_position : entries[self.last].change_position);
  self.last = next_position; own_term.last = next_position;
  own_term.supporters = get_bit(_pid); own_term.run_table = 0
}

inline apply_membership(new_version) {
  self.applied_version = get_max(self.applied_version, new_version);
  self.newest_version = get_max(self.newest_version, new_version);
  if
  :: !is_voter && !is(bug_demoted_leader_continues) -> become_follower()
  :: else
  fi
}

/* Checks every election that this replica could win now, so the next term needs no states. */
inline check_elections() {
  d_step {
    can_campaign;
    possible_voters = 0; unspent_voters = 0;
    number = (terms[highest_term].has_leader -> highest_term : 1);
    for (node : 0 .. REPLICAS - 1) {
      possible_voters = possible_voters | can_vote_for(replicas[node], _pid, self.last) << node;
      unspent_voters = unspent_voters | (replicas[node].term < number) << node
    }
    assert(has_entry(self.last, committed) || !is_quorum(possible_voters, self.applied_version));
    assert(self.term >= number || !is_quorum(possible_voters & unspent_voters, self.applied_version))
  }
}

inline start_campaign() {
  d_step {
    can_campaign && highest_term < MAX_TERM;
    highest_term++;
    adopt_term(highest_term);
    self.role = CANDIDATE;
    own_term.candidate = _pid; own_term.last = self.last; own_term.supporters = get_bit(_pid)
  }
}

inline send_support() {
  own_term.supporters = own_term.supporters | get_bit(_pid);
  own_term.run_table = own_term.run_table |
                       (is(bug_envelope_omits_run_table) -> get_own_run(_pid) : get_run_table(_pid))
}

inline grant_vote() {
  d_step {
    self.term < highest_term && has_role(highest_term, CANDIDATE) &&
    has_bit(get_voters(get_candidate(highest_term).applied_version), _pid) &&
    can_vote_for(self, terms[highest_term].candidate, terms[highest_term].last);
    adopt_term(highest_term);
    self.run_table = self.run_table | get_own_run(own_term.candidate);
    send_support()
  }
}

inline win_election() {
  d_step {
    self.role == CANDIDATE && is_quorum(own_term.supporters, self.applied_version);
    assert(has_entry(self.last, committed));
    self.role = LEADER; own_term.has_leader = true;
    self.run_table = self.run_table | own_term.run_table;
    append_own_entry(entries[self.last].version)
  }
}

/* Only acknowledgements that can commit an entry or promote a learner are recorded. */
#define can_acknowledge \
  (self.phase != POLLING && self.last == own_term.last && has_role(self.term, LEADER) && \
   has_bit((self.last == committed -> get_next_voter(entries[self.last].version) \
                                    : get_voters(get_candidate(self.term).applied_version)), _pid))

/* Receives a leader's log up to the selected position. */
inline receive_append() {
  atomic {
    self.phase != POLLING;
    select_value(self.last, make_position(highest_term, MAX_INDEX));
    d_step {
      if
      :: selection > self.last && is_proposed(selection) && get_term(selection) >= self.term &&
         (!is_demoted(terms[get_term(selection)].candidate, entries[selection].applied_version, self) ||
          is(bug_append_from_demoted_member)) ->
         adopt_term(get_term(selection));
         self.last = selection; self.run_table = self.run_table | entries[selection].run_table;
         apply_membership(entries[selection].applied_version);
         update_phase()
      :: else
      fi;
      selection = 0
    }
  }
}

inline commit_entry() {
  d_step {
    self.role == LEADER && !has_entry(committed, self.last) &&
    is_quorum(own_term.supporters, self.applied_version);
    assert(has_entry(self.last, committed));
    assert(!terms[highest_term].has_leader || has_entry(terms[highest_term].last, self.last));
    committed = self.last;
    self.run_table = self.run_table | own_term.run_table;
    own_term.supporters = own_term.supporters & get_next_voter(entries[self.last].version);
    own_term.run_table = 0;
    apply_membership(entries[self.last].version)
  }
}

/* A heartbeat, a poll or a witness says that the last change in this log is committed. */
inline learn_commit() {
  d_step {
    self.applied_version < entries[self.last].version &&
    has_entry(committed, entries[self.last].change_position);
    apply_membership(entries[self.last].version)
  }
}

/* A joint membership needs a learner that has caught up. poll_witnesses has the rule for leaving it. */
inline propose_entry() {
  atomic {
    self.role == LEADER && has_entry(committed, self.last) &&
    self.applied_version == entries[self.last].version;
    if
    :: batch_count < MAX_BATCHES -> batch_count++; append_own_entry(self.applied_version)
    :: self.applied_version % 2 == 1 ||
       own_term.supporters & get_next_voter(self.applied_version) &&
       is_loss_tolerated(lost_nodes, self.applied_version + 1) ->
       proposed_version = get_max(proposed_version, self.applied_version + 1);
       self.run_table = self.run_table | own_term.run_table;
       append_own_entry(self.applied_version + 1)
    :: else
    fi
  }
}

inline step_raft() {
  if
  :: check_elections()
  :: start_campaign()
  :: grant_vote()
  :: win_election()
  :: propose_entry()
  :: receive_append()
  :: d_step { can_acknowledge; send_support() }
  :: commit_entry()
  :: learn_commit()
  fi
}

/* A founder leads term 1, and every replica is proven and has the committed first entry. */
inline create_group() {
  atomic {
#ifdef FIRST_LEADER
    selection = FIRST_LEADER;
#else
    select_value(0, 2);
#endif
    for (node : 0 .. REPLICAS - 1) {
      replicas[node].term = 1; replicas[node].last = 1; replicas[node].is_proven = true
    }
    replicas[selection].role = LEADER;
    terms[1].candidate = selection; terms[1].has_leader = true; terms[1].last = 1;
    entries[1].log = get_bit(1);
    highest_term = 1; selection = 0; committed = 1
  }
}
