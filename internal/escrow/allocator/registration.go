package allocator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// A shard that is created a second time would be credited every cumulative transfer again and would decide old
// ids again. Recovery prevents that while a watermark or a witness node has a record of the shard, but each such
// record is a single copy, and disk format 1 has none. Recorded incarnations are replicated: a new shard serves nothing until its
// registrars, whose disks are elsewhere, confirm that they have known no other incarnation of it.

type registration struct {
	*leader
	pendingRegistrars []topology.ShardID
	// laterShards are of later map versions, and get their confirmation once this shard is registered. Shards thus start
	// to serve in the order of their versions.
	laterShards []recordedIncarnation
	// survivorMapVersion is the committed version of a registrar that this shard's recovery has not retired, or nil.
	survivorMapVersion *uint32
	// conflict is a conflicting incarnation that a registered shard has received. Either side may be on the wrong disks, so it halts
	// the shard only until a later leader has the confirmation of the sender.
	conflict             string
	nextRegistrationAt   time.Duration
	hasLoggedMapConflict bool
	// haltBatch holds the halt that this term has found. It is 0 for a halt of an earlier term.
	haltBatch       uint64
	isHaltCommitted bool
}

// listRegistrars returns the shard half-way around the own site's ring, and one in every other site. An added shard needs
// all shards of its map, because any of them may broadcast a deletion or be the only one that a read reaches.
func listRegistrars(cluster *topology.Cluster, shard topology.ShardID) []topology.ShardID {
	version := cluster.GetShardMapVersion(shard)
	if failpoint.IsEnabled("added_shard_skips_registrars") {
		version = 0
	}
	if cluster = cluster.LimitToMapVersion(version); version > 0 {
		return slices.DeleteFunc(cluster.ListShards(), func(other topology.ShardID) bool { return other == shard })
	}
	var registrars []topology.ShardID
	for siteIndex, site := range cluster.Sites {
		if registrar := topology.MakeShardID(siteIndex, (shard.GetIndex()+site.ShardCount/2)%site.ShardCount); registrar != shard {
			registrars = append(registrars, registrar)
		}
	}
	return registrars
}

func (registration *registration) startRegistration() {
	identity := registration.ledger.GetIdentity()
	if identity.Incarnation == 0 {
		identity.Incarnation = registration.Random.Uint64() | 1
		registration.ledger.SetIdentity(identity)
	}
	registration.nextRegistrationAt = deadline.Never
	switch {
	case identity.HaltReason != "":
		registration.reportCommittedHalt()
	case !identity.IsRegistered:
		registration.includeInMap(registration.shard)
		registration.pendingRegistrars, registration.nextRegistrationAt = listRegistrars(registration.Cluster, registration.shard), registration.now.Monotonic
	case len(identity.Disputers) > 0:
		registration.conflict = fmt.Sprintf("another incarnation has served: shard=%s knew another one; correct the data directories",
			registration.Cluster.FormatShard(identity.Disputers[0]))
		registration.pendingRegistrars, registration.nextRegistrationAt = slices.Clone(identity.Disputers), registration.now.Monotonic
	}
}

func (registration *registration) advanceRegistration() {
	if registration.nextRegistrationAt == deadline.Never {
		return
	}
	if len(registration.pendingRegistrars) == 0 {
		registration.inheritMapVersion()
		identity := registration.ledger.GetIdentity()
		identity.IsRegistered, identity.Disputers, registration.conflict, registration.nextRegistrationAt = true, nil, "", deadline.Never
		registration.ledger.SetIdentity(identity)
		for _, recorded := range registration.laterShards {
			registration.reportIncarnation(recorded)
		}
	} else if registration.now.Monotonic >= registration.nextRegistrationAt {
		registration.nextRegistrationAt = registration.now.Monotonic + timing.RetryInterval
		mapHash := registration.hashShardMap(registration.shard)
		for _, registrar := range registration.pendingRegistrars {
			envelope := registration.outbox.GetDurableEnvelope(registrar)
			envelope.RequestsIncarnation, envelope.MapHash = true, mapHash
			envelope.RecoveryCount = registration.ledger.GetIdentity().RecoveryCount
		}
	}
}

