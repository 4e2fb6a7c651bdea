/*
 * Floors, bounds, returns and hand-offs of one pool, on ordered streams with leases (streams.md).
 *
 * Property: every bound with which a shard could refuse is at least the unallocated units.
 *
 * Member M and origin A are in one site. B and C are the brokers of two others, and N is a member
 * that holds a bound. The bounds select the streams between them. A stream's promise is a floor,
 * or a negated bound, so lowering it is the dangerous direction for both. HAS_HANDOFF and HAS_HOLDS
 * add rules that are specified but not built.
 *
 * streams_sessions.pml justifies the ordered streams and the instant change of leader, and
 * streams_clocks.pml the shared clock. Timers count down, so runs have any length. The reverse
 * direction of a stream takes no time, which gives the longest leases and the earliest acks.
 */
mtype = {
  correct_brokers,                     /* BROKERS */
  correct_site,                        /* SITE */
  correct_member,                      /* MEMBER */
  correct_bound,                       /* BOUND */
  correct_origin,                      /* ORIGIN */
  correct_chain,                       /* CHAIN */
  correct_handoff,                     /* LARGE_HANDOFF */
  correct_handoff_home,                /* LARGE_HANDOFF_HOME */
  correct_origin_with_holder_rows,     /* LARGE_ORIGIN */
  correct_delayed_site,                /* LARGE_SITE */
  correct_member_with_two_units,       /* LARGE_TWO_UNITS */
  correct_delayed_member,              /* LARGE_MEMBER */
  correct_delayed_bound,               /* LARGE_BOUND */
  correct_delayed_handoff,             /* LARGE_DELAYED_HANDOFF */
  correct_handoff_with_bound,          /* LARGE_HANDOFF_BOUND */
  bug_return_ignores_floor,            /* BROKERS */
  bug_return_before_stable,            /* BROKERS */
  bug_echo_overtakes_record,           /* BROKERS */
  bug_ack_of_earlier_packet_counts,    /* BROKERS */
  bug_skipped_record_discarded,        /* BROKERS */
  bug_new_session_keeps_views,         /* BROKERS */
  bug_reset_forgets_heard_time,        /* BROKERS */
  bug_reset_forgets_holder,            /* BROKERS */
  bug_lowering_not_inherited,          /* BROKERS */
  bug_lease_before_holder_commit,      /* BROKERS */
  bug_holder_removed_before_stable,    /* BROKERS */
  bug_packet_without_lease_keeps_it,   /* BROKERS */
  bug_missing_origin_floor_is_limit,   /* BROKERS */
  bug_expired_floor_used,              /* BROKERS */
  bug_floor_of_uncommitted_count,      /* SITE */
  bug_return_before_revocation,        /* SITE */
  bug_expired_member_floor_used,       /* SITE */
  bug_overdue_hold_in_own_bound,       /* SITE */
  bug_member_waits_one_lease,          /* MEMBER */
  bug_expired_member_floor_renewed,    /* MEMBER */
  bug_member_acked_before_stable,      /* MEMBER */
  bug_ack_covers_only_own_effects,     /* MEMBER */
  bug_overdue_hold_in_floor,           /* MEMBER */
  bug_overdue_ignores_leases,          /* MEMBER */
  bug_broker_acked_before_revocation,  /* BOUND */
  bug_revocation_not_inherited,        /* BOUND */
  bug_bound_outlives_floor,            /* BOUND */
  bug_bound_lease_is_maximum,          /* BOUND */
  bug_incomplete_packet_keeps_lease,   /* BOUND */
  bug_expired_input_not_revoked,       /* ORIGIN */
  bug_answer_before_applied,           /* LARGE_HANDOFF */
  bug_early_answer_before_stable,      /* LARGE_HANDOFF */
  bug_new_leader_forgets_handed,       /* LARGE_HANDOFF */
  bug_handed_ignores_floor,            /* LARGE_HANDOFF */
  bug_handoff_to_added_site,           /* LARGE_HANDOFF */
  bug_missing_broker_floor_is_zero,    /* LARGE_HANDOFF */
  bug_own_bound_counts_answered,       /* LARGE_HANDOFF_HOME */
  reach_refusal_after_raise,           /* BROKERS */
  reach_return_by_acks,                /* MEMBER */
  reach_refusal_by_member,             /* BOUND */
  reach_refusal_with_negative_floor,   /* LARGE_HANDOFF */
  reach_early_answer                   /* LARGE_HANDOFF */
};
#include "variant.h"

