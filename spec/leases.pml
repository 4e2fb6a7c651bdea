/*
 * The leader, grantor and holder rules of sold-out.md, on a chain of two or three shards.
 *
 * Shard 0 leases a floor of its count, which is 0 or 1. The middle shard of three is a broker that
 * leases that floor on as a bound. Each process leads one term of one shard, and keeps running
 * after it is deposed.
 *
 * Properties: a lease that proves a refusal does not exceed the committed count of shard 0, and
 * neither did any grant that leaves when it was computed, which is all that an instant lease claims.
 *
 * Where one choice allows everything that the others allow, the model makes only that choice:
 *   - Each grant responds to a new Request without delay, which gives the latest expiry.
 *   - Each grant asks for an Ack if it may. An Ack is sent and counted as early as the rules allow.
 *   - An entry commits when it is proposed, or never. Its leader learns that later, or never.
 */
mtype = {
  correct_one_term,                       /* ONE_TERM */
  bug_floor_of_uncommitted_count,         /* ONE_TERM */
  bug_stable_count_not_lowered,           /* ONE_TERM */
  bug_outstanding_only_once_sent,         /* ONE_TERM */
  bug_new_grant_ends_older_grants,        /* ONE_TERM */
  bug_ack_ends_later_grants,              /* ONE_TERM */
  bug_decrement_ignores_slack,            /* ONE_TERM */
  bug_match_split_over_entries,           /* ONE_TERM */
  bug_versions_restart_in_term,           /* ONE_TERM */
  bug_older_version_accepted,             /* ONE_TERM */
  bug_forgetting_voids_nothing,           /* ONE_TERM */
  reach_decrement_by_ack,                 /* ONE_TERM */
  reach_abandoned_invalidation,           /* ONE_TERM */
  correct_grantor_failover,               /* GRANTOR_FAILOVER */
  bug_unconfirmed_leader_grants,          /* GRANTOR_FAILOVER */
  bug_confirmed_from_commit,              /* GRANTOR_FAILOVER */
  bug_decrement_in_takeover_wait,         /* GRANTOR_FAILOVER */
  bug_grant_before_flag_commits,          /* GRANTOR_FAILOVER */
  bug_grant_before_holder_commits,        /* GRANTOR_FAILOVER */
  bug_cleared_flag_counts_as_committed,   /* GRANTOR_FAILOVER */
  bug_removed_holder_counts_as_committed, /* GRANTOR_FAILOVER */
  bug_holders_not_inherited,              /* GRANTOR_FAILOVER */
  bug_ack_for_other_term_counts,          /* GRANTOR_FAILOVER */
  bug_grants_ordered_by_version_only,     /* GRANTOR_FAILOVER */
  reach_grant_by_deposed_leader,          /* GRANTOR_FAILOVER */
  reach_inherited_grant_acknowledged,     /* GRANTOR_FAILOVER */
  correct_three_grantor_terms,            /* THREE_GRANTOR_TERMS */
  bug_ack_requested_in_takeover_wait,     /* THREE_GRANTOR_TERMS */
  bug_flag_cleared_in_takeover_wait,      /* THREE_GRANTOR_TERMS */
  bug_inherited_holder_not_listed,        /* THREE_GRANTOR_TERMS */
  bug_inherited_grant_ends_after_lease,   /* THREE_GRANTOR_TERMS */
  correct_holder_failover,                /* HOLDER_FAILOVER */
  bug_ack_from_earlier_term_counts,       /* HOLDER_FAILOVER */
  bug_holder_list_omits_term,             /* HOLDER_FAILOVER */
  bug_grant_to_other_term_used,           /* HOLDER_FAILOVER */
  bug_void_grant_replaces_nothing,        /* HOLDER_FAILOVER */
  bug_deposed_leader_refuses,             /* HOLDER_FAILOVER */
  reach_ack_by_later_term,                /* HOLDER_FAILOVER */
  correct_chain,                          /* CHAIN */
  bug_bound_outlives_floor,               /* CHAIN */
  bug_ack_before_bounds_end,              /* CHAIN */
  bug_ack_names_newest_floor,             /* CHAIN */
  reach_decrement_by_nested_acks,         /* CHAIN */
  correct_forgotten_floor,                /* FORGOTTEN_FLOOR */
  bug_forgotten_floor_acknowledged,       /* FORGOTTEN_FLOOR */
  correct_broker_failover,                /* BROKER_FAILOVER */
  bug_ack_in_takeover_wait,               /* BROKER_FAILOVER */
  bug_ack_before_inherited_bounds_end,    /* BROKER_FAILOVER */
  correct_three_broker_terms,             /* THREE_BROKER_TERMS */
  correct_member_failover                 /* MEMBER_FAILOVER */
};
#include "variant.h"

