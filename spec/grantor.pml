/*
 * One shard's leaders as grantors of shard-level leases (sold-out.md).
 *
 * Property: an unexpired floor at a holder never exceeds the shard's committed count.
 * Process n leads term n. A deposed leader keeps running but commits nothing, so its steps are
 * invisible, and are skipped, unless a promise can leave without a commit.
 */
mtype = {
  correct_failover,                           /* FAILOVER */
  bug_new_leader_does_not_wait,               /* FAILOVER */
  bug_new_leader_starts_with_slack,           /* FAILOVER */
  bug_barrier_ignores_predecessors,           /* FAILOVER */
  bug_promise_without_new_commit,             /* FAILOVER */
  bug_ack_for_earlier_term_accepted,          /* FAILOVER */
  bug_versions_restart_in_term,               /* FAILOVER */
  reach_release_after_failover,               /* FAILOVER */
  correct_three_terms,                        /* THREE_TERMS */
  bug_flag_cleared_before_predecessors_lapse, /* THREE_TERMS */
  correct_lowering,                           /* LOWERING */
  bug_promise_of_uncommitted_count,           /* LOWERING */
  bug_older_version_accepted,                 /* LOWERING */
  bug_ack_below_barrier_accepted,             /* LOWERING */
  bug_floor_ignores_publication,              /* LOWERING */
  bug_promise_keeps_slack,                    /* LOWERING */
  bug_slack_used_twice,                       /* LOWERING */
  bug_slack_measured_from_last_floor,         /* LOWERING */
  bug_match_split_over_entries,               /* LOWERING */
  bug_withdrawn_publication_adds_slack,       /* LOWERING */
  reach_release_by_acknowledgement,           /* LOWERING */
  correct_sole_holder,                        /* SOLE_HOLDER */
  bug_sole_holder_ignores_second_holder,      /* SOLE_HOLDER */
  bug_inherited_holder_does_not_block,        /* SOLE_HOLDER */
  reach_inherited_holder_acknowledges,        /* SOLE_HOLDER */
  correct_two_holders,                        /* TWO_HOLDERS */
  bug_barrier_ignores_second_holder           /* TWO_HOLDERS */
};
#include "variant.h"

#if defined(FAILOVER)
#define TERMS 2
#define HOLDERS 1
#define INITIAL_COUNT 1
#define MAX_GRANTS 0
#define MAX_PROMISES 3
#define MAX_TIME 2
#elif defined(THREE_TERMS)
#define TERMS 3
#define HOLDERS 1
#define INITIAL_COUNT 1
#define MAX_GRANTS 1
#define MAX_PROMISES 1
#define MAX_TIME 1
#elif defined(LOWERING)
#define TERMS 1
#define HOLDERS 1
#define INITIAL_COUNT 1
#define MAX_GRANTS 1
#define MAX_PROMISES 3
#define MAX_TIME 1
#elif defined(SOLE_HOLDER) /* The other bounds cover a leader that finds no valid sole holder. */
#define TERMS 2
#define HOLDERS 2
#define INITIAL_COUNT 1
#define MAX_GRANTS 0
#define MAX_PROMISES 3
#define MAX_TIME 1
#elif defined(TWO_HOLDERS)
#define TERMS 1
#define HOLDERS 2
#define INITIAL_COUNT 1
#define MAX_GRANTS 0
#define MAX_PROMISES 3
#define MAX_TIME 1
#endif
#define LEASE 1

#define OPEN 1   /* computed, waiting in the open batch */
#define SEALED 2 /* waiting for the proposed entry to commit */
#define SENT 3   /* deliverable any number of times, or never */

typedef Promise { byte stage, term, version, holder, floor, expires_at };
typedef Lease { byte term, version, floor, expires_at, subscribed_until };
typedef Barrier { byte version, times_out_at };
typedef Leader {
  byte count, slack, version, predecessors_lapse_at;
  bool flag;
  byte lapses_at[HOLDERS];
  byte first_version[HOLDERS];  /* 0 until the holder is sent a promise */
  byte acknowledged[HOLDERS];   /* the highest Ack sent to this term; it may arrive at any time */
  byte published;               /* releases of one unit each that wait for a barrier */
  Barrier barriers[INITIAL_COUNT + MAX_GRANTS];
  bool is_sealed, sealed_flag;  /* the proposed entry */
  byte sealed_count;
  byte sole_holder, sealed_sole_holder /* the index plus 1, or 0 */
};

Leader leaders[TERMS];
Promise promises[MAX_PROMISES];
Lease leases[HOLDERS];
byte clock, term_count, promise_count, grant_count;
byte committed_count = INITIAL_COUNT;
bool committed_flag;
byte committed_sole_holder;
hidden byte i;

