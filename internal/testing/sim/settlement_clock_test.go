package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/disaster"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// settleWithWallOffsets offsets the wall clocks of lostSite by siteOffset, and that of the command by commandOffset.
func (scenario *scenario) settleWithWallOffsets(options disaster.SettleOptions, lostSite int, siteOffset, commandOffset time.Duration) {
	scenario.t.Helper()
	for _, node := range scenario.ListSiteNodes(lostSite) {
		scenario.SetWallOffset(node, siteOffset)
	}
	coordinator := scenario.newCoordinator()
	coordinator.WallClockOrigin = coordinator.WallClockOrigin.Add(commandOffset)
	_, err := coordinator.Settle(options)
	scenario.require(err == nil, "siteOffset=%v commandOffset=%v: %v", siteOffset, commandOffset, err)
	scenario.resumeStateChecks()
}

func TestSettlementKeepsAHoldForItsTTLOnAnyWallClocks(t *testing.T) {
	t.Parallel()
	const ttl = 30 * time.Second
	for _, offsets := range [][2]time.Duration{{0, 0}, {time.Hour, 0}, {ttl / 2, 0}, {time.Hour, time.Hour}, {0, -time.Hour}} {
		scenario, lostSite, _ := newCutOffSite(t, 1, false)
		kept, abandoned := makeHold(scenario.MakeID(lostSite), 4, ttl), makeHold(scenario.MakeID(lostSite), 2, ttl)
		dueAt := scenario.GetTime() + ttl
		scenario.expectCode(protocol.CodeOK, lostSite, kept)
		scenario.expectCode(protocol.CodeOK, lostSite, abandoned)
		scenario.replaceSite(lostSite)
		scenario.settleWithWallOffsets(disaster.SettleOptions{Lines: scenario.ListLines()}, lostSite, offsets[0], offsets[1])
		settledAt := scenario.GetTime()
		scenario.RunFor(dueAt - time.Second - settledAt)
		confirm := scenario.Execute(lostSite, protocol.Request{Operation: protocol.OperationConfirm, ID: kept.ID})
		scenario.require(confirm.Response.Code == protocol.CodeOK, "offsets=%v: %v, expected a confirmed hold", offsets, confirm)
		if offsets[1] < 0 { // A clock that is behind restarts the TTL, and no more.
			dueAt = settledAt + ttl
		}
		scenario.RunFor(dueAt + time.Second - scenario.GetTime())
		scenario.expectUnits(4, 0)
	}
}

func TestSettlementExpiresAResoldHoldOnAWallClockThatIsBehind(t *testing.T) {
	t.Parallel()
	for bits := range 4 {
		assumesSold, offsets := bits&1 != 0, [2]time.Duration{}
		offsets[bits>>1] = -time.Hour
		scenario, lostSite, _ := newCutOffSite(t, 1, false)
		hold := makeHold(scenario.MakeID(lostSite), 30, time.Second)
		file := makeFile(scenario.recordWrite(lostSite, hold))
		scenario.RunFor(3 * time.Second)
		if resale := scenario.recordWrite(lostSite, makeGrant(scenario.MakeID(lostSite), 30)); !assumesSold {
			file = makeFile(file.Lines.Orders[0], resale)
		}
		scenario.replaceSite(lostSite)
		file.AssumesSold = assumesSold
		scenario.settleWithWallOffsets(file, lostSite, offsets[0], offsets[1])
		scenario.expectOrder(hold.ID, protocol.StateExpired, 0)
		scenario.expectUnits(30, 0)
	}
}

// See journal/bug-settlement-trusted-one-wall-clock.md.
func TestKnownBugSettlementExpiresAHoldIfEveryWallClockIsAhead(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "-> expired", func(t *testing.T) {
		scenario, lostSite, _ := newCutOffSite(t, 1, false)
		hold := makeHold(scenario.MakeID(lostSite), 4, time.Minute)
		file := makeFile(scenario.recordWrite(lostSite, hold))
		scenario.replaceSite(lostSite)
		for _, node := range scenario.cluster.ListNodes() {
			scenario.SetWallOffset(node, time.Hour)
		}
		scenario.settleWithWallOffsets(file, lostSite, time.Hour, time.Hour)
		scenario.expectCode(protocol.CodeOK, lostSite, protocol.Request{Operation: protocol.OperationConfirm, ID: hold.ID})
	})
}