/*
 * TERMS_n is the number of terms of shard n. FLOORS and BOUNDS limit the grants of shards 0 and 1.
 * Without HAS_LOG, a leader commits each step at once, and is confirmed until its successor's election.
 */
#if defined(ONE_TERM)
#define FLOORS 3
#define HAS_LOG
#define MAY_FORGET
#elif defined(GRANTOR_FAILOVER)
#define TERMS_0 2
#define FLOORS 2
#define HAS_LOG
#define MAY_FORGET
#elif defined(THREE_GRANTOR_TERMS)
#define TERMS_0 3
#define FLOORS 3
#define CONFIRMATION 2
#define MAY_FORGET
#elif defined(HOLDER_FAILOVER)
#define TERMS_0 2
#define TERMS_1 2
#define FLOORS 3
#elif defined(CHAIN)
#define FLOORS 3
#define BOUNDS 2
#elif defined(FORGOTTEN_FLOOR)
#define FLOORS 2
#define BOUNDS 2
#define MAY_FORGET
#elif defined(BROKER_FAILOVER)
#define TERMS_1 2
#define FLOORS 2
#define BOUNDS 2
#elif defined(THREE_BROKER_TERMS)
#define TERMS_1 3
#define FLOORS 2
#define BOUNDS 1
#elif defined(MEMBER_FAILOVER)
#define TERMS_0 2
#define TERMS_2 2
#define FLOORS 2
#define BOUNDS 2
#endif

#ifndef TERMS_0
#define TERMS_0 1
#endif
#ifndef TERMS_1
#define TERMS_1 1
#endif
#ifndef BOUNDS
#define BOUNDS 0
#define TERMS_2 0
#elif !defined(TERMS_2)
#define TERMS_2 1
#endif
#ifndef CONFIRMATION
#define CONFIRMATION 1
#endif
#define LEASE 2
#define LEADERS (TERMS_0 + TERMS_1 + TERMS_2)
#define GRANTS (FLOORS + BOUNDS)
#define get_grant_limit(shard) ((shard) == 0 -> FLOORS : ((shard) == 1 -> BOUNDS : 0))

#define OPEN 1     /* waits for an entry that is not yet proposed */
#define PROPOSED 2 /* waits for the proposed entry */
#define SENT 3     /* deliverable to any term, any number of times, or never */

/* The durable state of a shard. holder_term is its holder list, and 0 if that is empty. */
typedef Record { bit count = 1; bit is_leased; unsigned holder_term : 2 };

/* A field that ends in _ticks counts down to 0, so time itself has no bound. */
typedef Grant {
  unsigned stage : 2; unsigned grantor : 3; unsigned version : 3;
  unsigned holder_term : 2; unsigned remaining_ticks : 2;
  bit floor, was_false, is_outstanding, is_void;
  unsigned ack_term : 2; /* the highest term of the holder that has sent an Ack */
  byte next_versions[3]  /* per term of the holder: its next version when asked for the Ack, or 0 */
};

typedef Leader {
  Record working;
  Record stable;   /* the minimum of working since the last entry that is known to be committed */
  Record proposed; /* the minimum of working since the proposed entry */
  bit has_proposal;
  unsigned proposal_ticks : 2; unsigned confirmed_ticks : 2; unsigned takeover_ticks : 2;
  unsigned inherited_ticks : 3; unsigned inherited_term : 2; bit inherited_floor;
  unsigned version : 3;
  unsigned lease : 3 /* the index of the last accepted grant plus 1, or 0 */
};

