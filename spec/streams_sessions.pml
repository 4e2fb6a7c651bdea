/*
 * The order of one stream (streams.md): sequence numbers, pages, rewinds, terms and deposed leaders.
 *
 * Property: a floor under a lease at the holder's current leader is true. A deposed one commits no
 * refusal, and streams.pml covers the bounds that it has given.
 *
 * The grantor's first leader has a floor of 1 in each pool. A packet has room for one record. Every
 * packet stays deliverable forever, and so does the holder's latest reply. Deposed leaders keep
 * running. Timers count down.
 */
mtype = {
  correct_pages,                       /* PAGES */
  correct_terms,                       /* TERMS */
  correct_more_pages,                  /* LARGE_PAGES */
  correct_more_terms,                  /* LARGE_TERMS */
  bug_gap_ignored,                     /* PAGES */
  bug_rewind_omits_records,            /* PAGES */
  bug_rewind_into_earlier_session,     /* PAGES */
  bug_idle_holder_forgets_sequence,    /* PAGES */
  bug_deposed_grantor_echoes,          /* TERMS */
  bug_deposed_holder_acknowledges,     /* TERMS */
  bug_holder_requests_before_tenure,   /* TERMS */
  bug_takeover_before_tenure,          /* TERMS */
  bug_earlier_term_accepted,           /* TERMS */
  bug_lease_for_other_term_used,       /* TERMS */
  bug_ack_for_other_term_counts,       /* TERMS */
  reach_return_after_rewind,           /* PAGES */
  reach_return_by_ack_after_failovers  /* TERMS */
};
#include "variant.h"

#if defined(PAGES) || defined(LARGE_PAGES)
#define POOLS 2
#define LEADERS 1
#define LEASE 1
#else
#define POOLS 1
#define LEADERS 2
#define LEASE 2
#endif
#if defined(LARGE_PAGES)
#define PACKETS 4
#elif defined(TERMS)
#define PACKETS 2
#else
#define PACKETS 3
#endif

#define CONFIRMATION 2
#define NONE 255

/* A leader's index is its term. */
typedef Grantor {
  bit floor[POOLS] = 1, is_queued[POOLS];
  byte record_sequence[POOLS]; /* Of the pool's last record in this session. */
  byte required_ack[POOLS], stable_timer[POOLS];
  byte session_start; /* The last sequence number before this session. */
  byte sequence, base, delivered, acknowledged, holder_term, echo_timer, lease_timer
};
typedef Holder { byte grantor_term, accepted, delivered, acknowledged, lease; bit view[POOLS] };
typedef Packet { byte grantor_term, holder_term, sequence, base, pool, lease; bit floor, is_complete };

Grantor grantor[LEADERS];
Holder holder[LEADERS];
Packet packet[PACKETS];
byte packet_count;
byte reply_term = NONE, reply_grantor_term, reply_delivered, reply_ack, reply_timer;

bit is_returned[POOLS];
byte latest_grantor_term, latest_holder_term, grantor_takeover, holder_takeover;
bool has_rewound;
hidden byte pool_index, leader_index;

/* A deposed leader's tenure has ended when that of its successor starts. */
#define precedes_grantor_end(term) (term == latest_grantor_term || grantor_takeover > 0 || is(bug_deposed_grantor_echoes))
#define precedes_holder_end(term) (term == latest_holder_term || holder_takeover > 0 || is(bug_deposed_holder_acknowledges))
#define has_holder_started(term) (term < latest_holder_term || holder_takeover == 0 || is(bug_holder_requests_before_tenure))
#define is_lowering_queued(term, pool) (grantor[term].is_queued[pool] && !grantor[term].floor[pool])
#define is_acknowledged(term, pool) (grantor[term].acknowledged >= grantor[term].required_ack[pool])
#define decrement(timer) timer = timer - (timer > 0)

