package allocator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/retry"
)

// A shard that is created a second time would be credited every cumulative transfer again and would decide old
// ids again. Recovery prevents that while a watermark or a witness node has a record of the shard, but each such
// record is a single copy, and disk format 1 has none. Pins are replicated: a new shard serves nothing until its
// registrars, whose disks are elsewhere, confirm that they have known no other incarnation of it.

type registration struct {
	pendingRegistrars []topology.ShardID
	// conflict is a contrary pin that a registered shard has received. Either side may be on the wrong disks, so it halts
	// the shard only until a later leader has the confirmation of the sender.
	conflict string
	retryAt  time.Duration
}

// listRegistrars returns the shard half-way around the own site's ring, and one in every other site.
func listRegistrars(cluster *topology.Cluster, shard topology.ShardID) []topology.ShardID {
	var registrars []topology.ShardID
	for siteIndex, site := range cluster.Sites {
		if registrar := topology.MakeShardID(siteIndex, (shard.GetIndex()+site.ShardCount/2)%site.ShardCount); registrar != shard {
			registrars = append(registrars, registrar)
		}
	}
	return registrars
}

func (allocator *Allocator) startRegistration() {
	identity := allocator.ledger.GetIdentity()
	if identity.Incarnation == 0 {
		identity.Incarnation = allocator.Random.Uint64() | 1
		allocator.ledger.SetIdentity(identity)
	}
	allocator.registration.retryAt = deadline.Never
	switch {
	case identity.HaltReason != "":
		allocator.reportCommittedHalt()
	case !identity.IsRegistered:
		allocator.registration = registration{pendingRegistrars: listRegistrars(allocator.Cluster, allocator.shard), retryAt: allocator.now.Monotonic}
	case len(identity.Disputers) > 0:
		conflict := fmt.Sprintf("another incarnation has served: shard=%s knew another one; correct the data directories", allocator.Cluster.FormatShard(identity.Disputers[0]))
		allocator.registration = registration{pendingRegistrars: slices.Clone(identity.Disputers), conflict: conflict, retryAt: allocator.now.Monotonic}
	}
}

func (allocator *Allocator) advanceRegistration() {
	registration := &allocator.registration
	if registration.retryAt == deadline.Never {
		return
	}
	if len(registration.pendingRegistrars) == 0 {
		identity := allocator.ledger.GetIdentity()
		identity.IsRegistered, identity.Disputers, registration.conflict, registration.retryAt = true, nil, "", deadline.Never
		allocator.ledger.SetIdentity(identity)
	} else if allocator.now.Monotonic >= registration.retryAt {
		registration.retryAt = allocator.now.Monotonic + retry.Interval
		for _, registrar := range registration.pendingRegistrars {
			allocator.outbox.GetDurableEnvelope(registrar).RequestsPin = true
		}
	}
}

// checkIncarnation pins the sender's incarnation, and reports whether its messages may be handled.
func (allocator *Allocator) checkIncarnation(envelope *protocol.Envelope) bool {
	identity := allocator.ledger.GetIdentity()
	switch envelope.PinnedIncarnation {
	case 0:
	case identity.Incarnation:
		allocator.registration.pendingRegistrars = slices.DeleteFunc(allocator.registration.pendingRegistrars,
			func(registrar topology.ShardID) bool { return registrar == envelope.From })
	default:
		allocator.handleContraryPin(envelope)
	}
	if !envelope.RequestsPin && len(envelope.Transfers) == 0 {
		return allocator.IsServing()
	}
	pinned := allocator.ledger.PinIncarnation(envelope.From, envelope.Incarnation)
	if failpoint.IsEnabled("recreated_shard_registered") {
		pinned = envelope.Incarnation
	}
	// A shard that does not serve may itself be on the wrong disks, so its pin must not halt another.
	isMatch := pinned == envelope.Incarnation
	if (isMatch && envelope.RequestsPin) || (!isMatch && allocator.IsServing()) {
		allocator.outbox.GetDurableEnvelope(envelope.From).PinnedIncarnation = pinned
	}
	return isMatch && allocator.IsServing()
}

func (allocator *Allocator) handleContraryPin(envelope *protocol.Envelope) {
	identity := allocator.ledger.GetIdentity()
	conflict := fmt.Sprintf("shard=%s knows it as incarnation=%d, but its disks hold incarnation=%d",
		allocator.Cluster.FormatShard(envelope.From), envelope.PinnedIncarnation, identity.Incarnation)
	if !identity.IsRegistered {
		allocator.halt("every copy was lost: " + conflict)
	} else if allocator.IsServing() {
		identity.Disputers = []topology.ShardID{envelope.From}
		allocator.ledger.SetIdentity(identity)
		allocator.registration.conflict = "another incarnation has served: " + conflict + "; correct the data directories, and restart this node"
		allocator.beginHalt()
	}
}

func (allocator *Allocator) getHaltReason() string {
	return cmp.Or(allocator.ledger.GetIdentity().HaltReason, allocator.registration.conflict)
}

// halt stops the shard for good. Its rights stay unsold, which is the only safe outcome.
func (allocator *Allocator) halt(reason string) {
	identity := allocator.ledger.GetIdentity()
	if identity.HaltReason != "" {
		return
	}
	identity.HaltReason, allocator.registration.retryAt = reason, deadline.Never
	allocator.ledger.SetIdentity(identity)
	allocator.beginHalt()
}

// beginHalt follows the write of a halt to the identity row.
func (allocator *Allocator) beginHalt() {
	allocator.haltBatch = allocator.outbox.GetWriteBatch()
	allocator.redirectParkedCalls()
}

// reportCommittedHalt waits for haltBatch. To a deposed leader its successor's work looks like lost state, and only
// that commit proves that there is no successor.
func (allocator *Allocator) reportCommittedHalt() {
	if allocator.isHaltCommitted || allocator.getHaltReason() == "" || allocator.Log.GetCommittedCount() < allocator.haltBatch {
		return
	}
	allocator.isHaltCommitted = true
	allocator.Logger.Error("shard is halted because it has lost committed state",
		"shard", allocator.Cluster.FormatShard(allocator.shard), "reason", allocator.getHaltReason())
}

// IsServing reports whether the shard executes requests.
func (allocator *Allocator) IsServing() bool {
	return allocator.ledger.GetIdentity().IsRegistered && allocator.getHaltReason() == ""
}

// IsHalted reports whether the shard has found that it lacks committed state.
func (allocator *Allocator) IsHalted() bool { return allocator.isHaltCommitted }

// GetProblem says why the shard does not execute requests, or returns "".
func (allocator *Allocator) GetProblem() string {
	switch identity := allocator.ledger.GetIdentity(); {
	case allocator.IsHalted():
		return "halted: " + allocator.getHaltReason()
	case allocator.getHaltReason() != "":
		return "waiting for a commit to confirm this node's leadership"
	case !identity.IsRegistered:
		return fmt.Sprintf("new shard is waiting for registrarCount=%d other shards to register it", len(allocator.registration.pendingRegistrars))
	default:
		return ""
	}
}