Leader leaders[LEADERS];
Grant grants[GRANTS];
Record committed[3];
byte current_terms[3] = 1, grant_counts[3];
hidden byte i, j, k, highest_term, highest_floor, oldest_version;

#define get_shard(leader) (((leader) >= TERMS_0) + ((leader) >= TERMS_0 + TERMS_1))
#define get_term(leader) \
  ((leader) + 1 - (get_shard(leader) > 0) * TERMS_0 - (get_shard(leader) > 1) * TERMS_1)
#define self leaders[_pid]
#define own_shard get_shard(_pid)
#define own_term get_term(_pid)
#define is_elected (own_term <= current_terms[own_shard])
#define is_current (own_term == current_terms[own_shard])
#define is_grantor (get_grant_limit(own_shard) > 0)
#define uses_lease_when_deposed (is_grantor || is(bug_deposed_leader_refuses))
#define NO_VERSION 255

inline copy_record(to, from) {
  to.count = from.count; to.is_leased = from.is_leased; to.holder_term = from.holder_term
}

inline clear_record(record) {
  record.count = 1; record.is_leased = false; record.holder_term = 0
}

inline lower_record(record) {
  record.count = record.count && (self.working.count || is(bug_stable_count_not_lowered));
  record.is_leased =
    record.is_leased && (self.working.is_leased || is(bug_cleared_flag_counts_as_committed));
  record.holder_term =
    (self.working.holder_term < record.holder_term && !is(bug_removed_holder_counts_as_committed) ->
       self.working.holder_term : record.holder_term)
}

inline save_record() {
#ifdef HAS_LOG
  lower_record(self.stable);
  if
  :: self.has_proposal -> lower_record(self.proposed)
  :: else
  fi
#else
  copy_record(committed[own_shard], self.working);
  copy_record(self.stable, self.working)
#endif
}

/* Sets highest_term, highest_floor and oldest_version. An inherited grant has version 0. */
inline scan_outstanding_grants(leader, includes_inherited) {
  if
  :: leaders[leader].inherited_ticks > 0 && includes_inherited ->
     highest_term = leaders[leader].inherited_term;
     highest_floor = leaders[leader].inherited_floor;
     oldest_version = 0
  :: else -> highest_term = 0; highest_floor = 0; oldest_version = NO_VERSION
  fi;
  for (k : 0 .. GRANTS - 1) {
    if
    :: grants[k].is_outstanding && grants[k].grantor == leader &&
       (grants[k].stage == SENT || !is(bug_outstanding_only_once_sent)) ->
       highest_term = (grants[k].holder_term > highest_term -> grants[k].holder_term : highest_term);
       highest_floor = highest_floor | grants[k].floor;
       oldest_version = (grants[k].version < oldest_version -> grants[k].version : oldest_version)
    :: else
    fi
  }
  skip /* a d_step cannot end with a loop */
}

inline end_inherited_grant(leader) {
  leaders[leader].inherited_ticks = 0;
  leaders[leader].inherited_term = 0;
  leaders[leader].inherited_floor = 0
}

/* Holder rule 3: leader j acknowledges grant i. */
#define next_version grants[i].next_versions[get_term(j) - 1]
inline send_ack() {
  scan_outstanding_grants(j, !is(bug_ack_before_inherited_bounds_end));
  if
  :: (leaders[j].takeover_ticks == 0 || is(bug_ack_in_takeover_wait)) &&
     (oldest_version >= next_version || is(bug_ack_before_bounds_end) ||
      is(bug_forgotten_floor_acknowledged) && leaders[j].lease == 0) ->
     next_version = 0;
     k = (is(bug_ack_names_newest_floor) && leaders[j].lease > 0 -> leaders[j].lease - 1 : i);
     grants[k].ack_term = (get_term(j) > grants[k].ack_term -> get_term(j) : grants[k].ack_term)
  :: else
  fi
}

