/*
 * The change of the cluster map (growth.md). Shards 0 and 1 are initial, and shard 0 is the origin.
 * Versions 1 and 2 add shards 2 and 3, each of which may be created twice. In every step the acting
 * node has any configuration that lists its shard, which covers reloads and failovers in any order.
 * A broadcast is a deletion or a closing, and any shard may send it.
 *
 * Properties: one incarnation of a shard serves; an id has one home; sold_out is true; no shard
 * decides a request after a broadcast has finished; a complete read includes every shard that
 * served when it began.
 */
mtype = {
  correct,
  bug_id_hashed_over_added_shards,
  bug_origin_hashed_over_added_shards,
  bug_one_registrar_suffices,
  bug_added_shards_are_no_registrars,
  bug_second_incarnation_recorded,
  bug_registrar_responds_before_commit,
  bug_broadcast_keeps_first_map,
  bug_broadcast_ends_with_old_file,
  bug_deleted_pool_is_leased,
  bug_reader_trusts_its_file,
  reach_sale_at_last_shard,
  reach_broadcast_ends_after_growth,
  reach_complete_read_after_growth
};
#include "variant.h"

#define SHARD_COUNT 4
#define INITIAL_COUNT 2
#define MAX_VERSION 2
#define NONE 255
#define HASH 2

#define get_version(shard) ((shard) < INITIAL_COUNT -> 0 : (shard) - 1)
#define count_shards(version) (INITIAL_COUNT + (version))
#define get_max(left, right) ((left) > (right) -> (left) : (right))
#define get_min(left, right) ((left) < (right) -> (left) : (right))
#define is_serving(shard) ((shard) < INITIAL_COUNT || serving_incarnations[shard] != 0)
#define recorded(registrar, shard) records[(registrar) * SHARD_COUNT + (shard)]

byte committed_versions[SHARD_COUNT];
byte records[SHARD_COUNT * SHARD_COUNT]; /* the incarnation that a registrar has recorded and confirms */
byte serving_incarnations[SHARD_COUNT];
byte serving_version;

byte holder = NONE; /* of the pool's one unit, while that is free */
bool is_minted;
short counts[SHARD_COUNT];
byte id_home = NONE;

byte sender = NONE, first_version;
bool has_notice[SHARD_COUNT], is_broadcast_finished;

byte version_at_read_start = NONE;

/* The parameters of a step; 0 between steps. */
byte shard, peer, file_version, incarnation, index, version;
short sum;

inline record_incarnation() {
  if
  :: peer > shard && peer >= INITIAL_COUNT && file_version >= get_version(peer) &&
     (recorded(shard, peer) == 0 || is(bug_second_incarnation_recorded)) ->
     recorded(shard, peer) = incarnation;
     if
     :: committed_versions[shard] = get_max(committed_versions[shard], get_version(peer))
     :: is(bug_registrar_responds_before_commit)
     fi
  :: else
  fi
}

inline start_serving() {
  sum = 0;
  for (index : 0 .. SHARD_COUNT - 1) {
    sum = sum + (recorded(index, peer) == incarnation)
  }
  if
  :: peer >= INITIAL_COUNT && sum >= (is(bug_one_registrar_suffices) -> 1 :
       (is(bug_added_shards_are_no_registrars) -> INITIAL_COUNT : peer)) ->
     assert(serving_incarnations[peer] == 0 || serving_incarnations[peer] == incarnation);
     serving_incarnations[peer] = incarnation;
     committed_versions[peer] = get_max(committed_versions[peer], get_version(peer));
     serving_version = get_max(serving_version, get_version(peer))
  :: else
  fi
}

inline mint_unit() {
  if
  :: !is_minted && shard == HASH % count_shards((is(bug_origin_hashed_over_added_shards) -> file_version : 0)) ->
     is_minted = true; holder = shard; counts[shard]--
  :: else
  fi
}

inline decide_hashed_id() {
  if
  :: shard == HASH % count_shards((is(bug_id_hashed_over_added_shards) -> file_version : 0)) ->
     assert(id_home == NONE || id_home == shard);
     id_home = shard
  :: else
  fi
}

inline transfer_unit() {
  if
  :: holder == shard && !has_notice[shard] && is_serving(peer) -> holder = peer
  :: else
  fi
}

/* The bound has the floors of the shards in the node's file. Every other shard counts as 0. */
inline decide_request() {
  sum = 0;
  for (index : 0 .. count_shards(file_version) - 1) {
    sum = sum + counts[index]
  }
  if
  :: !has_notice[shard] && holder == shard ->
     assert(!is_broadcast_finished);
     assert(!is(reach_sale_at_last_shard) || shard < SHARD_COUNT - 1);
     holder = NONE; counts[shard]++
  :: !has_notice[shard] && sum >= 0 && (!has_notice[0] || is(bug_deleted_pool_is_leased)) ->
     assert(holder == NONE && !is_broadcast_finished)
  :: else
  fi
}

inline advance_broadcast() {
  if
  :: sender == NONE -> sender = shard; first_version = committed_versions[shard]
  :: else
  fi;
  has_notice[shard] = true;
  version = (is(bug_broadcast_keeps_first_map) -> first_version : committed_versions[shard]);
  sum = 0;
  for (index : 0 .. count_shards(get_min(version, file_version)) - 1) {
    sum = sum + !has_notice[index]
  }
  if
  :: shard == sender && sum == 0 && (file_version >= version || is(bug_broadcast_ends_with_old_file)) ->
     assert(!is(reach_broadcast_ends_after_growth) || first_version > 0 || version < MAX_VERSION || is_broadcast_finished);
     is_broadcast_finished = true
  :: else
  fi
}

/* One report must suffice, because a read of one site gets no other site's. */
inline finish_read() {
  if
  :: version_at_read_start != NONE && (committed_versions[shard] <= file_version || is(bug_reader_trusts_its_file)) ->
     version = (is(bug_reader_trusts_its_file) -> file_version : committed_versions[shard]);
     assert(version >= version_at_read_start);
     assert(!is(reach_complete_read_after_growth) || version_at_read_start < MAX_VERSION)
  :: else
  fi;
  version_at_read_start = NONE
}

active proctype run_cluster() {
  do
  :: atomic {
       select(shard : 0 .. SHARD_COUNT - 1);
       version = get_version(shard);
       select(file_version : version .. MAX_VERSION);
       if
       :: is_serving(shard) ->
          if
          :: select(peer : 0 .. SHARD_COUNT - 1);
             select(incarnation : 1 .. 2);
             if
             :: true -> record_incarnation()
             :: true -> start_serving()
             :: true -> transfer_unit()
             fi
          :: true -> mint_unit()
          :: true -> decide_hashed_id()
          :: true -> decide_request()
          :: true -> advance_broadcast()
          :: true -> version_at_read_start = serving_version
          :: true -> finish_read()
          fi
       :: else
       fi;
       shard = 0; peer = 0; file_version = 0; incarnation = 0; index = 0; version = 0; sum = 0
     }
  od
}
