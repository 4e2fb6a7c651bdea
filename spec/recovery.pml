/*
 * The poll and the watermark (recovery.md) on a Raft group of three fixed voters.
 *
 * Properties: a term has at most one leader, and every later leader holds every committed entry.
 * Vote requests, votes, appends and acknowledgements stay deliverable forever, also after their
 * sender has restarted. By symmetry, replica 0 is the one whose disk is wiped or rolled back.
 * Every message and every fsync of a leader is a separate step. Witnesses only add conditions, so they are left out.
 */
mtype = {
  correct_old_disk,                    /* OLD_DISK */
  bug_no_poll,                         /* OLD_DISK */
  bug_poll_one_voter,                  /* OLD_DISK */
  bug_poll_without_nonce,              /* OLD_DISK */
  bug_append_before_poll,              /* OLD_DISK */
  bug_vote_not_spent,                  /* OLD_DISK */
  bug_vote_ignores_target,             /* OLD_DISK */
  bug_campaign_while_behind,           /* OLD_DISK */
  bug_leader_answers_fsynced_position, /* OLD_DISK */
  bug_vote_request_before_fsync,       /* OLD_DISK */
  bug_watermark_matches_old_disk,      /* OLD_DISK */
  bug_watermark_covers_only_log,       /* OLD_DISK */
  bug_output_before_watermark,         /* OLD_DISK */
  bug_commit_before_leader_watermark,  /* OLD_DISK */
  correct_with_crash,                  /* WITH_CRASH */
  bug_commit_before_leader_fsync,      /* WITH_CRASH */
  bug_watermark_before_catch_up,       /* WITH_CRASH */
  correct_site_restart,                /* SITE_RESTART */
  reach_commit_after_site_restart,     /* SITE_RESTART */
  reach_two_of_three_serve             /* SITE_RESTART */
};
#include "variant.h"

#define REPLICAS 3
#ifndef MAX_TERM
#define MAX_TERM 2
#endif
#ifdef OLD_DISK
#define MAX_ENTRIES 2
#else
#define MAX_ENTRIES 1
#endif

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

#define CAUGHT_UP 0
#define POLLING 1
#define BEHIND 2

#define NO_REQUEST 255

/* Two entries at most. Each is its term, or 0 if absent. */
typedef Log { byte first, second };
typedef Replica {
  byte term; bool has_voted; Log log;            /* on disk */
  byte role, phase, target;                      /* in memory */
  bool is_proven = true;                         /* in memory, and as a watermark until a reboot */
  byte unanswered, polled_term, polled_position  /* the current poll; a bit per silent voter */
};
/* The disk contents that a watermark's sequence number stands for. */
typedef Watermark { byte term; bool has_voted; byte position };
typedef Term {
  bool has_leader;
  Log log;                      /* the leader's log in memory; any prefix may be delivered */
  byte request[REPLICAS] = NO_REQUEST; /* the position in each candidate's vote request */
  bool has_vote[REPLICAS];      /* another replica has voted for this candidate */
  byte acknowledged[REPLICAS]
};

Replica replicas[REPLICAS];
Term terms[MAX_TERM + 1];
Watermark watermark; /* replica 0's; the others' always match their disks */
Log committed;
byte commit_term, entry_count;
bool has_rolled_back, has_crashed, has_second_campaigned;
hidden byte i;

#define self replicas[_pid]
#define own_term terms[self.term]
#define get_length(log) ((log.first > 0) + (log.second > 0))
/* Orders logs by (last term, last index). */
#define get_position(log) (log.second > 0 -> log.second * 4 + 2 : log.first * 4 + (log.first > 0))
#define get_own_position (self.role == LEADER -> get_position(own_term.log) : get_position(self.log))
#define get_peer_mask(index) (7 - (1 << (index)))

#define is_running(index) (index > 0 || !has_rolled_back || !is(reach_two_of_three_serve))
#define matches_watermark \
  (is(bug_watermark_matches_old_disk) || get_position(self.log) >= watermark.position && \
   (is(bug_watermark_covers_only_log) || \
    2 * self.term + self.has_voted >= 2 * watermark.term + watermark.has_voted))

/* After the one rollback, the contents no longer matter. */
inline store_watermark() {
  if
  :: _pid == 0 && !has_rolled_back ->
     watermark.term = self.term; watermark.has_voted = self.has_voted;
     watermark.position = get_position(self.log)
  :: else
  fi
}

