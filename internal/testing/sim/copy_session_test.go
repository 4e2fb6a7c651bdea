package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

func (scenario *scenario) damageFirstJournalFrame(holder topology.NodeID) {
	const name = "copy-0-0-0.journal"
	fs := scenario.nodes[holder].fs
	journal, err := storage.ReadFile(fs, name)
	scenario.require(err == nil && len(journal) > 2*disk.BlockSize, "journalSize=%d err=%v, expected several frames", len(journal), err)
	err = storage.UseFile(fs, name, func(file disk.File) error { return disk.WriteAndSync(file, []byte{journal[20] ^ 1}, 20) })
	scenario.require(err == nil, "write: %v", err)
}

// The damaged copy still has the start of its session, and the leader probes it under that session.
func TestCopyThatHasLostRecordsDoesNotCountAsComplete(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*scenario, topology.NodeID){
		"new disk": func(scenario *scenario, holder topology.NodeID) { scenario.WipeDisk(holder) },
		"damaged journal": func(scenario *scenario, holder topology.NodeID) {
			scenario.Kill(holder)
			scenario.damageFirstJournalFrame(holder)
		},
	}
	for name, applyFault := range faults {
		for _, isRepaired := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/isRepaired=%t", name, isRepaired), func(t *testing.T) {
				t.Parallel()
				config := Config{ShardCounts: []int{3, 3}, MinRoundTrip: 100 * time.Millisecond, MaxRoundTrip: 100 * time.Millisecond}
				scenario := newScenario(t, config, 1000)
				options, holder := scenario.grantAfterBackup(), scenario.getHolder(0)
				for range 3 {
					scenario.grantRemotely()
				}
				applyFault(scenario, holder)
				scenario.Start(holder)
				scenario.RunFor(time.Second)
				if isRepaired {
					scenario.waitForHealthyStatus()
					scenario.destroySite(0)
					scenario.restoreShards(options)
					scenario.expectUnits(8, 0)
					return
				}
				hasResponded := false
				scenario.network.observePacket = func(from, _ topology.NodeID, packet *protocol.Packet) {
					for _, message := range packet.CopyMessages {
						hasResponded = hasResponded || from == holder && message.Kind == protocol.CopyAck && message.ID.Shard == 0
					}
				}
				scenario.getClusterStatus() // It causes a probe.
				scenario.runUntil(time.Second, func() bool { return hasResponded })
				scenario.require(hasResponded, "holder=%v has not responded to a probe", holder)
				scenario.destroySite(0)
				scenario.expectConsentError("held its latest off-site copy", options)
			})
		}
	}
}
