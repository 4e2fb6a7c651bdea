package shard

import (
	"errors"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/timing"
)

// timeoutSet holds the durations of replication that depend on each other. validate states how.
type timeoutSet struct {
	// tick is the period of heartbeats and of every periodic check, and idleTick that of an idle shard.
	tick, idleTick time.Duration
	// tickDelay is the lateness of a tick beyond which the process counts as stalled.
	tickDelay time.Duration

	// overdue is how late a leader's next message must be before the first-ranked follower campaigns.
	overdue time.Duration
	// slowLeader is the most that replaces overdue for a leader that has recently stalled.
	slowLeader time.Duration
	// wake is the last part of overdue, in which an idle leader can respond to the follower that suspects it.
	wake time.Duration
	// disconnect replaces overdue for a closed connection. It lets the other follower notice that too.
	disconnect time.Duration
	// rank separates the campaigns of successive followers, each of which adds up to jitter.
	rank, jitter time.Duration
	// leaderless is the time without a leader after which a replica is not ready.
	leaderless time.Duration

	// responsive is the time without a response after which a leader no longer counts on a follower.
	responsive time.Duration
	// quorumCheck is the period in which a leader must hear from a quorum, or step down.
	quorumCheck time.Duration
	// stall is the time without a completed write or commit after which a node counts as failed.
	stall time.Duration
	// transfer is the time after which a leader abandons a leadership transfer. Slow commits extend it up to fourfold.
	transfer time.Duration
	// shutdown bounds the wait for leadership transfers before a stop.
	shutdown time.Duration
	// ping is the period at which a leader that lacks a member looks for running nodes, and the lifetime of their responses.
	ping time.Duration

	// witness is the time for which a poll waits for the witnesses that it does not require.
	witness time.Duration
	// pollResponse is the age of a voter's last response at which a vouch no longer counts on it.
	pollResponse time.Duration
	// report bounds what a restored shard can lose without a witness knowing.
	report time.Duration
	// reportRefresh is the period at which even a shard without writes reports, for witnesses that have lost their disks.
	reportRefresh time.Duration

	// chunk is the time after which a snapshot request is repeated, and chunkPause the longest pause before the next.
	chunk, chunkPause time.Duration
	// upload is the time after the last such request at which a leader drops its image.
	upload time.Duration
}

// timeouts is never modified. journal/election-timing.md derives the values.
var timeouts = timeoutSet{
	tick:      100 * time.Millisecond,
	idleTick:  500 * time.Millisecond,
	tickDelay: 50 * time.Millisecond,

	overdue:    250 * time.Millisecond,
	slowLeader: 700 * time.Millisecond,
	wake:       100 * time.Millisecond,
	disconnect: 2 * time.Millisecond,
	rank:       80 * time.Millisecond,
	jitter:     20 * time.Millisecond,
	leaderless: time.Second,

	responsive:  300 * time.Millisecond,
	quorumCheck: 500 * time.Millisecond,
	stall:       3 * time.Second,
	transfer:    200 * time.Millisecond,
	shutdown:    time.Second,
	ping:        time.Second,

	witness:       time.Second,
	pollResponse:  time.Second,
	report:        time.Second,
	reportRefresh: 30 * time.Second,

	chunk:      200 * time.Millisecond,
	chunkPause: 200 * time.Millisecond,
	upload:     2 * time.Second,
}

// getElectionTimeout returns the timeout for a leader that sends only heartbeats, or is unknown.
func (t *timeoutSet) getElectionTimeout() time.Duration { return t.tick + t.overdue }

func (t *timeoutSet) validate() error {
	lastCampaign := t.idleTick + t.overdue + t.rank + t.jitter
	return errors.Join(
		timing.RequireBelow(t.tick+t.tickDelay, t.overdue, "a follower's own stall would cause an election"),
		timing.RequireBelow(t.tick+t.wake, t.overdue, "a follower would suspect an idle leader whose node has busy shards"),
		timing.RequireBelow(t.jitter, t.rank, "two followers would split the vote"),
		timing.RequireBelow(t.disconnect, t.overdue, "a closed connection would delay a failover"),
		timing.RequireBelow(t.tick+t.slowLeader+t.rank+t.jitter, timing.MaxFailoverTime, "a slow leader's failover would take too long"),
		timing.RequireBelow(lastCampaign, timing.MaxFailoverTime, "an idle shard's failover would take too long"),
		timing.RequireBelow(t.getElectionTimeout()+t.rank+t.jitter, t.leaderless, "a failover would make the surviving nodes unready"),
		timing.RequireBelow(2*t.tick, t.responsive, "a follower that delays its heartbeat response would be unresponsive"),
		timing.RequireBelow(t.responsive, t.quorumCheck, "a leader with responsive followers would step down"),
		timing.RequireBelow(2*t.idleTick, t.stall, "an idle shard's followers would be unhealthy"),
		timing.RequireBelow(4*t.transfer, t.shutdown, "a stop would interrupt a leadership transfer"),
		timing.RequireBelow(t.idleTick, t.ping, "an idle leader would miss the responses to its pings"),
		timing.RequireBelow(t.witness+t.getElectionTimeout(), timing.MaxProgressTime, "a restarted quorum would resume too late"),
		timing.RequireBelow(2*(t.tick+2*t.rank+t.jitter), t.pollResponse, "one lost poll would make a vouch fail"),
		timing.RequireBelow(t.idleTick, t.report, "an idle shard's reports would be late"),
		timing.RequireBelow(t.report, t.reportRefresh, "a shard without writes would report as often as a busy one"),
		timing.RequireBelow(2*(t.chunk+t.chunkPause), t.upload, "one lost request would restart a snapshot"),
	)
}