inline check_leaders() {
  for (i : 1 .. MAX_TERM) {
    assert(!terms[i].has_leader || i <= commit_term || committed.first == 0 ||
           terms[i].log.first == committed.first &&
           (committed.second == 0 || terms[i].log.second == committed.second))
  }
  skip /* a d_step cannot end with a loop */
}

/* A leader that steps down finishes its pending writes before it answers. */
inline adopt_term(new_term) {
  if
  :: self.role == LEADER && new_term > self.term ->
     self.log.first = own_term.log.first; self.log.second = own_term.log.second
  :: else
  fi;
  if
  :: new_term > self.term -> self.term = new_term; self.has_voted = false; self.role = FOLLOWER
  :: else
  fi
}

inline update_phase() {
  if
  :: self.phase == BEHIND && get_position(self.log) >= self.target ->
     self.phase = CAUGHT_UP; self.target = 0; self.is_proven = true;
     self.unanswered = 0; self.polled_term = 0; self.polled_position = 0
  :: else
  fi
}

inline restart_replica(index, has_proof) {
  replicas[index].is_proven = replicas[index].is_proven && has_proof;
  replicas[index].role = FOLLOWER;
  replicas[index].phase = (is(bug_no_poll) -> CAUGHT_UP : POLLING);
  replicas[index].target = 0;
  replicas[index].unanswered = (is(bug_no_poll) -> 0 : get_peer_mask(index));
  replicas[index].polled_term = 0;
  replicas[index].polled_position = 0
}

inline restart_or_reboot(index) {
  if
  :: restart_replica(index, true)
  :: restart_replica(index, false)
  fi
}

inline record_answer(peer, answered_term, answered_position) {
  self.unanswered = (self.is_proven && replicas[peer].is_proven || is(bug_poll_one_voter) -> 0 :
                     self.unanswered - (1 << peer));
  if
  :: answered_term > self.polled_term -> self.polled_term = answered_term
  :: else
  fi;
  if
  :: answered_position > self.polled_position -> self.polled_position = answered_position
  :: else
  fi;
  if
  :: self.unanswered == 0 ->
     if
     :: self.phase == POLLING ->
        adopt_term(self.polled_term);
        self.has_voted = self.has_voted || !is(bug_vote_not_spent)
     :: else
     fi;
     self.phase = BEHIND; self.target = self.polled_position;
     self.is_proven = self.is_proven || is(bug_watermark_before_catch_up);
     self.polled_term = 0; self.polled_position = 0;
     update_phase()
  :: else
  fi
}

inline poll_voter(peer) {
  if
  :: d_step { /* The voter answers in every phase. */
       self.unanswered & (1 << peer) && is_running(peer);
       if
       :: replicas[peer].role == LEADER && !is(bug_leader_answers_fsynced_position) ->
          i = get_position(terms[replicas[peer].term].log)
       :: else -> i = get_position(replicas[peer].log)
       fi;
       record_answer(peer, replicas[peer].term, i)
     }
  :: d_step { /* a delayed answer to a poll from the time of the group's creation */
       is(bug_poll_without_nonce) && self.unanswered & (1 << peer);
       record_answer(peer, 0, 0)
     }
  :: d_step { /* the candidate's fsync of its new term is still pending */
       is(bug_vote_request_before_fsync) && self.unanswered & (1 << peer) &&
       replicas[peer].role == CANDIDATE;
       i = get_position(replicas[peer].log);
       record_answer(peer, replicas[peer].term - 1, i)
     }
  fi
}

inline grant_vote(number, candidate) {
  d_step {
    self.phase != POLLING && terms[number].request[candidate] != NO_REQUEST &&
    (number > self.term || number == self.term && !self.has_voted) &&
    terms[number].request[candidate] >= get_own_position &&
    (terms[number].request[candidate] >= self.target || is(bug_vote_ignores_target));
    adopt_term(number);
    self.has_voted = true;
    store_watermark();
    terms[number].has_vote[candidate] = true
  }
}