#define self leaders[_pid]
#define is_leading (_pid == term_count - 1)
#define can_promise (is_leading || is(bug_promise_without_new_commit))
#define can_release (is_leading && self.count > self.published)
#define has_lapsed(holder) (clock >= self.lapses_at[holder])
#define have_predecessors_lapsed (clock >= self.predecessors_lapse_at)
#define have_holders_lapsed (has_lapsed(0) && has_lapsed(HOLDERS - 1))
#define has_acknowledged(term, holder) \
  (leaders[term].acknowledged[holder] >= self.barriers[0].version)
#define has_earlier_promise(holder) \
  (self.first_version[holder] > 0 && self.first_version[holder] < self.barriers[0].version)
#define has_passed_barrier(holder) \
  (has_lapsed(holder) || !has_earlier_promise(holder) || has_acknowledged(_pid, holder) || \
   is(bug_ack_for_earlier_term_accepted) && has_acknowledged(0, holder) || \
   is(bug_ack_below_barrier_accepted) && self.acknowledged[holder] > 0)
#define is_barrier_settled \
  (clock >= self.barriers[0].times_out_at || \
   (have_predecessors_lapsed || is(bug_barrier_ignores_predecessors)) && has_passed_barrier(0) && \
   (has_passed_barrier(HOLDERS - 1) || is(bug_barrier_ignores_second_holder)))

inline check_floors() {
  for (i : 0 .. HOLDERS - 1) {
    assert(clock >= leases[i].expires_at || leases[i].floor <= committed_count)
  }
  skip /* a d_step cannot end with a loop */
}

inline move_promises(from, to) {
  for (i : 0 .. MAX_PROMISES - 1) {
    if
    :: promises[i].term == _pid && promises[i].stage == from -> promises[i].stage = to
    :: else
    fi
  }
  skip
}

inline remove_oldest_barrier() {
  self.published--;
  for (i : 1 .. INITIAL_COUNT + MAX_GRANTS - 1) {
    self.barriers[i - 1].version = self.barriers[i].version;
    self.barriers[i - 1].times_out_at = self.barriers[i].times_out_at
  }
  self.barriers[self.published].version = 0;
  self.barriers[self.published].times_out_at = 0
}

/* Zeroes what a deposed leader never reads again, which merges equivalent states. */
inline clear_leader(leader) {
  leader.slack = 0; leader.predecessors_lapse_at = 0; leader.flag = false; leader.published = 0;
  leader.is_sealed = false; leader.sealed_flag = false; leader.sealed_count = 0;
  leader.sole_holder = 0; leader.sealed_sole_holder = 0;
  for (i : 0 .. HOLDERS - 1) { leader.lapses_at[i] = 0; leader.first_version[i] = 0 }
  if
  :: !is(bug_promise_without_new_commit) -> leader.count = 0; leader.version = 0
  :: else
  fi;
  for (i : 0 .. INITIAL_COUNT + MAX_GRANTS - 1) {
    leader.barriers[i].version = 0; leader.barriers[i].times_out_at = 0
  }
  do
  :: promise_count > 0 && promises[promise_count - 1].stage != SENT ->
     promise_count--;
     promises[promise_count].stage = 0; promises[promise_count].term = 0;
     promises[promise_count].version = 0; promises[promise_count].floor = 0;
     promises[promise_count].expires_at = 0
  :: else -> break
  od
}

inline serve_holder(index) {
  if
  :: d_step { /* A Subscribe without delay gives the latest expiry, so it is the worst case. */
       can_promise && self.lapses_at[index] < clock + LEASE;
       self.lapses_at[index] = clock + LEASE;
       leases[index].subscribed_until = clock + LEASE;
       self.flag = true
     }
  :: d_step {
       can_promise && !has_lapsed(index) && promise_count < MAX_PROMISES;
       self.version++;
#ifdef SOLE_HOLDER
       self.sole_holder =
         (have_predecessors_lapsed && (has_lapsed(1 - index) || is(bug_sole_holder_ignores_second_holder)) -> index + 1 : 0);
#endif
       self.first_version[index] =
         (self.first_version[index] == 0 -> self.version : self.first_version[index]);
       self.slack = (is(bug_promise_keeps_slack) -> self.slack : 0);
       promises[promise_count].term = _pid;
       promises[promise_count].version = self.version;
       promises[promise_count].holder = index;
       promises[promise_count].expires_at = self.lapses_at[index];
       promises[promise_count].floor =
         self.count - (is(bug_floor_ignores_publication) -> 0 : self.published);
       promises[promise_count].stage =
         (is(bug_promise_without_new_commit) && committed_flag && grant_count == 0 ||
          is(bug_promise_of_uncommitted_count) && grant_count > 0 -> SENT : OPEN);
       promise_count++
     }
  fi
}

