package core

import (
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/escrow/placement"
)

// placementHost implements placement.Host.
type placementHost struct{ *Pool }

func (host placementHost) GetAccount() *ledger.Pool { return host.account }

func (host placementHost) GetCluster() *topology.Cluster { return host.core.Cluster }

func (host placementHost) GetDetector() protocol.FailureDetector { return host.core.Detector }

func (host placementHost) IsExhausted() bool { return host.proof.bound < placement.ExhaustionThreshold }

func (host placementHost) EstimateMemberUnits(totals *ledger.Link) int64 {
	return host.getLinkTo(totals.Peer).getPeerUnits()
}

func (host placementHost) GetRetainedUnits(now time.Duration) int64 {
	if host.IsBroker() {
		return 3 * host.stock.activity.GetUnits(now) // A prefetch asks for twice the recent units.
	}
	return host.stock.activity.GetUnits(now)
}

func (host placementHost) TransferUnits(to topology.ShardID, units int64) {
	host.getLinkTo(to).sendUnits(units)
}

func (host placementHost) OpenLink(to topology.ShardID) { host.getLinkTo(to).offerUnits(0) }

func (host placementHost) SendMessage(to topology.ShardID, message protocol.PlacementMessage) {
	host.core.SendPlacement(to, message)
}

func (host placementHost) SendMemberReport(time.Duration) { host.getLinkTo(host.broker).queueRecord() }
