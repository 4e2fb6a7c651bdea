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

// holder is a grantor's record of one subscriber.
type holder struct {
	shard topology.ShardID
	term  uint64
	// subscription is the newest one, and receivedAt the time at which it arrived.
	subscription protocol.Subscription
	receivedAt   time.Duration
	needsAnswer  bool
	// waitingUntil is in the future while the holder has a request that is waiting for a proof.
	waitingUntil time.Duration
	// isSuperseded is set once a later term of the same shard has subscribed.
	isSuperseded bool
	// oldestVersion is the oldest promise that the holder may rely on, or 0 if it was sent none.
	oldestVersion uint64
	sentVersion   uint64
	sentFloor     protocol.Floor
	sentAt        time.Duration
	sentExpiry    time.Duration
}

// barrier separates the promises that include a lowering from those that do not.
type barrier struct {
	version uint64
	// deadline is when every earlier promise has expired, acknowledged or not.
	deadline time.Duration
}

// grantor is the granting side of one lease level.
type grantor struct {
	holders []holder
	barrier barrier // the newest
}

func (grantor *grantor) findHolder(shard topology.ShardID, term uint64) *holder {
	for index := range grantor.holders {
		if holder := &grantor.holders[index]; holder.shard == shard && holder.term == term {
			return holder
		}
	}
	return nil
}

func (grantor *grantor) addSubscription(now time.Duration, shard topology.ShardID, term uint64, subscription *protocol.Subscription) {
	subscriber := grantor.findHolder(shard, term)
	if subscriber == nil {
		if failpoint.IsEnabled("new_holder_term_replaces_old") {
			grantor.dropEarlierTerms(shard, term)
		}
		for index := range grantor.holders {
			other := &grantor.holders[index]
			other.isSuperseded = other.isSuperseded || (other.shard == shard && other.term < term)
		}
		grantor.holders = append(grantor.holders, holder{shard: shard, term: term})
		subscriber = &grantor.holders[len(grantor.holders)-1]
	} else if subscription.RequestedAt < subscriber.subscription.RequestedAt {
		return
	}
	subscriber.subscription, subscriber.receivedAt, subscriber.needsAnswer = *subscription, now, true
}

func (grantor *grantor) dropLapsedHolders(now time.Duration) {
	grantor.holders = slices.DeleteFunc(grantor.holders, func(holder holder) bool { return holder.getLapseTime() <= now })
}

func (grantor *grantor) dropEarlierTerms(shard topology.ShardID, term uint64) {
	grantor.holders = slices.DeleteFunc(grantor.holders, func(holder holder) bool {
		return holder.shard == shard && (holder.term < term || failpoint.IsEnabled("ack_ends_lease_of_later_term") && holder.term > term)
	})
}

func (holder *holder) getLapseTime() time.Duration { return holder.receivedAt + Duration }

func (holder *holder) isBlocking(now time.Duration, barrier barrier) bool {
	return holder.oldestVersion != 0 && holder.oldestVersion < barrier.version &&
		now < barrier.deadline && now < holder.getLapseTime()
}

func (grantor *grantor) isSettled(now time.Duration, barrier barrier) bool {
	for index := range grantor.holders {
		if grantor.holders[index].isBlocking(now, barrier) {
			return false
		}
	}
	return true
}

// wantsPause reports whether a holder has asked for a pause in publications, or has failed. A barrier
// would wait for a failed holder to lapse, while the others could no longer refuse.
func (pool *Pool) wantsPause(now time.Duration, level protocol.LeaseLevel) bool {
	holders := pool.grantors[level].holders
	for index := range holders {
		current := &holders[index]
		if now-current.receivedAt < hintLifetime && current.subscription.WantsPause {
			return true
		}
		// At the pool level, a successor answers for a superseded holder.
		if (current.isSuperseded && level != protocol.LeaseLevelPool) || pool.leader.tree.Peers.IsSuspected(current.shard) {
			return true
		}
	}
	return false
}

func (pool *Pool) startBarrier(now time.Duration, level protocol.LeaseLevel) barrier {
	pool.isDirty = true
	pool.grantors[level].barrier = barrier{version: pool.leader.takeVersion(), deadline: now + Duration}
	return pool.grantors[level].barrier
}

// sendPromises tells the holders of one level about a floor that is valid until expiresAt. It
// returns the next deadline.
func (pool *Pool) sendPromises(now time.Duration, level protocol.LeaseLevel, floor protocol.Floor, expiresAt time.Duration) time.Duration {
	grantor, earliest := &pool.grantors[level], deadline.Never
	for index := range grantor.holders {
		holder := &grantor.holders[index]
		expiry := min(expiresAt, holder.getLapseTime())
		if failpoint.IsEnabled("derived_lease_outlives_input") {
			expiry = holder.getLapseTime()
		}
		if pool.getPromiseTime(now, level, holder, floor, expiry) <= now {
			pool.sendPromise(now, level, holder, floor, expiry)
		}
		earliest = min(earliest, pool.getPromiseTime(now, level, holder, floor, expiry), holder.getLapseTime())
		if holder.isBlocking(now, grantor.barrier) {
			earliest = min(earliest, grantor.barrier.deadline)
		}
	}
	return earliest
}