inline lower_count() {
  if
  :: d_step { /* no holder */
       can_release && have_holders_lapsed && have_predecessors_lapsed;
       self.count--
     }
  :: d_step { /* slack */
       can_release && self.slack > 0;
       self.count--;
       self.slack = self.slack - !is(bug_slack_used_twice)
     }
  :: d_step {
       is(bug_slack_measured_from_last_floor) && can_release && promise_count > 0 &&
       self.count > promises[promise_count - 1].floor;
       self.count--
     }
  :: d_step { /* A match leaves the count unchanged, unless its grant is in a later entry. */
       is(bug_match_split_over_entries) && can_release && !self.is_sealed;
       self.is_sealed = true; self.sealed_count = self.count - 1; self.sealed_flag = self.flag
     }
  :: d_step { /* a published release is matched or withdrawn */
       is_leading && self.published > 0;
       remove_oldest_barrier();
       self.slack = self.slack + is(bug_withdrawn_publication_adds_slack)
     }
  :: d_step { /* publication */
       can_release;
       self.barriers[self.published].version = self.version + 1;
       self.barriers[self.published].times_out_at = clock + LEASE;
       self.published++
     }
  :: d_step {
       is_leading && self.published > 0 && is_barrier_settled;
       remove_oldest_barrier();
       self.count--
     }
  fi
}

active [TERMS] proctype run_leader() {
  d_step { /* election */
    _pid == term_count;
    if
    :: _pid > 0 -> clear_leader(leaders[_pid - 1])
    :: else
    fi;
    term_count++;
    self.count = committed_count;
    self.flag = committed_flag;
    self.predecessors_lapse_at =
      (committed_flag && !is(bug_new_leader_does_not_wait) -> clock + LEASE : 0);
    if
    :: committed_sole_holder > 0 ->
       self.sole_holder = committed_sole_holder; self.predecessors_lapse_at = 0; self.version = 1;
       self.lapses_at[committed_sole_holder - 1] = clock + LEASE;
       self.first_version[committed_sole_holder - 1] = !is(bug_inherited_holder_does_not_block)
    :: else
    fi;
    self.slack = is(bug_new_leader_starts_with_slack) && _pid > 0
  }
  do
  :: serve_holder(0)
#if HOLDERS > 1
  :: serve_holder(1)
#endif
  :: lower_count()
  :: d_step { is_leading && grant_count < MAX_GRANTS; grant_count++; self.count++; self.slack++ }
  :: d_step {
       is_leading && self.flag && have_holders_lapsed &&
       (have_predecessors_lapsed || is(bug_flag_cleared_before_predecessors_lapse));
       self.flag = false; self.sole_holder = 0;
       self.version = (is(bug_versions_restart_in_term) -> 0 : self.version)
     }
  :: d_step { /* propose */
       is_leading && !self.is_sealed;
       self.is_sealed = true; self.sealed_count = self.count; self.sealed_flag = self.flag;
       self.sealed_sole_holder = self.sole_holder;
       move_promises(OPEN, SEALED)
     }
  :: d_step { /* commit */
       is_leading && self.is_sealed;
       committed_count = self.sealed_count; committed_flag = self.sealed_flag;
       self.is_sealed = false; self.sealed_count = 0; self.sealed_flag = false;
       committed_sole_holder = self.sealed_sole_holder; self.sealed_sole_holder = 0;
       move_promises(SEALED, SENT);
       check_floors();
       assert(!is(reach_inherited_holder_acknowledges) || _pid == 0 || committed_count > 0 || promises[0].term > 0 ||
              promises[0].floor == 0 || promises[1].term == 0);
       assert(!is(reach_release_by_acknowledgement) || clock > 0 ||
              promises[0].stage != SENT || promises[0].floor <= committed_count);
       assert(!is(reach_release_after_failover) || _pid == 0 || committed_count > 0 ||
              leases[0].floor == 0)
     }
  od
}

#define promise promises[_pid - TERMS]
#define lease leases[promise.holder]
#define is_newer \
  (promise.term > lease.term || promise.term == lease.term && promise.version > lease.version)

active [MAX_PROMISES] proctype deliver_promise() {
  do
  :: d_step { /* Every promise is acknowledged, as if each carried a barrier. */
       promise.stage == SENT && (is_newer || is(bug_older_version_accepted));
       lease.term = promise.term; lease.version = promise.version;
       lease.floor = promise.floor; lease.expires_at = promise.expires_at;
       if
       :: promise.version > leaders[promise.term].acknowledged[promise.holder] ->
          leaders[promise.term].acknowledged[promise.holder] = promise.version
       :: else
       fi;
       check_floors()
     }
  od
}

active proctype advance_clock() {
  do
  :: d_step {
       clock < MAX_TIME;
       clock++;
       for (i : 0 .. HOLDERS - 1) { /* a holder discards its state LEASE after its last Subscribe */
         if
         :: clock >= leases[i].subscribed_until -> leases[i].term = 0; leases[i].version = 0
         :: else
         fi
       }
       skip
     }
  od
}
