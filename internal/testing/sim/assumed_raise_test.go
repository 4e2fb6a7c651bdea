package sim

import (
	"errors"
	"fmt"
	"regexp"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/disaster"
)

func (scenario *scenario) expectLimitAndUnallocated(pool string, limit, unallocated int64) {
	scenario.t.Helper()
	totals := scenario.GetTotals(pool)
	scenario.require(totals.Limit == limit && totals.GetUnallocated() == unallocated, "pool=%q has totals=%+v, expected limit=%d and unallocated=%d", pool, totals, limit, unallocated)
}

// A lost order has the units of the lost raise.
func TestRaiseThatIsResentAfterAnAssumedSaleStaysOffSale(t *testing.T) {
	t.Parallel()
	for _, losesHome := range []bool{true, false} {
		scenario := newScenario(t, Config{Seed: 2, ShardCounts: []int{3, 3, 3}}, 90)
		origin := scenario.cluster.GetOrigin(showPool)
		lostSite, otherSite := origin.GetSiteIndex(), (origin.GetSiteIndex()+1)%3
		raise := makeAdjustment(scenario.MakeID(otherSite), 12)
		if losesHome {
			raise.ID = scenario.MakeID(lostSite)
		}
		scenario.RunFor(witnessDelay)
		scenario.dropCopyMessages(lostSite)
		scenario.expectCode(protocol.CodeOK, lostSite, raise)
		scenario.expectCode(protocol.CodeOK, lostSite, makeGrant(scenario.MakeID(lostSite), 42))
		scenario.network.observePacket = nil
		scenario.replaceSite(lostSite)
		scenario.settle(disaster.SettleOptions{AssumesSold: true})
		unallocated := scenario.GetTotals(showPool).GetUnallocated()

		for _, isReplay := range []bool{false, true} {
			call := scenario.expectCode(protocol.CodeOK, otherSite, raise)
			scenario.require(call.Response.Replayed == isReplay, "%v, expected replayed=%t", call, isReplay)
			scenario.expectLimitAndUnallocated(showPool, 102, unallocated)
		}
		scenario.expectCode(protocol.CodeSoldOut, otherSite, makeGrant(scenario.MakeID(otherSite), unallocated+1))
		list := protocol.Request{Operation: protocol.OperationListGrants, Pool: showPool, Query: &protocol.Query{Shard: origin}}
		grant := scenario.expectCode(protocol.CodeOK, 0, list).Response.Report.Grants[0]
		scenario.require(grant.Reference == raise.ID && grant.Remaining == 12, "grant=%+v, expected the operator's grant of the raise", grant)
		scenario.expectCode(protocol.CodeOK, otherSite, makeRelease(grant.ID, "unsold", 5))
		scenario.expectLimitAndUnallocated(showPool, 102, unallocated+5)
	}
}

func TestRaiseThatNoLostCommitCanHaveMintedGoesOnSale(t *testing.T) {
	t.Parallel()
	scenario, lostSite, otherSite := newCutOffSite(t, 2, true)
	origin := scenario.cluster.GetOrigin(showPool)
	scenario.replaceSite(lostSite)
	scenario.settle(disaster.SettleOptions{AssumesSold: true})
	scenario.expectCode(protocol.CodeOK, lostSite, makeAdjustment(scenario.MakeID(otherSite), 1))
	scenario.expectCode(protocol.CodeOK, lostSite, makeAdjustment(scenario.cluster.FormatIDPrefix(origin)+"more", 2))
	scenario.expectLimitAndUnallocated(showPool, 93, 63)

	raise := makeAdjustment(scenario.MakeID(lostSite), 4)
	for index := 0; raise.Pool == showPool || scenario.cluster.GetOrigin(raise.Pool) != origin; index++ {
		raise.Pool = fmt.Sprint("later-", index)
	}
	scenario.createPoolAt(lostSite, raise.Pool, 10)
	scenario.expectCode(protocol.CodeOK, lostSite, raise)
	scenario.expectLimitAndUnallocated(raise.Pool, 14, 14)
}

func TestLaterSettlementKeepsOnlyTheResentRaiseOffSale(t *testing.T) {
	t.Parallel()
	scenario, lostSite, otherSite := newCutOffSite(t, 2, true)
	origin := scenario.cluster.GetOrigin(showPool)
	scenario.replaceSite(lostSite)
	scenario.settle(disaster.SettleOptions{AssumesSold: true})
	scenario.RunFor(witnessDelay)
	scenario.dropCopyMessages(lostSite)
	var lines []disaster.OrderLine
	for index, id := range []string{scenario.MakeID(otherSite), scenario.cluster.FormatIDPrefix(origin) + "more", scenario.MakeID(lostSite)} {
		lines = append(lines, scenario.recordWrite(lostSite, makeAdjustment(id, 1<<index)))
	}
	scenario.expectLimitAndUnallocated(showPool, 97, 63)
	scenario.network.observePacket = nil
	scenario.replaceSite(lostSite)
	scenario.settle(makeFile(lines...))
	scenario.expectLimitAndUnallocated(showPool, 97, 63)
}

