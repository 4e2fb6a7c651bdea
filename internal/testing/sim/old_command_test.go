package sim

import (
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/disaster"
)

// oldCommandEnvironment sends each step as the command of 121a5fa5 does.
type oldCommandEnvironment struct{ commandEnvironment }

func (environment oldCommandEnvironment) Execute(calls []disaster.Call) ([]protocol.Response, error) {
	for _, call := range calls {
		request := call.Request.Query.Recovery
		if request.ImportVersion = 0; request.Step == protocol.RecoveryStepVerifiedImport {
			request.Step = protocol.RecoveryStepImport
		}
	}
	return environment.commandEnvironment.Execute(calls)
}

func TestFrozenShardRefusesTheSettlementOfAnEarlierCommand(t *testing.T) {
	t.Parallel()
	scenario, lostSite, _ := newCutOffSite(t, 2, false)
	scenario.replaceSite(lostSite)
	for _, assumesSold := range []bool{true, false} { // Without it, there is nothing to import.
		coordinator := scenario.newCoordinator()
		coordinator.Environment = oldCommandEnvironment{commandEnvironment{scenario.Simulator}}
		_, err := coordinator.Settle(disaster.SettleOptions{AssumesSold: assumesSold})
		scenario.require(err != nil && strings.Contains(err.Error(), "another release"), "assumesSold=%t: err=%v, expected a refusal", assumesSold, err)
	}
	scenario.require(len(scenario.settleFromHistory().Shards) == 3, "a refused settlement has activated a shard")
	scenario.finish()
}
