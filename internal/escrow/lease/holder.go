package lease

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/broker"
)

// input is the holding side of one lease.
type input struct {
	source topology.ShardID
	// createdAt excludes answers to an earlier input from the same source, whose versions are forgotten.
	createdAt   time.Duration
	requestedAt time.Duration
	wantsPause  bool // as last sent
	// renewAt is the tick that follows the first use since requestedAt, and at most requestedAt until that
	// use. All pools have the same ticks, so their renewals share one packet per peer.
	renewAt time.Duration

	term    uint64
	version uint64
	floor   protocol.Floor
	// startsAt is the time of the request that floor responds to. Read expiresAt through Leader.getExpiry.
	startsAt, expiresAt time.Duration

	seenBarrier  uint64
	ackedVersion uint64
	pendingAcks  []pendingAck
}

// pendingAck is an acknowledgement that waits for the holders of the next level.
type pendingAck struct {
	version uint64
	barrier barrier
}

func (pool *Pool) findInput(level protocol.LeaseLevel, source topology.ShardID) *input {
	if index := slices.IndexFunc(pool.inputs[level], func(input input) bool { return input.source == source }); index >= 0 {
		return &pool.inputs[level][index]
	}
	return nil
}

// HandlePromise accepts a newer promise from the source of an input.
func (pool *Pool) HandlePromise(now time.Duration, from topology.ShardID, term uint64, promise *protocol.Promise) {
	if promise.Level == protocol.LeaseLevelPool && promise.HolderTerm < pool.leader.term && promise.Barrier != 0 {
		// An Ack of no version tells the broker that the holder that it is waiting for has been deposed.
		pool.sendAck(promise.Level, &input{source: from, term: term}, 0)
	}
	if promise.Level >= protocol.LeaseLevelCount || promise.HolderTerm != pool.leader.term && !failpoint.IsEnabled("lease_for_other_term_accepted") {
		return
	}
	input := pool.findInput(promise.Level, from)
	if input == nil {
		return
	}
	if promise.RequestedAt < input.createdAt && !failpoint.IsEnabled("recreated_input_accepts_old_lease") {
		return
	}
	if term < input.term || (term == input.term && promise.Version <= input.version && !failpoint.IsEnabled("older_version_accepted")) {
		return
	}
	if term > input.term {
		input.term, input.seenBarrier, input.ackedVersion, input.pendingAcks = term, 0, 0, nil
	}
	if promise.Level == protocol.LeaseLevelPool && (promise.Floor != input.floor || pool.leader.getExpiry(input) <= now) {
		pool.boundChangedAt = now
	}
	input.version, input.floor, input.startsAt = promise.Version, promise.Floor, promise.RequestedAt
	input.expiresAt = promise.RequestedAt + promise.Duration - promise.Duration/clockRateTolerance
	if failpoint.IsEnabled("lease_timed_from_receipt") {
		input.expiresAt += now - promise.RequestedAt
	}
	if failpoint.IsEnabled("no_drift_margin") {
		input.expiresAt = promise.RequestedAt + promise.Duration
	}
	pool.isDirty = true

	switch {
	case promise.Barrier == 0:
	case promise.Level == protocol.LeaseLevelPool:
		pool.sendAck(promise.Level, input, promise.Version)
	case promise.Barrier > input.seenBarrier:
		input.seenBarrier = promise.Barrier
		input.pendingAcks = append(input.pendingAcks, pendingAck{promise.Version, pool.startBarrier(now, promise.Level+1)})
	case promise.Barrier <= input.ackedVersion:
		failpoint.Count("lease_ack_repeated")
		pool.sendAck(promise.Level, input, input.ackedVersion) // The first one was lost.
	}
}

func (pool *Pool) sendSettledAcks(now time.Duration, level protocol.LeaseLevel) {
	for index := range pool.inputs[level] {
		input := &pool.inputs[level][index]
		for len(input.pendingAcks) > 0 &&
			(pool.grantors[level+1].isSettled(now, input.pendingAcks[0].barrier) || failpoint.IsEnabled("broker_acks_before_its_holders")) {
			if failpoint.IsEnabled("broker_acks_latest_version") {
				input.pendingAcks[0].version = input.version
			}
			pool.sendAck(level, input, input.pendingAcks[0].version)
			input.pendingAcks = input.pendingAcks[1:]
		}
	}
}

func (pool *Pool) sendAck(level protocol.LeaseLevel, input *input, version uint64) {
	input.ackedVersion = version
	envelope := pool.leader.tree.Peers.GetEnvelope(input.source)
	envelope.LeaseAcks = append(envelope.LeaseAcks,
		protocol.LeaseAck{Pool: pool.name, Level: level, GrantorTerm: input.term, Version: version})
}