#define M 0
#define A 1
#define B 2
#define C 3
#define N 4
#define SHARDS 5
#define BIT(shard) (1 << (shard))

/*
 * SELLERS grant and return, and SELLER holds the only unit at first. DELAYED is the set of streams
 * whose packets can be delayed; on the others, a packet arrives at once or never.
 */
#if defined(BROKERS)
#define STREAMS 1
#define SOURCES { A }
#define TARGETS { B }
#define BROKER_COUNT 2
#define SELLER A
#define SELLERS (BIT(A) | BIT(B))
#define MAX_LIMIT 2
#define HAS_SLOW_COMMITS 1
#define HAS_HOLDER_ROWS 1
#elif defined(SITE) || defined(LARGE_SITE)
#define STREAMS 2
#define SOURCES { M, A }
#define TARGETS { A, N }
#define BROKER_COUNT 1
#define SELLER M
#define SELLERS (BIT(M) | BIT(A))
#define HAS_SLOW_COMMITS 1
#define HAS_HOLDS 1
#elif defined(MEMBER) || defined(LARGE_MEMBER)
#define STREAMS 2
#define SOURCES { M, A }
#define TARGETS { A, B }
#define BROKER_COUNT 2
#define SELLER M
#define SELLERS (BIT(M) | BIT(A))
#define HAS_HOLDS 1
#elif defined(LARGE_TWO_UNITS)
#define STREAMS 2
#define SOURCES { M, A }
#define TARGETS { A, B }
#define BROKER_COUNT 2
#define SELLER M
#define SELLERS (BIT(M) | BIT(A))
#define MAX_LIMIT 2
#define HAS_SLOW_COMMITS 1
#define HAS_HOLDER_ROWS 1
#elif defined(ORIGIN) || defined(LARGE_ORIGIN)
#define STREAMS 2
#define SOURCES { B, A }
#define TARGETS { A, N }
#define BROKER_COUNT 2
#define SELLER B
#define SELLERS BIT(B)
#ifdef LARGE_ORIGIN
#define HAS_HOLDER_ROWS 1
#endif
#elif defined(BOUND) || defined(LARGE_BOUND)
#define STREAMS 2
#define SOURCES { A, B }
#define TARGETS { B, N }
#define BROKER_COUNT 2
#define SELLER A
#define SELLERS (BIT(A) | BIT(B))
#elif defined(CHAIN)
#define STREAMS 3
#define SOURCES { M, A, B }
#define TARGETS { A, B, N }
#define BROKER_COUNT 2
#define SELLER M
#define SELLERS BIT(M)
#elif defined(LARGE_HANDOFF) || defined(LARGE_DELAYED_HANDOFF)
#define STREAMS 2
#define SOURCES { A, B }
#define TARGETS { C, C }
#define BROKER_COUNT 3
#define SELLER A
#define SELLERS BIT(B)
#define HAS_HANDOFF 1
#elif defined(LARGE_HANDOFF_HOME)
#define STREAMS 2
#define SOURCES { A, B }
#define TARGETS { B, A }
#define BROKER_COUNT 2
#define SELLER A
#define SELLERS BIT(B)
#define HAS_HANDOFF 1
#elif defined(LARGE_HANDOFF_BOUND)
#define STREAMS 3
#define SOURCES { A, B, C }
#define TARGETS { C, C, N }
#define BROKER_COUNT 3
#define SELLER A
#define SELLERS BIT(B)
#define HAS_HANDOFF 1
#elif defined(EVERYTHING) /* too large for an exhaustive search */
#define STREAMS 4
#define SOURCES { M, A, B, C }
#define TARGETS { A, C, C, N }
#define BROKER_COUNT 3
#define SELLER M
#define SELLERS (BIT(M) | BIT(A) | BIT(B) | BIT(C))
#define MAX_LIMIT 2
#define HAS_SLOW_COMMITS 1
#define HAS_HOLDS 1
#define HAS_HOLDER_ROWS 1
#define HAS_HANDOFF 1
#endif

