/*
 * The order of one stream (streams.md): sequence numbers, pages, resends, terms and deposed leaders.
 *
 * Property: a floor under a lease, at a leader of the holder that may still send, is true.
 *
 * The grantor's first leader has a floor of 1 in each pool. A packet has room for one record. Every
 * packet stays deliverable forever, and so does the holder's latest reply. Timers count down.
 */
mtype = {
  correct_pages,                      /* PAGES */
  correct_terms,                      /* TERMS */
  correct_more_pages,                 /* LARGE_PAGES */
  correct_more_terms,                 /* LARGE_TERMS */
  bug_gap_ignored,                    /* PAGES */
  bug_resend_omits_records,           /* PAGES */
  bug_resend_into_earlier_session,    /* PAGES */
  bug_resent_record_keeps_sequence,   /* PAGES */
  bug_idle_holder_forgets_sequence,   /* PAGES */
  bug_unconfirmed_leader_sends,       /* TERMS */
  bug_grantor_sends_in_takeover_wait, /* TERMS */
  bug_holder_sends_in_takeover_wait,  /* TERMS */
  bug_inherited_wait_omits_takeover,  /* TERMS */
  bug_earlier_term_accepted,          /* TERMS */
  bug_packet_for_other_term_accepted, /* TERMS */
  bug_ack_for_other_term_counts,      /* TERMS */
  reach_return_after_resend,          /* PAGES */
  reach_return_by_ack_after_failovers /* TERMS */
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
#if defined(LARGE_PAGES) || defined(LARGE_TERMS)
#define PACKETS 4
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
  byte sequence, predecessor, acknowledged, holder_term, echo_timer, heard_timer
};
typedef Holder { byte grantor_term, received, last_complete, lease; bit view[POOLS] };
typedef Packet { byte grantor_term, holder_term, sequence, predecessor, pool, lease; bit floor, is_complete };

Grantor grantor[LEADERS];
Holder holder[LEADERS];
Packet packet[PACKETS];
byte packet_count;
byte reply_term = NONE, reply_grantor_term, reply_received, reply_ack, reply_timer;

bit is_returned[POOLS];
byte latest_grantor_term, latest_holder_term, grantor_takeover, holder_takeover;
bool has_resent;
hidden byte pool_index, leader_index;

/* A deposed leader is confirmed for at most the takeover wait of its successor. */
#define may_grantor_send(term) (term == latest_grantor_term -> (grantor_takeover == 0 || is(bug_grantor_sends_in_takeover_wait)) : \
  (term < latest_grantor_term && (grantor_takeover > 0 || is(bug_unconfirmed_leader_sends))))
#define may_holder_send(term) (term == latest_holder_term -> (holder_takeover == 0 || is(bug_holder_sends_in_takeover_wait)) : \
  (term < latest_holder_term && holder_takeover > 0))
#define is_lowering_queued(term, pool) (grantor[term].is_queued[pool] && !grantor[term].floor[pool])
#define is_acknowledged(term, pool) (grantor[term].acknowledged >= grantor[term].required_ack[pool])
#define decrement(timer) timer = timer - (timer > 0)

inline start_session(term) {
  grantor[term].predecessor = 0; grantor[term].session_start = grantor[term].sequence;
  for (pool_index : 0 .. POOLS - 1) {
    grantor[term].is_queued[pool_index] = grantor[term].floor[pool_index]; grantor[term].record_sequence[pool_index] = 0
  };
  skip
}

inline send_record(term, record_pool) {
  grantor[term].sequence++;
  grantor[term].is_queued[record_pool] = false; grantor[term].record_sequence[record_pool] = grantor[term].sequence;
  if :: grantor[term].required_ack[record_pool] == NONE -> grantor[term].required_ack[record_pool] = grantor[term].sequence :: else fi;
  packet[packet_count].grantor_term = term; packet[packet_count].holder_term = grantor[term].holder_term;
  packet[packet_count].sequence = grantor[term].sequence; packet[packet_count].predecessor = grantor[term].predecessor;
  packet[packet_count].pool = record_pool; packet[packet_count].floor = grantor[term].floor[record_pool];
  packet[packet_count].is_complete = !is_lowering_queued(term, POOLS - 1 - record_pool);
  packet[packet_count].lease = (packet[packet_count].is_complete -> grantor[term].echo_timer : 0);
  grantor[term].predecessor = grantor[term].sequence;
  packet_count++
}

/* The bug is to wait for the packet that first had the record, whether or not the acknowledged one is complete. */
inline lower_floor(term, lowered_pool) {
  grantor[term].floor[lowered_pool] = 0; grantor[term].is_queued[lowered_pool] = true;
  grantor[term].required_ack[lowered_pool] = (is(bug_resent_record_keeps_sequence) -> NONE : grantor[term].sequence + 1);
  grantor[term].stable_timer[lowered_pool] = grantor[term].heard_timer
}