/* Grantor rule 3: leader j receives the Ack of grant i. */
inline receive_ack() {
  scan_outstanding_grants(j, true);
  if
  :: grants[i].ack_term >= highest_term || is(bug_ack_from_earlier_term_counts) ->
     assert(!is(reach_inherited_grant_acknowledged) || !leaders[j].inherited_floor ||
            grants[0].remaining_ticks == 0);
     end_inherited_grant(j);
     for (k : 0 .. GRANTS - 1) {
       if
       :: grants[k].is_outstanding && grants[k].grantor == j &&
          (grants[k].version < grants[i].version || is(bug_ack_ends_later_grants) && k != i) ->
          grants[k].is_outstanding = false;
          assert(!is(reach_ack_by_later_term) || grants[i].ack_term == grants[k].holder_term)
       :: else
       fi
     }
  :: else
  fi
}

/* Bounds have the higher indexes, so an Ack passes up the whole chain in one call. */
inline exchange_acks() {
  i = GRANTS;
  do
  :: i > 0 ->
     i--;
     for (j : 0 .. LEADERS - 1) {
       if
       :: get_shard(j) == get_shard(grants[i].grantor) + 1 && next_version > 0 -> send_ack()
       :: else
       fi
     }
     j = (is(bug_ack_for_other_term_counts) -> current_terms[0] - 1 : grants[i].grantor);
     if
     :: grants[i].ack_term > 0 -> receive_ack()
     :: else
     fi
  :: else -> break
  od;
  skip
}

/* Leader rule 2 and grantor rule 5. */
#define predecessor leaders[_pid - 1]
inline start_term() {
  current_terms[own_shard]++;
  clear_record(predecessor.working);
  predecessor.lease = (uses_lease_when_deposed -> predecessor.lease : 0);
#ifndef HAS_LOG
  predecessor.confirmed_ticks = (committed[own_shard].is_leased -> CONFIRMATION : 0);
#endif
  copy_record(self.working, committed[own_shard]);
  copy_record(self.stable, committed[own_shard]);
  self.takeover_ticks = (self.working.is_leased -> CONFIRMATION : 0);
  if
  :: self.working.holder_term > 0 && !is(bug_holders_not_inherited) ->
     self.inherited_term = (is(bug_holder_list_omits_term) -> 1 : self.working.holder_term);
     self.inherited_floor = self.working.count;
     self.inherited_ticks = LEASE + (is(bug_inherited_grant_ends_after_lease) -> 0 : CONFIRMATION)
  :: else
  fi
}

inline advance_grants(from, to) {
  for (i : 0 .. GRANTS - 1) {
    if
    :: grants[i].grantor == _pid && grants[i].stage == from -> grants[i].stage = to
    :: else
    fi
  }
  skip
}

inline propose_entry() {
  copy_record(committed[own_shard], self.working);
  copy_record(self.proposed, self.working);
  self.has_proposal = true;
  self.proposal_ticks = CONFIRMATION;
  advance_grants(OPEN, PROPOSED)
}

/* Leader rules 1 and 3. */
inline learn_commit() {
  copy_record(self.stable, self.proposed);
  clear_record(self.proposed);
  self.confirmed_ticks = (is(bug_confirmed_from_commit) -> CONFIRMATION : self.proposal_ticks);
  self.has_proposal = false;
  self.proposal_ticks = 0;
  advance_grants(PROPOSED, SENT)
}

#define held grants[self.lease - 1]
#define holds_floor \
  (self.lease > 0 && held.floor && held.remaining_ticks > 0 && !held.is_void && \
   (held.holder_term == own_term || is(bug_grant_to_other_term_used)))

/* Grantor rule 2. A floor of 0 is always allowed: it is an invalidation, or an empty sum. */
#define may_grant_floor(duration) \
  (own_shard == 0 -> (is(bug_floor_of_uncommitted_count) -> self.working.count : self.stable.count) : \
     holds_floor && (duration <= held.remaining_ticks || is(bug_bound_outlives_floor)))

