package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func makeDeletion(isForced bool) protocol.Request {
	return protocol.Request{Operation: protocol.OperationDeletePool, Pool: showPool, Query: &protocol.Query{Force: isForced}}
}

func TestDeletionRacesAdjustments(t *testing.T) {
	t.Parallel()
	for name, deltas := range map[string][]int64{"decrease": {-100}, "whole limit": {-6000}, "raise": {100}, "both": {100, -100, -3000, 7}} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(24) {
				scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3}}, 6000)
				expected := protocol.CodeOK
				if seed%3 == 2 {
					expected = protocol.CodePoolInUse
					scenario.expectCode(protocol.CodeOK, 0, makeGrant(scenario.MakeBareID(), 1))
				}
				scenario.RunFor(time.Second)
				for _, delta := range deltas {
					scenario.Schedule(drawUniform(scenario.GetRandom(), 0, 200*time.Millisecond), func() {
						scenario.SubmitUntilFinal(scenario.drawSite(), makeAdjustment(scenario.MakeBareID(), delta), nil)
					})
				}
				scenario.RunFor(100 * time.Millisecond)
				deletion := scenario.submitOnce(scenario.drawSiteNode(0), makeDeletion(false))
				scenario.require(deletion.Response.Code == expected, "%v, expected %s", deletion, codeNames[expected])
				scenario.finish()
			}
		})
	}
}

func TestForcedDeletionNamesCutOffSiteAndFinishesByItself(t *testing.T) {
	scenario := newCheckout(t, 6000)
	cluster := scenario.GetCluster()
	origin, cutSite := cluster.GetOrigin(showPool), scenario.selectRemoteMember().GetSiteIndex()
	heal := scenario.Partition(scenario.ListSiteNodes(cutSite))
	for _, isForced := range []bool{true, true, false} {
		deletion := scenario.submitOnce(scenario.GetLeader(origin), makeDeletion(isForced))
		report, expected := deletion.Response.Report, []string{cluster.Sites[cutSite].Name}
		scenario.require(!deletion.IsFinal() && report != nil && slices.Equal(report.PendingSites, expected),
			"%v with report=%+v, expected pendingSites=%v", deletion, report, expected)
	}
	for siteIndex := range cluster.Sites {
		expected := protocol.CodePoolNotFound
		if siteIndex == cutSite {
			expected = protocol.CodeOK
		}
		scenario.expectCode(expected, siteIndex, makeGrant(scenario.MakeID(siteIndex), 1))
	}

	scenario.Crash(scenario.GetLeader(origin))
	scenario.RunFor(20 * time.Second)
	heal()
	scenario.RunFor(progressDelay)
	for _, home := range cluster.ListShards() {
		scenario.expectCode(protocol.CodePoolNotFound, home.GetSiteIndex(), makeGrant(scenario.MakeHomedID(home), 1))
	}
	scenario.expectCode(protocol.CodePoolNotFound, 0, makeDeletion(true))
	scenario.finish()
}