func TestLostRaiseStaysOnSaleAfterTwoRecoveries(t *testing.T) {
	t.Parallel()
	scenario, lostSite, _ := newCutOffSite(t, 2, true)
	origin := scenario.cluster.GetOrigin(showPool)
	scenario.replaceSite(lostSite)
	scenario.settle(disaster.SettleOptions{AssumesSold: true})
	scenario.RunFor(witnessDelay)
	scenario.dropCopyMessages(lostSite)
	raise := scenario.recordWrite(lostSite, makeAdjustment(scenario.cluster.FormatIDPrefix(origin)+"more", 2))
	scenario.expectLimitAndUnallocated(showPool, 92, 62)
	scenario.network.observePacket = nil
	scenario.replaceSite(lostSite)
	scenario.RunFor(witnessDelay)
	scenario.replaceSite(lostSite)
	scenario.settle(makeFile(raise))
	scenario.expectLimitAndUnallocated(showPool, 92, 62)
}

func TestLostRaiseOfALostPoolStaysOnSaleAfterAnAssumedSale(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3}}, 90)
	scenario.RunFor(witnessDelay)
	scenario.rollBackSite(scenario.BackUpDisks(scenario.ListSiteNodes(0)))
	scenario.settle(disaster.SettleOptions{AssumesSold: true})
	scenario.RunFor(witnessDelay)
	restoreDisks := scenario.BackUpDisks(scenario.ListSiteNodes(0))
	scenario.createPoolAt(0, "later", 10)
	var lines []disaster.OrderLine
	for index := range 1500 { // The dry run then has the creation and the raises in different requests.
		lines = append(lines, makeCancelledLine(fmt.Sprintf("@s0/%d:%0200d", scenario.cluster.GetOrigin("later").GetIndex(), index)))
	}
	raise := makeAdjustment("", 2)
	raise.Pool = "later"
	for _, raise.ID = range []string{"first", "second"} {
		lines = append(lines, scenario.recordWrite(0, raise))
	}
	lines = append(lines, scenario.recordWrite(0, makePoolGrant("order", "later", 14)))
	scenario.rollBackSite(restoreDisks)
	scenario.settle(disaster.SettleOptions{Lines: disaster.Lines{Orders: makeFile(lines...).Lines.Orders, Pools: scenario.ListLines().Pools}})
	raise.ID = "new"
	scenario.expectCode(protocol.CodeOK, 0, raise)
	scenario.expectLimitAndUnallocated("later", 16, 2)
}

// The raise is the runbook's remedy for the oversold pool, but its units go to the operator.
func TestDeficitNamesTheOperatorsGrantThatCanCoverIt(t *testing.T) {
	t.Parallel()
	scenario, lostSite, _ := newCutOffSite(t, 2, true)
	scenario.replaceSite(lostSite)
	scenario.settle(disaster.SettleOptions{AssumesSold: true})
	scenario.RunFor(witnessDelay)
	scenario.replaceSite(lostSite)
	lines := []disaster.OrderLine{makeLine(makeGrant(scenario.MakeID(lostSite), 61)), makeLine(makeAdjustment(scenario.MakeID(lostSite), 61))}
	_, err := scenario.Settle(makeFile(lines...))
	match := regexp.MustCompile(`grant_id="([^"]+)" quantity=61`).FindStringSubmatch(fmt.Sprint(err))
	scenario.require(errors.Is(err, disaster.ErrDeficit) && match != nil, "err=%v, expected a deficit that names a grant", err)
	scenario.settleWithInterruptions(makeFile(append(lines, makeSoldOperatorLine(match[1], lines[1].Request.ID, 61))...), 0.05)
	scenario.expectLimitAndUnallocated(showPool, 151, 60)
}

// No record shows whether the raise is from before the assumed sale, so its units are withheld until a line frees them.
func TestSoldRaiseWhoseHomeWasRecoveredTwiceNeedsTheOperatorsLine(t *testing.T) {
	t.Parallel()
	scenario, originSite, homeSite := newCutOffSite(t, 2, true)
	scenario.replaceSite(originSite)
	surplus := scenario.settle(disaster.SettleOptions{AssumesSold: true}).Pools[0].Surplus
	scenario.RunFor(witnessDelay)
	scenario.expectCode(protocol.CodeOK, homeSite, makeGrant(scenario.MakeID(homeSite), 90-surplus))
	scenario.RunFor(witnessDelay)
	// No shard has these, as if both sites had lost them.
	raise, order := makeLine(makeAdjustment(scenario.MakeID(homeSite), 4)), makeLine(makeGrant(scenario.MakeID(homeSite), 4))
	for _, siteIndex := range []int{originSite, homeSite, homeSite} {
		scenario.replaceSite(siteIndex)
		scenario.RunFor(witnessDelay)
	}
	_, err := scenario.Settle(makeFile(raise, order))
	match := regexp.MustCompile(`grant_id="([^"]+)" quantity=4 reference="([^"]+)"`).FindStringSubmatch(fmt.Sprint(err))
	scenario.require(match != nil, "err=%v, expected a deficit that names a grant", err)
	scenario.settle(makeFile(raise, order, makeSoldOperatorLine(match[1], match[2], 4)))
	scenario.expectLimitAndUnallocated(showPool, 94, 0)
}

func makeSoldOperatorLine(id, reference string, quantity int64) disaster.OrderLine {
	request := makeGrant(id, quantity)
	request.Reference = reference
	return makeNextLine(makeLine(request), makeRelease(id, "", 0))
}