#if defined(BROKERS) || defined(LARGE_SITE) || defined(LARGE_MEMBER) || defined(LARGE_BOUND) || defined(EVERYTHING)
#define DELAYED 15
#elif defined(LARGE_DELAYED_HANDOFF)
#define DELAYED 1
#endif
#ifndef DELAYED
#define DELAYED 0
#endif
#ifndef MAX_LIMIT
#define MAX_LIMIT 1
#endif
#ifndef HAS_SLOW_COMMITS
#define HAS_SLOW_COMMITS 0
#endif
#ifndef HAS_HANDOFF
#define HAS_HANDOFF 0
#endif
#ifndef HAS_HOLDER_ROWS /* Without them, every holder is always logged. */
#define HAS_HOLDER_ROWS 0
#endif
#ifndef HAS_HOLDS
#define HAS_HOLDS 0
#endif

/* A lease of n ticks is last valid n - 1 ticks after its start, so a chain of two ends one tick before their sum. */
#define MEMBER_LEASE 2
#define LEASE 2
#define CHAIN_WAIT (MEMBER_LEASE + LEASE - 1)
#define MAX_OVERDUE 3 /* From this age on, a due hold counts as unallocated. */
#define NONE (-9)

#define ROW_COMMITTED 0
#define ROW_ABSENT 1
#define ROW_WRITTEN 2

hidden byte source[STREAMS] = SOURCES;
hidden byte target[STREAMS] = TARGETS;
hidden byte stream_index, inner_index;
hidden short scratch;

/* Committed state. free_units is the sum over all shards, since transfers change no count. */
short count[SHARDS];
byte granted[SHARDS];
byte limit = 1, free_units;
short unallocated; /* What callers can have observed. */
bit uncommitted_grant; /* At A. */

short floor[SHARDS];
bool is_b_added; /* B's site is not an initial one. */

/* One return that A hands to B. It is in A's returning units while is_detached. */
bool is_handed, is_applied, is_confirmed, is_detached, is_answered;

/* One hold that is due at due_shard. */
byte due_shard = SHARDS, due_age;

typedef Stream {
  /* The sender. */
  short promise, sent_promise;
  byte heard_timer; /* Covers the last lease that was granted, and what derives from it. */
  byte stable_timer; /* The last lowering is stable at 0. */
  bool is_new_session;
  byte holder_row;
  /* The packet in flight. */
  bool has_packet, packet_is_first, packet_has_record, packet_has_lease, packet_covers_lowering;
  short packet_promise;
  byte packet_lease;
  /* The holder. */
  short view;
  byte lease;
  bool owes_ack
};
Stream stream[STREAMS];

#define MIN(left, right) ((left) < (right) -> (left) : (right))
#define TERM(term, s, shard) (s < STREAMS -> term((s % STREAMS), shard) : 0)
#define SUM(term, shard) (TERM(term, 0, shard) + TERM(term, 1, shard) + TERM(term, 2, shard) + TERM(term, 3, shard))

#define is_from_member(s) (source[s] == M)
#define is_bound(s) (target[s] == N)
#define is_from_peer(s, shard) (target[s] == shard && !is_from_member(s))
#define get_no_promise(shard) (shard == M -> 0 : NONE)
#define get_lease(s) (is_from_member(s) || is_bound(s) -> MEMBER_LEASE : LEASE)
#define get_wait(s) (is_from_member(s) && !is(bug_member_waits_one_lease) -> CHAIN_WAIT : get_lease(s))

#define is_unstable(s, shard) (source[s] == shard && stream[s].stable_timer > 0)
#define is_unrevoked(s, shard) (is_unstable(s, shard) && is_bound(s))
#define is_blocking(s, shard) (is_unstable(s, shard) && !(is(bug_return_before_revocation) && is_bound(s)))
#define is_stable(shard) (SUM(is_blocking, shard) == 0)

