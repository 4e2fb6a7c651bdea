package allocator

import (
	"slices"
	"strings"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// "Fence" and "Freeze" in spec/settlement.md.

func (leader *leader) getPlacement() ledger.Placement {
	return ledger.Placement{Cluster: leader.Cluster, Shard: leader.shard}
}

// adoptRecoveries starts a term. A fence needs a new one, which has no leases and no other volatile state of a retired peer.
func (leader *leader) adoptRecoveries() {
	identity, recoveryNumber := leader.ledger.GetIdentity(), leader.Cluster.GetRecoveryNumber(leader.shard)
	if identity.Incarnation == 0 && recoveryNumber > 0 {
		identity.Phase, identity.MapVersion = protocol.PhaseCopying, leader.Cluster.Recoveries[recoveryNumber-1].MapVersion
		identity.MapHash = leader.Cluster.HashMap(identity.MapVersion)
		leader.ledger.SetIdentity(identity)
	}
	if leader.RecordLog != nil {
		leader.RecordLog.SetCopying(identity.Phase == protocol.PhaseCopying)
		leader.ledger.UpgradeRecords(leader.getPlacement(), leader.RecordLog.DescribeRecordLog().Length)
	}
	leader.ownIDPrefix = leader.Cluster.FormatIDPrefix(leader.shard)
	for _, name := range leader.ledger.Fence(leader.Cluster) {
		leader.pools.announcePool(name)
	}
}

// isOfCurrentIncarnations reports whether an envelope is between the incarnations that this shard's fence names.
func (leader *leader) isOfCurrentIncarnations(envelope *protocol.Envelope) bool {
	if failpoint.IsEnabled("retired_envelope_accepted") {
		return true
	}
	recoveryNumber, _ := protocol.SplitTerm(envelope.Term)
	return recoveryNumber == leader.ledger.GetRecoveryNumber(envelope.From) && envelope.ToRecoveryNumber == leader.ledger.GetRecoveryNumber(leader.shard)
}

// isIDFrozen reports whether a retired incarnation may know more about id than this one.
func (leader *leader) isIDFrozen(id string) bool {
	return leader.ledger.IsFrozen() && !strings.HasPrefix(id, leader.ownIDPrefix)
}

// getFreezeStartMillis returns 0 at an active shard.
func (leader *leader) getFreezeStartMillis() int64 {
	if !leader.ledger.IsFrozen() {
		return 0
	}
	return leader.ledger.GetIdentity().StartedAtMillis
}

// deferUntilSettled reports whether it has taken over a call at a frozen shard.
func (leader *leader) deferUntilSettled(current *call) bool {
	if !leader.needsSettlement(&current.request) && !leader.awaitsInheritedSale(&current.request) || failpoint.IsEnabled("inherited_id_decided") {
		return false
	}
	if current.request.Operation == protocol.OperationExpire {
		leader.frozenExpiries = append(leader.frozenExpiries, current.request.ID)
	}
	leader.calls.completeWithCode(current, protocol.CodeRecovering)
	return true
}

func (leader *leader) needsSettlement(request *protocol.Request) bool {
	mayHaveLostCreation := func(pool string) bool {
		return leader.ledger.GetPool(pool) == nil && leader.Cluster.GetOrigin(pool) == leader.shard
	}
	switch operation := request.Operation; {
	case operation == protocol.OperationRecoverShard:
		return false
	case leader.ledger.GetPhase().IsInheriting():
		return true
	case operation == protocol.OperationReadPools || operation == protocol.OperationReadChanges:
		return false
	case operation.IsSaleCall():
		// The call may repeat a lost one, and undo a later close. A survivor can tell. Without one, no shard has units to sell.
		account := leader.ledger.GetPool(request.Pool)
		_, isKnown := account.FindSaleCall(request.Query.SaleCallID)
		return account == nil || !isKnown && operation != protocol.OperationClosePool
	case operation.GetProperties().Executor != protocol.ExecutorHome && operation != protocol.OperationExpire:
		return true
	case !leader.isIDFrozen(request.ID):
		isDecision := operation.IsSale() || operation == protocol.OperationAdjust
		return isDecision && slices.ContainsFunc(request.ListItems(), func(item protocol.Item) bool {
			return mayHaveLostCreation(item.Pool) || slices.ContainsFunc(leader.ledger.GetAncestors(item.Pool), mayHaveLostCreation)
		})
	case operation == protocol.OperationGrant || operation == protocol.OperationConfirm: // No lost commit can change a replay.
		record, found, err := leader.ledger.GetRecord(request.ID)
		if leader.recordError(err) || !found {
			return true
		} else if operation == protocol.OperationConfirm {
			return record.ConfirmedUnits == 0
		}
		// A settlement may replace the record, and a saved conflict would outlast that.
		return record.Outcome != protocol.OutcomeCancelled && !record.MatchesRequest(request)
	default:
		return true
	}
}

// GetPhase returns the progress of a new incarnation.
func (leader *leader) GetPhase() protocol.RecoveryPhase { return leader.ledger.GetPhase() }

// GetLogStarts is complete unless the phase is an inheriting one.
func (leader *leader) GetLogStarts() ledger.LogStarts { return leader.ledger.GetIdentity().LogStarts }

// getHomeRecoveryNumber returns the incarnation of the home of id that this shard's fence names.
func (leader *leader) getHomeRecoveryNumber(id string) uint32 {
	home, err := leader.Cluster.GetHomeShard(id)
	if err != nil { // The home was added after the last recovery that this shard knows of.
		return 0
	}
	return leader.ledger.GetRecoveryNumber(home)
}