// inheritMapVersion precedes the registration. A new incarnation starts from the version of its recovery's file, which can
// list uncreated shards. See "Recoveries" in spec/growth.md.
func (registration *registration) inheritMapVersion() {
	identity, cluster := registration.ledger.GetIdentity(), registration.Cluster
	if identity.IsRegistered || registration.survivorMapVersion == nil {
		return
	}
	if version := max(*registration.survivorMapVersion, cluster.GetShardMapVersion(registration.shard)); version < identity.MapVersion {
		identity.MapVersion, identity.MapHash = version, cluster.HashMap(version)
		registration.ledger.SetIdentity(identity)
	}
}

// lacksRecovery reports whether an added shard may count the confirmation of an incarnation that this shard knows to be retired.
func (registration *registration) lacksRecovery(envelope *protocol.Envelope) bool {
	return registration.Cluster.GetShardMapVersion(envelope.From) > 0 && envelope.RecoveryCount < registration.ledger.GetIdentity().RecoveryCount
}

// checkIncarnation records the sender's incarnation, and reports whether its messages may be handled.
func (registration *registration) checkIncarnation(envelope *protocol.Envelope) bool {
	identity := registration.ledger.GetIdentity()
	switch envelope.RecordedIncarnation {
	case 0:
	case identity.Incarnation:
		registration.pendingRegistrars = slices.DeleteFunc(registration.pendingRegistrars,
			func(registrar topology.ShardID) bool { return registrar == envelope.From })
		if envelope.MapVersion != nil && registration.ledger.GetRecoveryNumber(envelope.From) < registration.ledger.GetRecoveryNumber(registration.shard) {
			registration.survivorMapVersion = envelope.MapVersion
		}
	default:
		registration.handleConflictingIncarnation(envelope)
	}
	if !envelope.RequestsIncarnation && len(envelope.Transfers) == 0 && (envelope.Stream == nil || envelope.Stream.RecordCount == 0) {
		return registration.IsServing()
	}
	if envelope.RequestsIncarnation && (!registration.checkMap(envelope) || registration.lacksRecovery(envelope)) {
		return false
	}
	recorded := registration.ledger.RecordIncarnation(envelope.From, envelope.Incarnation)
	if failpoint.IsEnabled("recreated_shard_registered") {
		recorded = envelope.Incarnation
	}
	// A shard that does not serve may itself be on the wrong disks, so its record must not halt another.
	isMatch := recorded == envelope.Incarnation
	if (isMatch && envelope.RequestsIncarnation) || (!isMatch && registration.IsServing()) {
		registration.reportIncarnation(recordedIncarnation{envelope.From, recorded})
	}
	return isMatch && registration.IsServing()
}

// checkMap reports whether the map of a new shard agrees with the configured and the committed one.
func (registration *registration) checkMap(envelope *protocol.Envelope) bool {
	isMatch := envelope.MapHash == registration.hashShardMap(envelope.From) && (envelope.MapHash == 0 || !registration.hasDivergentMap())
	if !isMatch && !registration.hasLoggedMapConflict {
		registration.hasLoggedMapConflict = true
		registration.Logger.Error("a new shard is not registered, because its configuration or this node's omits or changes an earlier addition",
			"shard", registration.Cluster.FormatShard(envelope.From), "committed_map_version", registration.GetMapVersion())
	}
	return isMatch
}

type recordedIncarnation struct {
	shard       topology.ShardID
	incarnation uint64
}

func (registration *registration) reportIncarnation(recorded recordedIncarnation) {
	cluster := registration.Cluster
	if !registration.hasRecordedAdditions(cluster.GetShardMapVersion(recorded.shard)) {
		return // The shard repeats its request.
	}
	registration.includeInMap(recorded.shard)
	if registration.ledger.GetIdentity().IsRegistered || cluster.GetShardMapVersion(recorded.shard) <= cluster.GetShardMapVersion(registration.shard) {
		envelope := registration.outbox.GetDurableEnvelope(recorded.shard)
		envelope.RecordedIncarnation, envelope.MapVersion = recorded.incarnation, new(registration.GetMapVersion())
	} else if !slices.Contains(registration.laterShards, recorded) {
		registration.laterShards = append(registration.laterShards, recorded)
	}
}