/* Writes and acknowledges a prefix of a leader's log. At the leader, this is its own fsync. */
inline append_entries(number, length) {
  d_step {
    (self.phase != POLLING || is(bug_append_before_poll)) && number >= self.term &&
    get_length(terms[number].log) >= length;
    adopt_term(number);
    self.role = (self.role == LEADER -> LEADER : FOLLOWER);
    if
    :: length == 2 -> self.log.second = terms[number].log.second
    :: length == 1 && self.log.first != terms[number].log.first -> self.log.second = 0
    :: else
    fi;
    self.log.first = terms[number].log.first;
    if
    :: self.role == LEADER && is(bug_commit_before_leader_watermark)
    :: self.role != LEADER && is(bug_output_before_watermark)
    :: else -> store_watermark()
    fi;
    if
    :: length > terms[number].acknowledged[_pid] -> terms[number].acknowledged[_pid] = length
    :: else
    fi;
    update_phase()
  }
}

/* Replica 0 restarts from a copy taken when it had acknowledged length entries in term number. */
inline roll_back(number, length) {
  atomic {
    _pid == 0 && !has_rolled_back && terms[number].acknowledged[0] >= length && number <= self.term;
    has_rolled_back = true;
    self.term = number; self.has_voted = terms[number].request[0] != NO_REQUEST;
    self.log.first = (length > 0 -> terms[number].log.first : 0);
    self.log.second = (length > 1 -> terms[number].log.second : 0);
    self.is_proven = self.is_proven && matches_watermark;
    watermark.term = 0; watermark.has_voted = false; watermark.position = 0;
    restart_or_reboot(0);
#ifdef SITE_RESTART
    restart_or_reboot(1); restart_or_reboot(2)
#endif
  }
}

inline act_in_term(number) {
  if
  :: grant_vote(number, (_pid + 1) % REPLICAS)
  :: grant_vote(number, (_pid + 2) % REPLICAS)
  :: append_entries(number, 1)
  :: append_entries(number, 2)
  :: roll_back(number, 1)
  :: roll_back(number, 2)
  fi
}

#define has_stored(index, length) (own_term.acknowledged[index] >= length)

inline commit_entries(length, entry) {
  d_step {
    self.role == LEADER && entry == self.term && get_length(committed) < length &&
    has_stored(0, length) + has_stored(1, length) + has_stored(2, length) >= 2 &&
    (has_stored(_pid, length) || is(bug_commit_before_leader_fsync));
    assert(committed.first == 0 || committed.first == own_term.log.first);
    committed.first = own_term.log.first;
    committed.second = (length == 2 -> own_term.log.second : 0);
    commit_term = self.term;
    check_leaders();
    assert(!is(reach_commit_after_site_restart) && !is(reach_two_of_three_serve) ||
           !has_rolled_back || self.term < 2)
  }
}

active [REPLICAS] proctype run_replica() provided (is_running(_pid)) {
  do
  :: d_step { /* campaign */
       (self.phase == CAUGHT_UP || self.phase == BEHIND && is(bug_campaign_while_behind)) &&
       self.role != LEADER && self.term < MAX_TERM &&
       (_pid < 2 || has_second_campaigned); /* replicas 1 and 2 are symmetric */
       has_second_campaigned = has_second_campaigned || _pid == 1;
       self.term++; self.has_voted = true; self.role = CANDIDATE;
       store_watermark();
       /* An earlier request for this term, from before a rollback, may still be delivered. */
       if
       :: own_term.request[_pid] == NO_REQUEST || own_term.request[_pid] < get_position(self.log) ->
          own_term.request[_pid] = get_position(self.log)
       :: else
       fi
     }
  :: d_step { /* win */
       self.role == CANDIDATE && own_term.has_vote[_pid];
       assert(!own_term.has_leader);
       self.role = LEADER; own_term.has_leader = true;
       own_term.log.first = self.log.first; own_term.log.second = self.log.second;
       check_leaders()
     }
  :: d_step { /* propose */
       self.role == LEADER && entry_count < MAX_ENTRIES;
       entry_count++;
       if
       :: own_term.log.first == 0 -> own_term.log.first = self.term
       :: else -> own_term.log.second = self.term
       fi
     }
  :: commit_entries(1, own_term.log.first)
  :: commit_entries(2, own_term.log.second)
  :: act_in_term(1)
  :: act_in_term(2)
#if MAX_TERM > 2
  :: act_in_term(3)
#endif
  :: roll_back(0, 0) /* a wiped disk */
  :: poll_voter((_pid + 1) % REPLICAS)
  :: poll_voter((_pid + 2) % REPLICAS)
  :: d_step { self.phase == BEHIND && self.unanswered == 0; self.unanswered = get_peer_mask(_pid) }
#ifdef WITH_CRASH
  :: atomic { !has_crashed; has_crashed = true; restart_or_reboot(_pid) }
#endif
  od
}
