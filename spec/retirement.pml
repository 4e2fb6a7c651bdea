/*
 * Rule 19 of recovery.md. A leader retires and readmits three witnesses, which stop, return and lose their disks at any time.
 * The voters' disks are saved at any time. They finally reboot, on that snapshot or intact. The voters are one log, a witness's
 * record is an index of it, and a poll is one step. A cut is a stop of the witnesses behind it.
 *
 * Properties: restored voters resume only if each witness that was sent a later state is unresponsive, and had been retired and
 * not heard from again at the snapshot. They do not resume if witnesses respond and none has a record. Intact voters resume if
 * each witness responds with a record, or has been down since before its retirement. Remote witnesses are retired only while another
 * responds, so restored voters never resume if all of them were sent a later state. correct_for_local_witnesses omits that
 * condition, and also models the witnesses of a cluster's only added site. No witness is rolled back here: rollback.pml has that.
 */
mtype = {
  correct,
  correct_for_local_witnesses,
  bug_last_witness_retired,
  bug_poll_timeout_retires,
  bug_witness_not_retired,
  bug_retirement_not_synced,
  bug_new_leader_drops_retirements,
  bug_retired_witness_in_quorum,
  bug_witness_not_readmitted,
  bug_readmission_is_no_commit,
  bug_pending_readmission_ignored,
  bug_retired_witness_gets_no_reports,
  bug_retired_witness_not_polled,
  bug_responding_retired_witness_skipped,
  reach_loss_beside_retired_witness
};
#include "variant.h"

#define ALL 7 /* sets are bit masks */
#define MAX_INDEX 5
#define count_nodes(nodes) (((nodes) & 1) + ((nodes) >> 1 & 1) + ((nodes) >> 2 & 1))

/* The voters' disks. latest is the retired set of the log's last membership, and committed that of the last one known to be committed. */
byte index = 1, committed, latest;
byte snapshot_index, snapshot_committed, snapshot_latest;
/* ahead holds the witnesses whose record is later than the snapshot. */
byte running = ALL, has_record = ALL, ahead;
/* These only state the properties. */
byte silent, long_dead, excused, snapshot_excused, informed;
bool has_changed_since_snapshot;
hidden byte skipped, responders, counted;
hidden byte may_resume;

inline propose(retired, is_commit) {
  latest = retired;
  index = index + (is_commit);
  has_changed_since_snapshot = snapshot_index > 0
}

inline end_poll(disk_committed, disk_latest, later_records) {
  skipped = (is(bug_poll_timeout_retires) -> ALL : (is(bug_retirement_not_synced) -> 0 :
    disk_committed & (is(bug_pending_readmission_ignored) -> ALL : disk_latest)));
  responders = running & ~(is(bug_retired_witness_not_polled) -> skipped : 0);
  counted = (is(bug_retired_witness_in_quorum) -> ALL :
    ALL & ~(skipped & ~(responders & (is(bug_responding_retired_witness_skipped) -> has_record : ALL))));
  may_resume = (responders | skipped) == ALL && 2 * count_nodes(responders & has_record) >= count_nodes(counted) &&
    (responders & later_records) == 0
}

#define CAN_PROPOSE (latest == committed && index < MAX_INDEX)
#define ARE_LOCAL (is(correct_for_local_witnesses) || is(bug_responding_retired_witness_skipped))
#define HAS_REFERENCE (running & ~committed || ARE_LOCAL || is(bug_last_witness_retired))

#define witness_steps(w) \
  :: d_step { running & w -> running = running & ~w } \
  :: d_step { !(running & w) -> running = running | w; silent = silent & ~w; long_dead = long_dead & ~w } \
  :: d_step { has_record & w -> has_record = has_record & ~w; ahead = ahead & ~w; informed = informed & ~w } \
  :: d_step { !(running & w) && !(committed & w) && CAN_PROPOSE && HAS_REFERENCE -> /* the timeout ends */ \
       silent = silent | w; \
       if :: is(bug_witness_not_retired) -> long_dead = long_dead | w :: else -> propose(committed | w, 1) fi } \
  :: d_step { running & committed & w && CAN_PROPOSE -> /* a pong arrives */ \
       excused = excused & ~w; \
       if :: is(bug_witness_not_readmitted) :: else -> propose(committed & ~w, !is(bug_readmission_is_no_commit)) fi } \
  :: d_step { running & w && latest == committed -> /* a report arrives */ \
       informed = informed | (has_changed_since_snapshot -> w : 0); \
       if :: is(bug_retired_witness_gets_no_reports) && committed & w \
       :: else -> has_record = has_record | w; ahead = ahead | (snapshot_index > 0 && index > snapshot_index -> w : 0) fi }

init {
  do
  witness_steps(1)
  witness_steps(2)
  witness_steps(4)
  :: d_step { latest != committed ->
       excused = excused | latest & ~committed; long_dead = long_dead | latest & silent; committed = latest }
  :: d_step { CAN_PROPOSE -> propose(committed, 1) /* a sale */ }
  :: d_step { CAN_PROPOSE && is(bug_new_leader_drops_retirements) -> propose(0, 1) }
  :: d_step { snapshot_index == 0 ->
       snapshot_index = index; snapshot_committed = committed; snapshot_latest = latest; snapshot_excused = excused }
  :: d_step { /* a power loss */
       end_poll(committed, latest, 0);
       assert(may_resume || (running & has_record | long_dead) != ALL) }
  :: d_step { snapshot_index > 0 -> /* a rollback */
       end_poll(snapshot_committed, snapshot_latest, ahead);
       assert(!may_resume || (informed & (running | ~snapshot_excused)) == 0);
       assert(!may_resume || informed != ALL || ARE_LOCAL);
       assert(!may_resume || running == 0 || (running & has_record) != 0);
       assert(!may_resume || informed == 0 || !is(reach_loss_beside_retired_witness)) }
  od
}
