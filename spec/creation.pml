/*
 * Rule 15 of recovery.md: the creation of a shard with three voters, and its first commit. A round is one step, and there
 * are no witnesses, which only adds behaviors. A voter that has ended its poll votes only for a log that reaches its target.
 *
 * Properties: with up to two lost disks, no poll ends and no leader is elected without the commit; once a term has begun,
 * one lost disk leaves the two logs that a poll needs; and a voter with a term waits for no other.
 * With unmounts, all three disks become empty at once, and only the leader has saved a creation record: still no poll ends.
 */
mtype = {
  correct,
  correct_with_unmounts,
  bug_only_own_record_refuses,
  bug_creation_not_synced,
  bug_first_election_by_majority,
  bug_empty_disk_has_joined,
  bug_wait_ends_with_first_entry,
  reach_commit_beside_voter_without_entries
};
#include "variant.h"

#define VOTER_COUNT 3

typedef Voter { bool has_joined, has_term, has_entry, is_active, needs_entry, has_record; byte joined_voters };

Voter voters[VOTER_COUNT];
byte wipe_count, leader = VOTER_COUNT;
bool is_unmounted, has_commit, is_bootstrap_running = true;

#define count_voters(is_counted) (is_counted(0) + is_counted(1) + is_counted(2))
#define has_entry(id) (voters[id].has_entry)
#define has_term(id) (voters[id].has_term)
#define has_log(id) (has_entry(id) || voters[id].has_joined && !is(bug_creation_not_synced) || is(bug_empty_disk_has_joined))
#define is_awaiting(id) \
  (!(is(bug_wait_ends_with_first_entry) -> has_entry(id) : has_term(id)) && (voters[id].joined_voters | 1 << id) != 7 && \
   !is(bug_first_election_by_majority))
#define is_caught_up(id) (voters[id].is_active && (has_entry(id) || !voters[id].needs_entry))
#define self voters[_pid]
#define has_unmounts (is(correct_with_unmounts) || is(bug_only_own_record_refuses))
#define has_record(id) (voters[id].has_record)
#define is_refused (is_unmounted -> (is(bug_only_own_record_refuses) -> self.has_record : count_voters(has_record) > 0) : has_commit)

inline empty_disk(id) {
  voters[id].has_joined = false; voters[id].has_term = false; voters[id].has_entry = false
}

inline stop_process(id) {
  voters[id].is_active = false; voters[id].needs_entry = false; voters[id].joined_voters = 0; leader = (leader == id -> VOTER_COUNT : leader)
}

active [VOTER_COUNT] proctype run_voter() {
  do
  :: d_step { /* It ends a poll: by rule 1, or on an operator's request. */
       !self.is_active && (count_voters(has_log) >= 2 || is_bootstrap_running && !is_refused);
       assert(!has_commit || count_voters(has_entry) > 0);
       self.is_active = true; self.needs_entry = count_voters(has_entry) > 0;
       self.has_joined = self.has_joined || !self.needs_entry; self.has_term = count_voters(has_term) > 0
     }
  :: atomic { /* Another voter takes part in a step. */
       self.is_active;
       byte other;
       if
       :: other = (_pid + 1) % VOTER_COUNT
       :: other = (_pid + 2) % VOTER_COUNT
       fi;
       if
       :: voters[other].has_joined || has_entry(other) -> self.joined_voters = self.joined_voters | 1 << other
       :: is_caught_up(_pid) && !is_awaiting(_pid) && voters[other].is_active &&
            (self.has_entry || !has_entry(other) && !voters[other].needs_entry) ->
          assert(self.has_entry || !has_commit);
          self.has_term = true; voters[other].has_term = true; leader = _pid
       :: leader == _pid && voters[other].is_active ->
          self.has_entry = true; voters[other].has_entry = true; voters[other].has_term = true; has_commit = true;
          self.has_record = has_unmounts
       :: skip
       fi;
       other = 0
     }
  :: atomic { /* It restarts, on its own disk or an empty one. */
       stop_process(_pid);
       if
       :: wipe_count < 2 -> wipe_count++; empty_disk(_pid)
       :: skip
       fi
     }
  :: d_step { /* Every machine reboots without its volume, and the bootstrap is repeated. */
       has_unmounts && has_commit;
       stop_process(0); stop_process(1); stop_process(2); empty_disk(0); empty_disk(1); empty_disk(2);
       is_unmounted = true; is_bootstrap_running = true
     }
  :: is_bootstrap_running = false
  :: d_step {
       assert(wipe_count > 1 || count_voters(has_term) == 0 || count_voters(has_log) >= 2);
       assert(!self.has_term || !is_awaiting(_pid));
       assert(!is(reach_commit_beside_voter_without_entries) || !has_commit || wipe_count != 1 || count_voters(has_entry) != 1)
     }
  od
}
