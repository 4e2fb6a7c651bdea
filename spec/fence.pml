/*
 * Rule 19 of recovery.md. The owner fences an absent voter, and commits with it whenever it has no fence. It reboots on
 * any earlier disk, and may leave a former machine behind, whose disk and watermark later resume. The holder and the
 * arbiter restart. Every message stays deliverable forever. Logs are counts of the commits with the absent voter.
 * In a joint membership, the incoming voter leads the owner and the absent voter, whatever the fence.
 *
 * Properties: a run that skips the absent voter gets all of those commits from the holder. After that, the former
 * machine commits nothing with the absent voter, which has not heard of the later run.
 */
mtype = {
  correct,
  correct_joint_membership, /* JOINT */
  bug_incoming_voter_skipped, /* JOINT */
  bug_fenced_voter_admitted,
  bug_fence_not_synced,
  bug_holder_log_not_compared,
  bug_claim_not_required,
  bug_released_fence_claimed,
  bug_arbiter_forgets_release,
  bug_holder_forgets_release,
  bug_fence_offered_twice,
  bug_claimed_fence_released,
  bug_restarted_arbiter_releases,
  reach_skip_of_absent_voter,
  reach_commit_after_release
};
#include "variant.h"

#define MAX_TOKEN 3 /* a token is never drawn twice */
#define MAX_FENCES 2
#define MAX_RUN 3
#ifdef JOINT
#define MAX_COMMITS 0
#else
#define MAX_COMMITS 2
#endif
#define get_bit(token) (1 << (token))

typedef Fence { byte holder_token, arbiter_token, commit_count, run_id };
Fence fences[MAX_FENCES + 1]; /* 0 is no fence */
byte fence_count, own_fence, former_fence, run_id = 1, former_run, commit_count;
bool is_polling, has_skipped, is_former_machine;

byte holder_token = 1, held_fence, known_run = 1, successor_run, holder_commit_count;
byte arbiter_token = 1, first_released = 1, claimed_token;
/* Bit masks of the tokens in the messages that have been sent. */
byte holder_requests, holder_releases, arbiter_requests, arbiter_releases, claim_requests;
byte offered_fence;
bool has_incoming_commit, has_reported_commit;
byte incoming_known_run = 1;

#define own fences[own_fence]
#define offered fences[offered_fence]

inline begin_fence(holder_read, arbiter_read) {
  d_step {
    !is_polling && own_fence == 0 && fence_count < MAX_FENCES && holder_read <= holder_token && arbiter_read <= arbiter_token;
    fence_count++; own_fence = fence_count;
    own.holder_token = holder_read; own.arbiter_token = arbiter_read; own.commit_count = commit_count; own.run_id = run_id
  }
}

inline hold_fence(index) {
  d_step {
    index <= fence_count && fences[index].holder_token == holder_token && fences[index].run_id >= known_run;
    held_fence = index; successor_run = 0
  }
}

inline serve_token(token) {
  if
  :: d_step { /* the holder releases */
       holder_requests & get_bit(token);
       if
       :: token == holder_token -> held_fence = 0; successor_run = 0; holder_token = holder_token + !is(bug_holder_forgets_release)
       :: else
       fi;
       holder_releases = holder_releases | get_bit(token)
     }
  :: d_step { /* the arbiter releases */
       arbiter_requests & get_bit(token) && token >= first_released;
       arbiter_token = arbiter_token + (token == arbiter_token && !is(bug_arbiter_forgets_release));
       arbiter_releases = arbiter_releases | get_bit(token)
     }
  :: d_step { /* the arbiter accepts a claim */
       claim_requests & get_bit(token) && arbiter_token < MAX_TOKEN && (token == arbiter_token || is(bug_released_fence_claimed));
       claimed_token = token; arbiter_token++;
       first_released = (is(bug_claimed_fence_released) -> first_released : arbiter_token)
     }
  fi
}

active proctype run_shard() {
  do
  :: begin_fence(1, 1)
  :: begin_fence(1, 2)
  :: begin_fence(2, 1)
  :: begin_fence(2, 2)
  :: hold_fence(1)
  :: hold_fence(2)
  :: serve_token(1)
  :: serve_token(2)
  :: d_step { own_fence; holder_requests = holder_requests | get_bit(own.holder_token); arbiter_requests = arbiter_requests | get_bit(own.arbiter_token) }
  :: d_step { /* a holder's response also has the latest run, which voids the proof of a former machine */
       own_fence && (holder_releases & get_bit(own.holder_token) && run_id >= known_run || arbiter_releases & get_bit(own.arbiter_token));
       own_fence = 0
     }
  :: d_step { own_fence && is(bug_fence_not_synced); own_fence = 0 } /* a restart with proof */
  :: d_step { /* commit with the absent voter */
       !is_polling && (own_fence == 0 || is(bug_fenced_voter_admitted)) && commit_count < MAX_COMMITS;
       assert(!is_former_machine);
       assert(!is(reach_commit_after_release) || fence_count == 0 || run_id > 1);
       commit_count++
     }
#ifdef JOINT
  :: d_step { !is_polling && run_id >= incoming_known_run; assert(!is_former_machine); has_incoming_commit = true }
  :: d_step { is_polling; incoming_known_run = run_id; has_reported_commit = has_incoming_commit } /* it responds to the poll */
#define has_incoming_response (incoming_known_run == run_id || is(bug_incoming_voter_skipped))
#else
#define has_incoming_response true
#endif
  :: holder_commit_count = commit_count
  :: d_step { holder_token < MAX_TOKEN; holder_token++; held_fence = 0; successor_run = 0 } /* the holder restarts */
  :: d_step { /* the arbiter restarts */
       arbiter_token < MAX_TOKEN;
       arbiter_token++; claimed_token = 0;
       first_released = (is(bug_restarted_arbiter_releases) -> 1 : arbiter_token)
     }
  :: d_step { /* the owner reboots, or moves */
       run_id < MAX_RUN && !is_former_machine;
       former_fence = (is_polling -> former_fence : own_fence); former_run = (is_polling -> former_run : run_id);
       run_id++; own_fence = 0; offered_fence = 0; is_polling = true; has_skipped = false
     }
  :: d_step { /* the holder responds to the poll */
       is_polling;
       known_run = run_id;
       successor_run = (held_fence && successor_run == 0 -> run_id : successor_run);
       offered_fence = (successor_run == run_id || is(bug_fence_offered_twice) -> held_fence : 0);
       offered_fence = (holder_commit_count >= offered.commit_count || is(bug_holder_log_not_compared) -> offered_fence : 0);
       claim_requests = claim_requests | (offered_fence -> get_bit(offered.arbiter_token) : 0)
     }
  :: d_step { is_polling && known_run == run_id; is_polling = false; offered_fence = 0 } /* the absent voter responds too */
  :: d_step { /* skip it */
       is_polling && offered_fence && has_incoming_response && (claimed_token == offered.arbiter_token || is(bug_claim_not_required));
       assert(offered.commit_count == commit_count && holder_commit_count == commit_count && has_reported_commit == has_incoming_commit);
       assert(!is(reach_skip_of_absent_voter));
       is_polling = false; offered_fence = 0; has_skipped = true
     }
  :: d_step { has_skipped; has_skipped = false; is_former_machine = true; run_id = former_run; own_fence = former_fence }
  od
}