inline start_session(term) {
  grantor[term].base = 0; grantor[term].delivered = 0; grantor[term].session_start = grantor[term].sequence;
  for (pool_index : 0 .. POOLS - 1) {
    grantor[term].is_queued[pool_index] = grantor[term].floor[pool_index]; grantor[term].record_sequence[pool_index] = 0
  };
  skip
}

inline send_record(term, record_pool) {
  grantor[term].sequence++;
  grantor[term].is_queued[record_pool] = false; grantor[term].record_sequence[record_pool] = grantor[term].sequence;
  packet[packet_count].grantor_term = term; packet[packet_count].holder_term = grantor[term].holder_term;
  packet[packet_count].sequence = grantor[term].sequence; packet[packet_count].base = grantor[term].base;
  packet[packet_count].pool = record_pool; packet[packet_count].floor = grantor[term].floor[record_pool] && term == 0;
  packet[packet_count].is_complete = !is_lowering_queued(term, POOLS - 1 - record_pool);
  if
  :: packet[packet_count].is_complete && grantor[term].echo_timer > 0 ->
       packet[packet_count].lease = grantor[term].echo_timer;
       if :: grantor[term].lease_timer < grantor[term].echo_timer -> grantor[term].lease_timer = grantor[term].echo_timer :: else fi
  :: else
  fi;
  grantor[term].base = grantor[term].sequence;
  packet_count++
}

inline lower_floor(term, lowered_pool) {
  grantor[term].floor[lowered_pool] = 0; grantor[term].is_queued[lowered_pool] = true;
  grantor[term].required_ack[lowered_pool] = grantor[term].sequence + 1;
  grantor[term].stable_timer[lowered_pool] = grantor[term].lease_timer
}

/* The second leader publishes nothing. Its floor stands for the inherited one. */
active [LEADERS * POOLS] proctype run_grantor() {
  byte leader = _pid / POOLS, own_pool = _pid % POOLS;
  do
  :: d_step { packet_count < PACKETS && leader <= latest_grantor_term; send_record(leader, own_pool) }
  :: d_step { leader == 0 && latest_grantor_term == 0 && grantor[leader].floor[own_pool]; lower_floor(leader, own_pool) }
  :: d_step {
       leader > 0 && leader == latest_grantor_term && grantor[leader].floor[own_pool] && (grantor_takeover == 0 || is(bug_takeover_before_tenure));
       grantor[leader].lease_timer = grantor_takeover + LEASE; lower_floor(leader, own_pool)
     }
  :: d_step {
       leader == latest_grantor_term && !is_returned[own_pool] && !grantor[leader].floor[own_pool] &&
         (is_acknowledged(leader, own_pool) || grantor[leader].stable_timer[own_pool] == 0);
       is_returned[own_pool] = true;
       assert(!is(reach_return_after_rewind) || !has_rewound || grantor[leader].stable_timer[own_pool] == 0);
       assert(!is(reach_return_by_ack_after_failovers) || leader + latest_holder_term < 2 || grantor[leader].stable_timer[own_pool] == 0)
     }
  :: d_step { /* a reply arrives */
       own_pool == 0 && leader <= latest_grantor_term && reply_term != NONE && reply_term >= grantor[leader].holder_term;
       if
       :: reply_term > grantor[leader].holder_term -> grantor[leader].holder_term = reply_term; grantor[leader].echo_timer = 0; start_session(leader)
       :: else
       fi;
       if :: leader == 0 && precedes_grantor_end(leader) -> grantor[leader].echo_timer = reply_timer :: else fi;
       if
       :: (reply_grantor_term == leader || is(bug_ack_for_other_term_counts)) && reply_ack > grantor[leader].acknowledged ->
            grantor[leader].acknowledged = reply_ack
       :: else
       fi;
       if
       :: reply_delivered > grantor[leader].delivered && (reply_delivered > grantor[leader].session_start || is(bug_rewind_into_earlier_session)) ->
            grantor[leader].delivered = reply_delivered
       :: else
       fi
     }
  :: d_step { /* a rewind */
       POOLS > 1 && own_pool == 0;
       grantor[leader].base = grantor[leader].delivered; has_rewound = is(reach_return_after_rewind) && grantor[leader].delivered > 0;
       for (pool_index : 0 .. POOLS - 1) {
         if
         :: grantor[leader].record_sequence[pool_index] > grantor[leader].delivered && !is(bug_rewind_omits_records) ->
              grantor[leader].is_queued[pool_index] = true
         :: else
         fi
       };
       skip
     }
  od
}