/* Grantor rule 4. */
#define is_confirmed (self.confirmed_ticks > 0 || is(bug_unconfirmed_leader_grants))
#define is_covered_by(record, term) \
  (is_confirmed && (record.is_leased || is(bug_grant_before_flag_commits)) && \
   (record.holder_term >= term || is(bug_grant_before_holder_commits)))
#ifdef HAS_LOG
#define get_stage(term) \
  (is_covered_by(self.stable, term) -> SENT : \
     (self.has_proposal && is_covered_by(self.proposed, term) -> PROPOSED : OPEN))
#else
#define get_stage(term) (is_current || is_covered_by(self.stable, term) -> SENT : OPEN)
#endif

/* An instant lease is checked when it is computed, so it needs neither its floor nor a term. */
#define new_grant grants[own_shard * FLOORS + grant_counts[own_shard]]
#define may_grant \
  ((value == 0 || may_grant_floor(duration)) && (is_current || get_stage(term) != OPEN))
inline compute_grant() {
  assert(!is(reach_grant_by_deposed_leader) || is_current || value == 0 || duration == 0);
  for (i : 0 .. GRANTS - 1) {
    grants[i].is_outstanding = grants[i].is_outstanding && !is(bug_new_grant_ends_older_grants)
  }
  self.version++;
  new_grant.stage = get_stage(term);
  new_grant.grantor = _pid;
  new_grant.version = self.version;
  new_grant.holder_term = term;
  new_grant.remaining_ticks = duration;
  new_grant.floor = value && duration > 0;
  new_grant.was_false = value > committed[0].count;
  new_grant.is_outstanding = duration > 0;
  grant_counts[own_shard]++;
  if
  :: is_current ->
     self.working.is_leased = true;
     self.working.holder_term = (term > self.working.holder_term -> term : self.working.holder_term);
     save_record()
  :: else
  fi
}

inline grant_lease() {
  if
  :: value = 0
  :: value = 1
  fi;
  if
  :: duration = 0
  :: duration = LEASE
  :: value == 1 -> duration = LEASE - 1
  fi;
  if
  :: term = (duration > 0)
  :: duration > 0 && current_terms[own_shard + 1] >= 2 -> term = 2
  :: duration > 0 && current_terms[own_shard + 1] >= 3 -> term = 3
  fi;
  d_step {
    if
    :: may_grant -> compute_grant()
    :: else
    fi;
    value = 0; duration = 0; term = 0
  }
}

/* Holder rule 2. Within a shard, the index of a leader rises with its term. */
#define is_newer(grant) \
  (self.lease == 0 || is(bug_older_version_accepted) || \
   (grant.grantor == held.grantor || is(bug_grants_ordered_by_version_only) -> \
      grant.version > held.version : grant.grantor > held.grantor))
#define received grants[index]
#define is_deliverable(index) \
  (index < GRANTS && grants[index].stage == SENT && get_shard(grants[index].grantor) + 1 == own_shard)
inline receive_grant() {
  if
  :: is_elected && is_deliverable(0) -> index = 0
  :: is_elected && is_deliverable(1) -> index = 1
  :: is_elected && is_deliverable(2) -> index = 2
  :: is_elected && is_deliverable(3) -> index = 3
  :: is_elected && is_deliverable(4) -> index = 4
  :: is_elected && is_deliverable(5) -> index = 5
  fi;
  d_step {
    assert(!received.was_false);
    if
    :: (is_current || uses_lease_when_deposed) && is_newer(received) &&
       !(is(bug_void_grant_replaces_nothing) && received.holder_term == 3 - own_term) ->
       self.lease = index + 1
    :: else
    fi;
    if
    :: received.ack_term < own_term && received.next_versions[own_term - 1] == 0 &&
       (leaders[received.grantor].takeover_ticks == 0 || is(bug_ack_requested_in_takeover_wait)) ->
       received.next_versions[own_term - 1] = self.version + 1;
       exchange_acks()
    :: else
    fi;
    index = 0
  }
}

inline forget_source() {
  self.lease = 0;
  for (i : 0 .. GRANTS - 1) {
    if
    :: get_shard(grants[i].grantor) + 1 == own_shard && grants[i].holder_term == own_term ->
       grants[i].is_void = !is(bug_forgetting_voids_nothing)
    :: else
    fi
  }
  exchange_acks()
}