// listSources returns the shards whose leases make up one level. No shard's count appears twice in
// their sum, because the site level has exactly one source per site.
func (pool *Pool) listSources(level protocol.LeaseLevel) []topology.ShardID {
	tree := pool.leader.tree
	switch level {
	case protocol.LeaseLevelShard:
		return append([]topology.ShardID{tree.Shard}, tree.ListMembers(pool.name, pool.account)...)
	case protocol.LeaseLevelSite:
		sources := make([]topology.ShardID, len(tree.Cluster.Sites))
		for siteIndex := range sources {
			sources[siteIndex] = tree.SelectBroker(pool.name, siteIndex)
		}
		return sources
	default:
		return []topology.ShardID{tree.SelectBroker(pool.name, tree.GetSiteIndex())}
	}
}

// renewInputs subscribes to each source of a level if the level was used since the last request.
// An unused lease thus lapses by itself. It returns the next deadline.
func (pool *Pool) renewInputs(now time.Duration, level protocol.LeaseLevel, wantsPause bool) time.Duration {
	usedAt := pool.usedAt[level]
	if now >= usedAt+Duration+broker.RetryInterval+broker.TimerResolution {
		pool.inputs[level] = nil
		return deadline.Never
	}
	for index, source := range pool.listSources(level) {
		added := input{source: source, createdAt: now, requestedAt: -time.Hour}
		if index == len(pool.inputs[level]) {
			pool.inputs[level] = append(pool.inputs[level], added)
		} else if pool.inputs[level][index].source != source {
			failpoint.Count("lease_source_changed")
			if failpoint.IsEnabled("site_counted_twice") {
				pool.inputs[level] = append(pool.inputs[level], pool.inputs[level][index])
			}
			pool.inputs[level][index] = added
		}
	}
	earliest := usedAt + Duration + broker.RetryInterval + broker.TimerResolution
	for index := range pool.inputs[level] {
		input := &pool.inputs[level][index]
		if usedAt > input.requestedAt && input.renewAt <= input.requestedAt {
			input.renewAt = deadline.AlignUp(usedAt, broker.RetryInterval)
		}
		expiresAt := pool.leader.getExpiry(input)
		if input.getRenewalTime(now, usedAt, expiresAt, wantsPause) <= now {
			input.requestedAt, input.renewAt, input.wantsPause = now, now, wantsPause
			envelope := pool.leader.tree.Peers.GetEnvelope(input.source)
			envelope.Subscriptions = append(envelope.Subscriptions, protocol.Subscription{
				Pool: pool.name, Level: level, RequestedAt: now, Quantity: pool.neededQuantity, WantsPause: wantsPause,
				ShortageRate: pool.getShortageRate(now, level),
			})
		}
		earliest = min(earliest, input.getRenewalTime(now, usedAt, expiresAt, wantsPause))
		if expiresAt > now {
			earliest = min(earliest, expiresAt)
		}
	}
	return earliest
}

func (input *input) getRenewalTime(now, usedAt, expiresAt time.Duration, wantsPause bool) time.Duration {
	switch {
	case wantsPause != input.wantsPause:
		return now
	case usedAt <= input.requestedAt:
		return deadline.Never
	case wantsPause || expiresAt <= now || !input.floor.IsComplete:
		return broker.GetRetryTime(input.requestedAt, broker.UrgentRetryInterval)
	case expiresAt-input.renewAt < minRemainingLease:
		return min(input.renewAt, broker.GetRetryTime(input.requestedAt, broker.RetryInterval))
	default:
		return input.renewAt
	}
}

// sumInputs adds up the unexpired leases of a level, and returns when the sum stops being valid.
func (pool *Pool) sumInputs(now time.Duration, level protocol.LeaseLevel) (sum protocol.Floor, expiresAt time.Duration) {
	tree := pool.leader.tree
	sum.IsComplete, expiresAt = len(pool.inputs[level]) > 0, deadline.Never
	for index := range pool.inputs[level] {
		input := &pool.inputs[level][index]
		inputExpiry := pool.leader.getExpiry(input)
		if inputExpiry <= now {
			if tree.Peers.IsReachable(input.source) {
				sum.IsComplete = false
			} else {
				sum.HasUnreachable = true
			}
			continue
		}
		sum.Count += input.floor.Count
		sum.FreeUnits += input.floor.FreeUnits
		sum.HasOrigin = sum.HasOrigin || input.floor.HasOrigin
		sum.IsComplete = sum.IsComplete && input.floor.IsComplete
		sum.HasUnreachable = sum.HasUnreachable || input.floor.HasUnreachable
		// A floor of 0 without the origin is true for ever.
		if input.floor.Count != 0 || input.floor.HasOrigin {
			expiresAt = min(expiresAt, inputExpiry)
		}
	}
	return sum, expiresAt
}