/* Members' floors count only under their lease. M's stream is the first. */
#define get_member_floors(shard, ignores_lease) \
  (is_from_member(0) && target[0] == shard && (stream[0].lease > 0 || ignores_lease) -> stream[0].view : 0)
#define get_stable_count(shard) (count[shard] + (is(bug_floor_of_uncommitted_count) && shard == A -> uncommitted_grant : 0))
#define get_detached(shard) (shard == A && is_detached)
#define get_overdue(shard, margin) (due_shard == shard && due_age + margin >= MAX_OVERDUE)
#define get_lease_margin(shard) (is(bug_overdue_ignores_leases) -> 0 : (shard == M -> CHAIN_WAIT : LEASE) - 1)
#define get_highest_floor(shard) (get_stable_count(shard) + get_member_floors(shard, is(bug_expired_member_floor_renewed)) - \
  get_detached(shard) - (get_overdue(shard, get_lease_margin(shard)) && !is(bug_overdue_hold_in_floor)))
#define fits_floor(shard) (get_highest_floor(shard) + (due_shard == shard && get_overdue(shard, get_lease_margin(shard))) - 1 >= floor[shard])

/* Other brokers' floors. A missing one counts as 0, unless that broker's count can be negative. */
#define has_view(s) (stream[s].view != NONE && (stream[s].lease > 0 || is(bug_expired_floor_used) || is(bug_expired_input_not_revoked) && !is_bound(s)))
#define is_optional(s) (source[s] != A && (!HAS_HANDOFF || is_b_added || is(bug_missing_broker_floor_is_zero)))
#define has_default(s) (is_optional(s) || is(bug_missing_origin_floor_is_limit) && stream[s].lease > 0)
#define get_view(s, shard) (is_from_peer(s, shard) -> (has_view(s) -> stream[s].view : (is_optional(s) -> 0 : -1)) : 0)
#define is_known(s, shard) (is_from_peer(s, shard) && (has_view(s) || has_default(s)))
#define has_all_floors(shard) (SUM(is_known, shard) == BROKER_COUNT - 1)
#define get_highest_promise(shard) \
  (floor[shard] != NONE && has_all_floors(shard) -> floor[shard] + SUM(get_view, shard) : NONE)
#define get_own_sum(shard) (count[shard] + get_member_floors(shard, is(bug_expired_member_floor_used)) + SUM(get_view, shard) - \
  (get_detached(shard) && !is(bug_own_bound_counts_answered)) - (get_overdue(shard, 0) && !is(bug_overdue_hold_in_own_bound)))
#define get_unallocated (unallocated + (due_shard < SHARDS && due_age >= MAX_OVERDUE))

/* A shard that sells nothing and relays nothing keeps a floor of 0. */
#define is_passive(shard) (shard != A && !(SELLERS & BIT(shard)))

inline start_lowering(s) {
  stream[s].stable_timer = stream[s].heard_timer;
  if
  :: !is(bug_ack_of_earlier_packet_counts) -> stream[s].packet_covers_lowering = false; stream[s].owes_ack = false
  :: else
  fi
}

inline set_promise(s, value) {
  if
  :: value < stream[s].promise && !(is(bug_reset_forgets_holder) && stream[s].is_new_session) -> start_lowering(s)
  :: else
  fi;
  stream[s].promise = value
}

/* Sets the floor of shard to scratch, and revokes a bound that its floors no longer support. */
inline set_floor(shard) {
  floor[shard] = scratch;
  for (inner_index : 0 .. STREAMS - 1) {
    if
    :: source[inner_index] == shard && !is_bound(inner_index) -> set_promise(inner_index, scratch)
    :: source[inner_index] == shard && is_bound(inner_index) && stream[inner_index].promise > get_highest_promise(shard) ->
         set_promise(inner_index, NONE)
    :: else
    fi
  };
  skip
}

/* Runs after every change of a view, and before every packet. */
inline enforce_floor(shard) {
  scratch = get_highest_floor(shard);
  scratch = MIN(scratch, floor[shard]);
  set_floor(shard)
}