inline clear_views(leader) {
  holder[leader].view[0] = 0; holder[leader].view[POOLS - 1] = 0
}

inline forget_stream(leader) {
  clear_views(leader);
  holder[leader].accepted = 0; holder[leader].delivered = 0; holder[leader].acknowledged = 0; holder[leader].lease = 0
}

inline receive_packet(slot) {
  d_step {
    slot < packet_count && leader <= latest_holder_term && (packet[slot].grantor_term >= holder[leader].grantor_term || is(bug_earlier_term_accepted));
    if :: packet[slot].grantor_term != holder[leader].grantor_term -> holder[leader].grantor_term = packet[slot].grantor_term; forget_stream(leader) :: else fi;
    if
    :: packet[slot].sequence > holder[leader].accepted && (packet[slot].base <= holder[leader].accepted || is(bug_gap_ignored)) ->
         if :: packet[slot].base == 0 -> clear_views(leader) :: else fi;
         holder[leader].accepted = packet[slot].sequence;
         holder[leader].view[packet[slot].pool] = packet[slot].floor;
         holder[leader].lease = (packet[slot].holder_term == leader || is(bug_lease_for_other_term_used) -> packet[slot].lease : 0);
         if :: packet[slot].is_complete && POOLS > 1 -> holder[leader].delivered = packet[slot].sequence :: else fi;
         if :: packet[slot].is_complete && precedes_holder_end(leader) -> holder[leader].acknowledged = packet[slot].sequence :: else fi
    :: else
    fi
  }
}

active [LEADERS] proctype run_holder() {
  byte leader = _pid - LEADERS * POOLS;
  do
  :: receive_packet(0)
  :: receive_packet(1)
#if PACKETS > 2
  :: receive_packet(2)
#endif
#if PACKETS > 3
  :: receive_packet(3)
#endif
  :: d_step {
       leader <= latest_holder_term;
       reply_term = leader; reply_grantor_term = holder[leader].grantor_term; reply_timer = (has_holder_started(leader) -> LEASE : 0);
       reply_delivered = holder[leader].delivered; reply_ack = holder[leader].acknowledged
     }
  :: d_step { is(bug_idle_holder_forgets_sequence); forget_stream(leader) }
  :: d_step {
       leader == latest_holder_term && holder[leader].lease > 0;
       assert(!(holder[leader].view[0] && is_returned[0]) && !(holder[leader].view[POOLS - 1] && is_returned[POOLS - 1]))
     }
  od
}

active proctype run_environment() {
  do
  :: d_step { /* a tick */
       decrement(grantor_takeover); decrement(holder_takeover); decrement(reply_timer);
       for (leader_index : 0 .. LEADERS - 1) {
         decrement(grantor[leader_index].echo_timer); decrement(grantor[leader_index].lease_timer); decrement(holder[leader_index].lease);
         for (pool_index : 0 .. POOLS - 1) { decrement(grantor[leader_index].stable_timer[pool_index]) }
       };
       for (leader_index : 0 .. PACKETS - 1) { decrement(packet[leader_index].lease) };
       skip
     }
  :: d_step { POOLS > 1; start_session(0) }
  :: d_step { latest_holder_term < LEADERS - 1; latest_holder_term++; holder_takeover = CONFIRMATION }
  :: d_step { latest_grantor_term < LEADERS - 1; latest_grantor_term++; grantor_takeover = CONFIRMATION }
  od
}
