package shard

import (
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// tokenRegister decides between the release and the claim of a voter's fence. It exists only in memory, so no restored disk
// can repeat a decision, and a restarted arbiter accepts neither for an earlier token.
type tokenRegister struct {
	// The tokens from firstReleased to current-1 have been released.
	firstReleased, current, claimed uint64
}

// apply returns the token of the response, or 0 for a refusal.
func (register *tokenRegister) apply(operation fenceOperation, token uint64) uint64 {
	if operation == fenceRead {
		return register.current
	}
	if token == register.current {
		if register.current++; operation == fenceClaim {
			register.firstReleased, register.claimed = register.current, token
		}
	}
	isReleased := register.firstReleased <= token && token < register.current
	if operation == fenceRelease && isReleased || operation == fenceClaim && (token == register.claimed || failpoint.IsEnabled("released_fence_claimed")) {
		return token
	}
	return 0
}

type registerKey struct {
	shard topology.ShardID
	voter topology.NodeID
}

// drawToken is never 0, and leaves room for increments.
func (m *ReplicaManager) drawToken() uint64 { return m.config.Random.Uint64()>>1 + 1 }

func (m *ReplicaManager) receiveArbiterMessage(from topology.NodeID, shard topology.ShardID, message *fenceMessage) {
	switch r := m.findReplica(shard); {
	case message.IsResponse && r != nil:
		r.receiveArbiterResponse(from, message)
	case !message.IsResponse && m.config.Cluster.HasShard(shard) && shard.GetSiteIndex() == from.GetSiteIndex():
		key := registerKey{shard, from}
		if m.witness.registers == nil {
			m.witness.registers = map[registerKey]*tokenRegister{}
		}
		if m.witness.registers[key] == nil {
			token := m.drawToken()
			m.witness.registers[key] = &tokenRegister{firstReleased: token, current: token}
		}
		if token := m.witness.registers[key].apply(message.Operation, message.Token); token != 0 {
			m.sendEnvelope(from, &envelope{Shard: shard, Arbiter: &fenceMessage{IsResponse: true, Operation: message.Operation, Token: token}})
		}
	}
}