inline clear_packet(s) {
  stream[s].has_packet = false; stream[s].packet_is_first = false; stream[s].packet_has_record = false;
  stream[s].packet_has_lease = false; stream[s].packet_covers_lowering = false;
  stream[s].packet_promise = 0; stream[s].packet_lease = 0
}

inline start_session(s) {
  stream[s].is_new_session = true;
  stream[s].sent_promise = get_no_promise(source[s]);
  if :: is(bug_reset_forgets_heard_time) -> stream[s].heard_timer = 0 :: else fi
}

inline clear_view(s) {
  stream[s].view = get_no_promise(source[s]); stream[s].lease = 0; stream[s].owes_ack = false
}

inline receive_packet(s) {
  if
  :: stream[s].packet_is_first && !is(bug_new_session_keeps_views) -> clear_view(s); enforce_floor(target[s])
  :: else
  fi;
  if :: stream[s].packet_has_record -> stream[s].view = stream[s].packet_promise :: else fi;
  if
  :: is(bug_bound_lease_is_maximum) && is_bound(s) && stream[s].packet_has_lease && stream[s].lease > stream[s].packet_lease
  :: !stream[s].packet_has_lease && (is_bound(s) -> is(bug_incomplete_packet_keeps_lease) : is(bug_packet_without_lease_keeps_it))
  :: else -> stream[s].lease = stream[s].packet_lease
  fi;
  stream[s].owes_ack = stream[s].owes_ack || stream[s].packet_covers_lowering;
  clear_packet(s);
  stream_index = floor[target[s]] - NONE;
  enforce_floor(target[s]);
  if
  :: stream[s].owes_ack && (is_bound(s) || is(bug_ack_covers_only_own_effects) && is_from_member(s) && stream_index == floor[target[s]] - NONE) ->
       stream[s].stable_timer = 0; stream[s].owes_ack = false
  :: else
  fi
}

/* Other pools' records may fill the packet: has_record is then false, or is_complete is, for a lowering of theirs. */
inline send_packet(s, has_record, is_complete) {
  enforce_floor(source[s]);
  stream[s].has_packet = true;
  stream[s].packet_is_first = stream[s].is_new_session; stream[s].is_new_session = false;
  if
  :: has_record -> stream[s].packet_has_record = true; stream[s].packet_promise = stream[s].promise; stream[s].sent_promise = stream[s].promise
  :: else
  fi;
  stream[s].packet_has_lease = is_complete && (stream[s].sent_promise <= stream[s].promise || is(bug_echo_overtakes_record)) &&
    (stream[s].holder_row == ROW_COMMITTED || stream[s].holder_row == ROW_WRITTEN && is(bug_lease_before_holder_commit));
  stream[s].packet_covers_lowering = stream[s].stable_timer > 0 && is_complete && stream[s].sent_promise <= stream[s].promise;
  if
  :: stream[s].packet_has_lease ->
       stream[s].heard_timer = get_wait(s);
       stream[s].packet_lease = get_lease(s);
       for (stream_index : 0 .. STREAMS - 1) { /* Without a bound of this pool, other pools' leases decide. */
         if
         :: is_bound(s) && stream[s].promise != NONE && is_from_peer(stream_index, source[s]) && stream[stream_index].view != NONE &&
              stream[stream_index].lease > 0 && !is(bug_bound_outlives_floor) ->
              stream[s].packet_lease = MIN(stream[s].packet_lease, stream[stream_index].lease)
         :: else
         fi
       }
  :: else
  fi;
  if :: !(DELAYED & BIT(s)) -> receive_packet(s) :: else fi
}

#define may_acknowledge(s) (is_from_member(s) -> (is_stable(target[s]) || is(bug_member_acked_before_stable)) : \
  (SUM(is_unrevoked, target[s]) == 0 || is(bug_broker_acked_before_revocation)))

