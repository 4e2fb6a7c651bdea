// Package proof decides when a shard's leader requests, renews, grants and invalidates the leases that prove a pool
// to be sold out. Package lease keeps every such choice safe. The reasons for the values are in journal/instant-leases.md.
package proof

import (
	"cmp"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/escrow/broker"
	"github.com/escrowd/escrowd/internal/escrow/lease"
	"github.com/escrowd/escrowd/internal/escrow/release"
)

// Prover is the state that all pools of one shard's leader share.
type Prover struct {
	tree   *broker.Tree
	leader *lease.Leader
	// roundTrips is keyed by site index.
	roundTrips map[int]time.Duration
	// targetBuffer backs the Targets of the latest GetReleaseRouter.
	targetBuffer []release.Target
}

// NewProver returns the state for one term.
func NewProver(tree *broker.Tree, leader *lease.Leader) *Prover {
	return &Prover{tree: tree, leader: leader, roundTrips: map[int]time.Duration{}}
}

// GetRoundTrip returns the estimate for a site, which is 0 for the own one.
func (prover *Prover) GetRoundTrip(siteIndex int) time.Duration {
	if siteIndex == prover.tree.GetSiteIndex() {
		return 0
	}
	return cmp.Or(prover.roundTrips[siteIndex], timing.SiteRoundTrip)
}

// recordRoundTrip follows a longer sample only slowly, since that may include a commit or a failover.
func (prover *Prover) recordRoundTrip(siteIndex int, sample time.Duration) {
	const smoothingFactor = 8
	if estimate := cmp.Or(prover.roundTrips[siteIndex], sample); sample > 0 {
		prover.roundTrips[siteIndex] = min(sample, estimate+(sample-estimate)/smoothingFactor)
	}
}
