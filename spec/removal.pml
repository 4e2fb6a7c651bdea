/*
 * When a replica deletes its data (recovery.md). One founding node is removed from its shard and
 * added again. A second group, of another incarnation, does the same. Raft is left out: a group
 * has committed versions and at most one pending one, which may never commit. Messages about each
 * stay deliverable forever.
 *
 * Property: a member of the newest committed membership never deletes its data.
 */
mtype = {
  correct,
  bug_higher_member_id_deletes,
  bug_incarnation_ignored,
  bug_pending_removal_deletes,
  bug_older_membership_deletes,
  bug_member_id_reused,
  reach_rejoin_after_removal
};
#include "variant.h"

#define MAX_VERSION 5
#define CURRENT 0
#define FOREIGN 1

byte committed_versions[2], proposed_versions[2];
byte member_id;       /* of the replica on this node */
bool has_data = true; /* of the CURRENT group */
byte group, version;  /* of a message; 0 between steps */

/* The node is a member of even versions, and its id is the version that added it. */
#define is_member(version) ((version) % 2 == 0)
#define get_member_id(version) (is(bug_member_id_reused) -> 0 : (version))
#define has_member(version) (is_member(version) && get_member_id(version) == member_id)
#define has_removed(version) \
  (!has_member(version) && ((version) >= member_id || is(bug_older_membership_deletes)))

inline delete_data() {
  assert(!has_data || !has_member(committed_versions[CURRENT]));
  has_data = false
}

inline receive_membership() {
  if
  :: (group == CURRENT || is(bug_incarnation_ignored)) &&
     (version <= committed_versions[group] || is(bug_pending_removal_deletes)) &&
     has_removed(version) -> delete_data()
  :: else
  fi
}

/* A leader sends appends to the members of a membership that it has applied. */
inline receive_append() {
  if
  :: get_member_id(version) > member_id && (!has_data || is(bug_higher_member_id_deletes)) ->
     delete_data();
     member_id = get_member_id(version)
  :: get_member_id(version) == member_id && group == CURRENT ->
     has_data = true;
     assert(!is(reach_rejoin_after_removal) || member_id == 0)
  :: else
  fi
}

active [2] proctype run_group() {
  do
  :: d_step { committed_versions[_pid] < MAX_VERSION; proposed_versions[_pid] = committed_versions[_pid] + 1 }
  :: committed_versions[_pid] = proposed_versions[_pid]
  :: atomic {
       group = _pid;
       select(version : 0 .. proposed_versions[_pid]);
       if
       :: true -> receive_membership()
       :: is_member(version) && version <= committed_versions[group] -> receive_append()
       fi;
       group = 0; version = 0
     }
  od
}