proctype run_stream(byte s) {
  bit has_record, is_complete;
  do
  :: atomic {
       !stream[s].has_packet;
       if
       :: has_record = true; is_complete = true
       :: has_record = true
       :: is_complete = true
       fi;
       d_step { send_packet(s, has_record, is_complete); has_record = false; is_complete = false }
     }
  :: d_step { stream[s].has_packet; receive_packet(s) }
  :: d_step {
       stream[s].owes_ack && may_acknowledge(s);
       assert(!is(reach_return_by_acks) || !is_from_member(s) || stream[s].stable_timer < CHAIN_WAIT);
       stream[s].stable_timer = 0; stream[s].owes_ack = false
     }
  :: d_step { start_session(s) } /* The sender resets the session, or has gone idle. */
  :: d_step { /* The holder resets it. */
       clear_packet(s); clear_view(s); start_session(s); enforce_floor(target[s])
     }
  :: d_step { /* a bound */
       is_bound(s) && has_all_floors(source[s]);
       enforce_floor(source[s]);
       scratch = get_highest_promise(source[s]);
       set_promise(s, scratch)
     }
  :: d_step { stream[s].holder_row == ROW_ABSENT; stream[s].holder_row = ROW_WRITTEN }
  :: d_step { stream[s].holder_row == ROW_WRITTEN; stream[s].holder_row = ROW_COMMITTED }
  :: d_step {
       HAS_HOLDER_ROWS && stream[s].promise == get_no_promise(source[s]) && (stream[s].stable_timer == 0 || is(bug_holder_removed_before_stable));
       stream[s].holder_row = ROW_ABSENT
     }
  :: d_step { is(bug_skipped_record_discarded) && stream[s].stable_timer == 0; stream[s].sent_promise = stream[s].promise }
  od
}

inline return_unit(shard) {
  count[shard]--; free_units++
}

inline elect_leader(shard) {
  if :: !is_passive(shard) -> floor[shard] = get_no_promise(shard) :: else fi;
  if
  :: shard == A ->
       free_units = free_units + uncommitted_grant; uncommitted_grant = 0;
       is_detached = is_handed && !is_confirmed && !is(bug_new_leader_forgets_handed)
  :: else
  fi;
  for (stream_index : 0 .. STREAMS - 1) {
    if
    :: target[stream_index] == shard -> clear_packet(stream_index); clear_view(stream_index); start_session(stream_index)
    :: source[stream_index] == shard ->
         start_session(stream_index);
         stream[stream_index].promise = (is_bound(stream_index) -> NONE : floor[shard]);
         stream[stream_index].holder_row = (stream[stream_index].holder_row == ROW_COMMITTED -> ROW_COMMITTED : ROW_ABSENT);
         stream[stream_index].heard_timer = (stream[stream_index].holder_row == ROW_COMMITTED -> get_wait(stream_index) : 0);
         start_lowering(stream_index);
         if
         :: is_bound(stream_index) && is(bug_revocation_not_inherited) || !is_bound(stream_index) && is(bug_lowering_not_inherited) ->
              stream[stream_index].stable_timer = 0
         :: else
         fi
    :: else
    fi
  };
  skip
}

#define may_return(shard) ((fits_floor(shard) || is(bug_return_ignores_floor)) && (is_stable(shard) || is(bug_return_before_stable)))
#define is_seller(shard) (SELLERS & BIT(shard))

proctype run_shard(byte shard) {
  do
  :: d_step { !is_passive(shard); scratch = get_highest_floor(shard); set_floor(shard) }
  :: d_step { /* a lowering for a return, or a withdrawal */
       !is_passive(shard) && floor[shard] > get_no_promise(shard);
       scratch = (shard == M || floor[shard] > -MAX_LIMIT -> floor[shard] - 1 : NONE);
       set_floor(shard)
     }
  :: d_step {
       is_seller(shard) && free_units > 0 && !(HAS_SLOW_COMMITS && shard == A);
       free_units--; granted[shard]++; count[shard]++; unallocated--
     }
  :: d_step {
       is_seller(shard) && granted[shard] > 0 && may_return(shard);
       granted[shard]--; return_unit(shard); unallocated++;
       if :: due_shard == shard -> due_shard = SHARDS; due_age = 0 :: else fi
     }
  :: d_step { HAS_HOLDS && granted[shard] > 0 && due_shard == SHARDS; due_shard = shard }
  :: d_step { elect_leader(shard) }
  :: d_step {
       shard != M && has_all_floors(shard) && !is(bug_expired_input_not_revoked);
       assert(get_unallocated <= -get_own_sum(shard));
       assert(!is(reach_refusal_after_raise) || limit == 1 || get_own_sum(shard) < 0);
       assert(!is(reach_refusal_with_negative_floor) || get_own_sum(shard) < -1 || stream[STREAMS > 1].view != -1)
     }
  od
}

