package node

import (
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// answerFormerProcess exchanges only the recoveries with a replaced machine. It must still stop its retired replicas at its first
// contact, and a settlement must still be refused while it runs without them.
func (node *Node) answerFormerProcess(from topology.NodeID, payload []byte) []byte {
	var received protocol.Packet
	cluster := node.GetCluster()
	if _, err := received.UnmarshalMsg(payload); err != nil || received.RecoveryCount == cluster.CountRecoveries() {
		return nil
	}
	node.receivePacket(from, encodeRecoveries(received.ClusterVersion, received.RecoveryCount, received.Retirements), false)
	return encodeRecoveries(node.getClusterVersion(), cluster.CountRecoveries(), protocol.ListRetirements(cluster))
}

func encodeRecoveries(version protocol.Version, recoveryCount uint32, retirements []protocol.Retirement) []byte {
	packet := protocol.Packet{ClusterVersion: version, RecoveryCount: recoveryCount, Retirements: retirements}
	payload, _ := packet.MarshalMsg(nil) // Fails only for types that packets do not contain.
	return payload
}