/* Grantor rule 6. */
inline apply_decrement() {
  scan_outstanding_grants(_pid, true);
  self.working.count = highest_floor && !is(bug_decrement_ignores_slack);
  save_record()
}

inline trim_holder_list() {
  scan_outstanding_grants(_pid, !is(bug_inherited_holder_not_listed));
  self.working.holder_term = highest_term;
  save_record()
}

inline clear_flag() {
  self.working.is_leased = false;
  self.version = (is(bug_versions_restart_in_term) -> 0 : self.version);
  save_record()
}

#define is_unexpired_floor(index) (grants[index].floor && grants[index].stage == SENT)

active [LEADERS] proctype run_leader() {
  byte index, value, duration, term; /* the choices of one step */
  do
  :: d_step { own_term == current_terms[own_shard] + 1; start_term() }
  :: atomic { is_elected && grant_counts[own_shard] < get_grant_limit(own_shard); grant_lease() }
  :: atomic { receive_grant() }
#ifdef MAY_FORGET
  :: d_step { self.lease > 0; forget_source() }
#endif
#ifdef HAS_LOG
  :: d_step { is_current && is_grantor && !self.has_proposal; propose_entry() }
  :: d_step { self.has_proposal; learn_commit() }
#endif
  :: d_step { is_current && self.working.holder_term > 0; trim_holder_list() }
  :: d_step {
       is_current && self.working.is_leased && self.working.holder_term == 0 &&
       (self.takeover_ticks == 0 || is(bug_flag_cleared_in_takeover_wait));
       clear_flag()
     }
  :: d_step { /* a grant of units, or a count report */
       is_current && own_shard == 0 && !self.working.count;
       self.working.count = 1; save_record()
     }
  :: d_step {
       is_current && own_shard == 0 && self.working.count &&
       (self.takeover_ticks == 0 || is(bug_decrement_in_takeover_wait));
       apply_decrement()
     }
  :: d_step { /* A match leaves the count unchanged, unless an entry ends between its two steps. */
       is(bug_match_split_over_entries) && own_shard == 0 && self.working.count && !self.has_proposal;
       self.working.count = 0; save_record(); propose_entry(); self.working.count = 1
     }
  :: d_step { /* any number of instant leases that leave at once */
       is_grantor && get_stage(0) == SENT && may_grant_floor(0);
       assert(committed[0].count)
     }
  :: d_step { /* A refusal leaves once it is committed, so only that of a current leader does. */
       holds_floor && (is_current || is(bug_deposed_leader_refuses));
       assert(committed[0].count)
     }
  od
}

#define count_down(ticks) ticks = (ticks > 0 -> ticks - 1 : 0)

active proctype advance_clock() {
  do
  :: d_step {
       assert(!is(reach_decrement_by_ack) || committed[0].count || !is_unexpired_floor(0));
       assert(!is(reach_abandoned_invalidation) || !is_unexpired_floor(0) || grants[1].floor ||
              grants[1].ack_term == 0 || !is_unexpired_floor(GRANTS - 1));
       assert(!is(reach_decrement_by_nested_acks) || committed[0].count ||
              !is_unexpired_floor(GRANTS - 2));
       for (i : 0 .. LEADERS - 1) {
         count_down(leaders[i].proposal_ticks);
         count_down(leaders[i].confirmed_ticks);
         count_down(leaders[i].takeover_ticks);
         if
         :: leaders[i].inherited_ticks > 1 -> leaders[i].inherited_ticks--
         :: else -> end_inherited_grant(i)
         fi
       }
       for (i : 0 .. GRANTS - 1) {
         if
         :: grants[i].remaining_ticks > 1 -> grants[i].remaining_ticks--
         :: else -> /* Zeroing what is never read again merges equivalent states. */
            grants[i].remaining_ticks = 0; grants[i].is_outstanding = false;
            grants[i].floor = 0; grants[i].holder_term = 0; grants[i].is_void = false
         fi
       }
       exchange_acks()
     }
  od
}