// hasRecordedAdditions reports whether every shard that version adds to the committed map has sent its incarnation. Broadcasts
// and reads would otherwise wait for a shard that has not been created.
func (registration *registration) hasRecordedAdditions(version uint32) bool {
	cluster, createdVersion := registration.Cluster, max(registration.GetMapVersion(), registration.ServingMapVersion)
	return version <= createdVersion || !slices.ContainsFunc(cluster.LimitToMapVersion(version).ListShards(), func(shard topology.ShardID) bool {
		return cluster.GetShardMapVersion(shard) > createdVersion && !registration.ledger.HasIncarnation(shard)
	})
}

func (registration *registration) handleConflictingIncarnation(envelope *protocol.Envelope) {
	identity := registration.ledger.GetIdentity()
	conflict := fmt.Sprintf("shard=%s knows it as incarnation=%d, but its disks hold incarnation=%d",
		registration.Cluster.FormatShard(envelope.From), envelope.RecordedIncarnation, identity.Incarnation)
	if !identity.IsRegistered {
		registration.haltShard("every copy was lost: " + conflict)
	} else if registration.IsServing() {
		identity.Disputers = []topology.ShardID{envelope.From}
		registration.ledger.SetIdentity(identity)
		registration.conflict = "another incarnation has served: " + conflict + "; correct the data directories, and restart this node"
		registration.beginHalt()
	}
}

func (registration *registration) getHaltReason() string {
	return cmp.Or(registration.ledger.GetIdentity().HaltReason, registration.conflict)
}

// Halt stops the shard for good, on evidence from outside the allocator that it has lost commits. Advance must follow.
func (allocator *Allocator) Halt(now Time, reason string) {
	allocator.setTime(now)
	allocator.haltShard(reason)
}

// haltShard stops the shard for good. Its rights stay unsold, which is the only safe outcome.
func (registration *registration) haltShard(reason string) {
	identity := registration.ledger.GetIdentity()
	if identity.HaltReason != "" {
		return
	}
	identity.HaltReason, registration.nextRegistrationAt = reason, deadline.Never
	registration.ledger.SetIdentity(identity)
	registration.beginHalt()
}

// beginHalt follows the write of a halt to the identity row.
func (registration *registration) beginHalt() {
	registration.haltBatch = registration.outbox.GetWriteBatch()
	registration.calls.redirectParkedCalls()
	registration.loader.redirectCalls()
}

// reportCommittedHalt waits for haltBatch. To a deposed leader its successor's work looks like lost state, and only
// that commit proves that there is no successor.
func (registration *registration) reportCommittedHalt() {
	if registration.isHaltCommitted || registration.getHaltReason() == "" || registration.Log.GetCommittedCount() < registration.haltBatch {
		return
	}
	registration.isHaltCommitted = true
	registration.Logger.Error("shard is halted because it has lost committed state",
		"shard", registration.Cluster.FormatShard(registration.shard), "reason", registration.getHaltReason())
}

// IsServing reports whether the shard executes requests.
func (registration *registration) IsServing() bool {
	return registration.ledger.GetIdentity().IsRegistered && registration.getHaltReason() == ""
}

// IsHalted reports whether the shard has found that it lacks committed state.
func (registration *registration) IsHalted() bool { return registration.isHaltCommitted }

// GetProblem says why the shard does not execute requests, or returns "".
func (registration *registration) GetProblem() string {
	switch identity := registration.ledger.GetIdentity(); {
	case registration.IsHalted():
		return "halted: " + registration.getHaltReason()
	case registration.getHaltReason() != "":
		return "waiting for a commit to confirm this node's leadership"
	case !identity.IsRegistered:
		return fmt.Sprintf("new shard is waiting for registrarCount=%d other shards to register it", len(registration.pendingRegistrars))
	default:
		return ""
	}
}
