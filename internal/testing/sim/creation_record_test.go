package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

func TestOneMachineWithCreationRecordsPreventsASecondBootstrap(t *testing.T) {
	for _, keptMachine := range initialVoters {
		t.Run(fmt.Sprint("keptMachine=", keptMachine), func(t *testing.T) {
			t.Parallel()
			scenario := newScenario(t, Config{ShardCounts: []int{3}}, 9000)
			grant := scenario.grantAtShard(0, 5)
			restoreDisks := scenario.stopAndBackUp((*Simulator).Crash, initialVoters)
			for _, id := range initialVoters {
				if id == keptMachine {
					scenario.nodes[id].replaceDisk(disk.NewMemoryFS())
				} else {
					scenario.WipeDisk(id)
				}
			}
			scenario.startNodes(initialVoters)
			for index := range 12 {
				scenario.Bootstrap(initialVoters[index%len(initialVoters)])
				scenario.RunFor(300 * time.Millisecond)
			}
			scenario.requireNoLoss(0, grant)

			restoreDisks()
			scenario.startNodes(initialVoters)
			scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationGetGrant, ID: grant.Request.ID})
		})
	}
}