init {
  atomic {
    d_step {
      count[A] = -1; count[SELLER]++; granted[SELLER] = 1; floor[A] = NONE;
      for (stream_index : 0 .. STREAMS - 1) {
        stream[stream_index].promise = (is_bound(stream_index) -> NONE : floor[source[stream_index]]);
        clear_view(stream_index); start_session(stream_index)
      };
      skip
    };
    if :: skip :: HAS_HANDOFF -> is_b_added = true fi;
    run run_shard(A);
    if :: is_from_member(0) -> run run_shard(M) :: else fi;
    if :: BROKER_COUNT > 1 -> run run_shard(B) :: else fi;
    if :: BROKER_COUNT > 2 -> run run_shard(C) :: else fi;
    run run_stream(0);
    if :: STREAMS > 1 -> run run_stream(1) :: else fi;
    if :: STREAMS > 2 -> run run_stream(2) :: else fi;
    if :: STREAMS > 3 -> run run_stream(3) :: else fi
  };
  do
  :: d_step { /* a tick */
       for (stream_index : 0 .. STREAMS - 1) {
         stream[stream_index].heard_timer = stream[stream_index].heard_timer - (stream[stream_index].heard_timer > 0);
         stream[stream_index].stable_timer = stream[stream_index].stable_timer - (stream[stream_index].stable_timer > 0);
         stream[stream_index].packet_lease = stream[stream_index].packet_lease - (stream[stream_index].packet_lease > 0);
         stream[stream_index].lease = stream[stream_index].lease - (stream[stream_index].lease > 0);
         if
         :: stream[stream_index].stable_timer == 0 -> stream[stream_index].packet_covers_lowering = false; stream[stream_index].owes_ack = false
         :: else
         fi
       };
       due_age = due_age + (due_shard < SHARDS && due_age < MAX_OVERDUE)
     }
  :: d_step { limit < MAX_LIMIT && may_return(A); limit++; return_unit(A); unallocated++ } /* a raise */
  :: d_step { HAS_SLOW_COMMITS && free_units > 0 && !uncommitted_grant; free_units--; uncommitted_grant = 1 }
  :: d_step { uncommitted_grant; uncommitted_grant = 0; granted[A]++; count[A]++; unallocated-- }

  :: d_step {
       HAS_HANDOFF && !is_handed && granted[A] > 0 && due_shard != A && (!is_b_added || is(bug_handoff_to_added_site));
       is_handed = true; granted[A]--
     }
  :: d_step {
       is_handed && !is_applied && (may_return(B) || is(bug_handed_ignores_floor));
       is_applied = true; return_unit(B); unallocated = unallocated + !is_answered
     }
  :: d_step { is_handed && !is_applied; is_applied = true; granted[B]++; unallocated = unallocated - is_answered } /* a match */
  :: d_step { is_applied && !is_confirmed; is_confirmed = true; is_detached = false; is_answered = true }
  :: d_step { is_handed && !is_confirmed && !is_detached; is_detached = true; enforce_floor(A) }
  :: d_step { /* the early answer */
       is_handed && !is_answered && (is_detached && (is_stable(A) || is(bug_early_answer_before_stable)) || is(bug_answer_before_applied));
       is_answered = true; unallocated = unallocated + !is_applied;
       assert(!is(reach_early_answer) || is_applied)
     }

  :: d_step {
       is_bound(STREAMS - 1) && has_view(STREAMS - 1);
       assert(get_unallocated <= -stream[STREAMS - 1].view);
       assert(!is(reach_refusal_by_member) || stream[STREAMS - 1].view < 0)
     }
  od
}