// getPromiseTime returns when a holder should be sent the current floor. Any time would be safe.
func (pool *Pool) getPromiseTime(now time.Duration, level protocol.LeaseLevel, holder *holder, floor protocol.Floor, expiry time.Duration) time.Duration {
	grantor := &pool.grantors[level]
	isBlocking := holder.isBlocking(now, grantor.barrier)
	// Pacing by the number of holders bounds a broker's packets, however large its site is.
	pushAt := deadline.AlignUp(holder.sentAt+1, time.Duration(len(grantor.holders))*pushIntervalPerHolder)
	if now < holder.waitingUntil || holder.shard == pool.leader.tree.Shard {
		pushAt = holder.sentAt + minPromiseInterval
	}
	switch {
	case isBlocking && holder.sentVersion < grantor.barrier.version:
		return pushAt
	case isBlocking && !holder.needsAnswer && !isWorthSending(level, holder, floor):
		return max(pushAt, holder.sentAt+broker.UrgentRetryInterval)
	case !isBlocking && level == protocol.LeaseLevelPool && !isUsefulBound(holder, floor):
		return deadline.Never // A holder without a promise is also spared the barriers.
	case holder.needsAnswer && level == protocol.LeaseLevelSite && !floor.IsComplete:
		return holder.receivedAt + memberAnswerTimeout
	case holder.needsAnswer:
		return now
	case isWorthSending(level, holder, floor):
		return pushAt
	case expiry-holder.sentExpiry >= minExtension:
		return max(pushAt, holder.sentExpiry-Duration/2)
	default:
		return deadline.Never
	}
}

// isUsefulBound reports whether a pool-level floor could decide one of the holder's requests.
func isUsefulBound(holder *holder, floor protocol.Floor) bool {
	return floor.HasUnreachable || holder.sentFloor.HasUnreachable ||
		(floor.HasOrigin && -floor.Count < max(holder.subscription.Quantity, usefulBound))
}

// isWorthSending reports whether a change could decide a request. Other changes wait for a renewal.
func isWorthSending(level protocol.LeaseLevel, holder *holder, floor protocol.Floor) bool {
	sent := holder.sentFloor
	if floor.HasOrigin != sent.HasOrigin || floor.IsComplete != sent.IsComplete || floor.HasUnreachable != sent.HasUnreachable ||
		floor.WantsBids != sent.WantsBids {
		return true
	}
	if level == protocol.LeaseLevelShard && sent.FreeUnits == 0 && floor.FreeUnits > 0 {
		return true // The broker recalls nothing from a shard that it believes to be empty.
	}
	rise := floor.Count - sent.Count
	return rise > 0 && (level != protocol.LeaseLevelShard || floor.FreeUnits < 2*rise)
}

func (pool *Pool) sendPromise(now time.Duration, level protocol.LeaseLevel, holder *holder, floor protocol.Floor, expiry time.Duration) {
	promise := protocol.Promise{
		Pool: pool.name, Level: level, HolderTerm: holder.term, Version: pool.leader.takeVersion(), Floor: floor,
		RequestedAt: holder.subscription.RequestedAt, Duration: expiry - holder.receivedAt,
	}
	if barrier := pool.grantors[level].barrier; holder.isBlocking(now, barrier) {
		promise.Barrier = barrier.version
	}
	if holder.oldestVersion == 0 {
		holder.oldestVersion = promise.Version
	}
	holder.needsAnswer, holder.sentVersion, holder.sentFloor, holder.sentAt, holder.sentExpiry = false, promise.Version, floor, now, expiry

	var envelope *protocol.Envelope
	if level == protocol.LeaseLevelShard {
		pool.recordOwnPromise(now, floor.Count)
		envelope = pool.leader.tree.Peers.GetDurableEnvelope(holder.shard)
		if failpoint.IsEnabled("lease_of_uncommitted_count") {
			envelope = pool.leader.tree.Peers.GetEnvelope(holder.shard)
		}
	} else {
		envelope = pool.leader.tree.Peers.GetEnvelope(holder.shard)
	}
	envelope.Promises = append(envelope.Promises, promise)
}

// HandleAck records that a holder relies on no promise older than the acknowledged version.
func (pool *Pool) HandleAck(from topology.ShardID, term uint64, ack *protocol.LeaseAck) {
	if ack.Level >= protocol.LeaseLevelCount || ack.GrantorTerm != pool.leader.term && !failpoint.IsEnabled("ack_for_earlier_term_accepted") {
		return
	}
	if ack.Level == protocol.LeaseLevelPool || failpoint.IsEnabled("ack_ends_lease_of_deposed_broker") {
		// This level is only used for refusals, which a deposed leader cannot commit.
		pool.grantors[ack.Level].dropEarlierTerms(from, term)
		pool.isDirty = true
	}
	if holder := pool.grantors[ack.Level].findHolder(from, term); holder != nil && holder.oldestVersion != 0 {
		holder.oldestVersion = max(holder.oldestVersion, ack.Version)
		if failpoint.IsEnabled("ack_below_barrier_accepted") {
			holder.oldestVersion = pool.leader.version
		}
		pool.isDirty = true
	}
}
