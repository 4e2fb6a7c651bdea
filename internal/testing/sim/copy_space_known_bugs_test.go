package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// An inventory compares the free space with the reserve, and not with the copy. See journal/bug-copy-on-the-shards-own-machines.md.
func TestKnownBugCopyLeavesItsRegionForDisksThatCannotHoldIt(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "waits for a holder", func(t *testing.T) {
		for grantCount := 5000; grantCount < 7000; grantCount += 100 { // The wait depends on the phase of the inventories.
			grantRemotelyBesideSmallDisks(t, grantCount)
		}
	})
}

func grantRemotelyBesideSmallDisks(t *testing.T, grantCount int) {
	const headroomBytes = 300 << 10 // The log of 5,000 grants exceeds 1 MiB.
	scenario, heal := newRegionScenario(t, grantCount)
	for _, id := range scenario.ListSiteNodes(2) {
		node := scenario.nodes[id]
		scenario.Kill(id)
		node.fs.SetFaults(disk.Faults{SizeBytes: 1 << 30})
		scenario.Start(id)
		for range 4 { // The replicas' reserve depends on the size, of which the copies reserve another tenth.
			scenario.RunFor(time.Second)
			sizeBytes, availableBytes, _ := node.fs.MeasureSpace()
			reserveBytes := uint64(node.process.engine.GetReplicaManager().GetSpaceReserve())
			node.fs.SetFaults(disk.Faults{SizeBytes: (sizeBytes - availableBytes + reserveBytes + headroomBytes) * 10 / 9})
		}
	}
	heal()
	for range 70 {
		call := scenario.Submit(0, makeRemote(makeGrant(scenario.MakeHomedID(0), 1)), nil)
		scenario.RunFor(1500 * time.Millisecond)
		scenario.require(call.Response.Code == protocol.CodeOK, "%v waits for a holder", call)
	}
}