active [LEADERS * POOLS] proctype run_grantor() {
  byte leader = _pid / POOLS, own_pool = _pid % POOLS;
  do
  :: d_step { packet_count < PACKETS && may_grantor_send(leader); send_record(leader, own_pool) }
  :: d_step { leader == latest_grantor_term && grantor[leader].floor[own_pool]; lower_floor(leader, own_pool) }
  :: d_step {
       leader == latest_grantor_term && !is_returned[own_pool] && !grantor[leader].floor[own_pool] &&
         (is_acknowledged(leader, own_pool) || grantor[leader].stable_timer[own_pool] == 0);
       is_returned[own_pool] = true;
       assert(!is(reach_return_after_resend) || !has_resent || grantor[leader].stable_timer[own_pool] == 0);
       assert(!is(reach_return_by_ack_after_failovers) || leader + latest_holder_term < 2 || grantor[leader].stable_timer[own_pool] == 0)
     }
  :: d_step { /* a reply arrives */
       own_pool == 0 && leader <= latest_grantor_term && reply_term != NONE && reply_term >= grantor[leader].holder_term;
       if :: reply_term > grantor[leader].holder_term -> grantor[leader].holder_term = reply_term; start_session(leader) :: else fi;
       grantor[leader].echo_timer = reply_timer;
       if :: grantor[leader].heard_timer < LEASE -> grantor[leader].heard_timer = LEASE :: else fi;
       if
       :: (reply_grantor_term == leader || is(bug_ack_for_other_term_counts)) && reply_ack > grantor[leader].acknowledged ->
            grantor[leader].acknowledged = reply_ack
       :: else
       fi
     }
  :: d_step { /* a resend after a gap */
       POOLS > 1 && own_pool == 0 && reply_received < grantor[leader].predecessor &&
         reply_received > (is(bug_resend_into_earlier_session) -> 0 : grantor[leader].session_start);
       grantor[leader].predecessor = reply_received; has_resent = is(reach_return_after_resend);
       for (pool_index : 0 .. POOLS - 1) {
         if
         :: grantor[leader].record_sequence[pool_index] > reply_received && !is(bug_resend_omits_records) -> grantor[leader].is_queued[pool_index] = true
         :: else
         fi
       };
       skip
     }
  od
}

#define is_later(slot, leader) (packet[slot].grantor_term > holder[leader].grantor_term || \
  packet[slot].grantor_term == holder[leader].grantor_term && packet[slot].sequence > holder[leader].received)
#define is_first(slot, leader) (packet[slot].predecessor == 0 && \
  (is_later(slot, leader) || is(bug_earlier_term_accepted) && packet[slot].grantor_term < holder[leader].grantor_term))
#define is_next(slot, leader) (packet[slot].grantor_term == holder[leader].grantor_term && is_later(slot, leader) && \
  (packet[slot].predecessor == holder[leader].received || is(bug_gap_ignored)))

inline clear_views(leader) {
  holder[leader].view[0] = 0; holder[leader].view[POOLS - 1] = 0; holder[leader].lease = 0; holder[leader].last_complete = 0
}

inline receive_packet(slot) {
  d_step {
    slot < packet_count && leader <= latest_holder_term && (packet[slot].holder_term == leader || is(bug_packet_for_other_term_accepted)) &&
      (is_first(slot, leader) || is_next(slot, leader));
    if :: packet[slot].predecessor == 0 -> clear_views(leader) :: else fi;
    holder[leader].grantor_term = packet[slot].grantor_term; holder[leader].received = packet[slot].sequence;
    holder[leader].view[packet[slot].pool] = packet[slot].floor;
    if
    :: packet[slot].is_complete -> holder[leader].last_complete = holder[leader].received; holder[leader].lease = packet[slot].lease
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
       may_holder_send(leader);
       reply_term = leader; reply_grantor_term = holder[leader].grantor_term; reply_timer = LEASE;
       reply_received = (POOLS > 1 -> holder[leader].received : 0);
       reply_ack = (is(bug_resent_record_keeps_sequence) -> holder[leader].received : holder[leader].last_complete)
     }
  :: d_step { is(bug_idle_holder_forgets_sequence); clear_views(leader); holder[leader].received = 0 }
  :: d_step {
       (leader == latest_holder_term || may_holder_send(leader)) && holder[leader].lease > 0;
       assert(!(holder[leader].view[0] && is_returned[0]) && !(holder[leader].view[POOLS - 1] && is_returned[POOLS - 1]))
     }
  od
}

active proctype run_environment() {
  do
  :: d_step { /* a tick */
       decrement(grantor_takeover); decrement(holder_takeover); decrement(reply_timer);
       for (leader_index : 0 .. LEADERS - 1) {
         decrement(grantor[leader_index].echo_timer); decrement(grantor[leader_index].heard_timer); decrement(holder[leader_index].lease);
         for (pool_index : 0 .. POOLS - 1) { decrement(grantor[leader_index].stable_timer[pool_index]) }
       };
       for (leader_index : 0 .. PACKETS - 1) { decrement(packet[leader_index].lease) };
       skip
     }
  :: d_step { POOLS > 1; start_session(0) }
  :: d_step { latest_holder_term < LEADERS - 1; latest_holder_term++; holder_takeover = CONFIRMATION }
  :: d_step {
       latest_grantor_term < LEADERS - 1;
       latest_grantor_term++; grantor_takeover = CONFIRMATION;
       grantor[latest_grantor_term].heard_timer = LEASE + (is(bug_inherited_wait_omits_takeover) -> 0 : CONFIRMATION);
       lower_floor(latest_grantor_term, 0)
     }
  od
}
