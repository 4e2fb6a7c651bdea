package shard

import (
	"errors"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/replication/recovery"
)

func TestTimeoutsAgree(t *testing.T) {
	replacementTimeout := Tuning{}.applyDefaults().ReplacementTimeout
	lastCampaign := electionTimeout + 2*rankDelay + electionJitter
	err := errors.Join(
		timing.RequireBelow(2*tickInterval, responsiveTimeout, "one lost heartbeat would make a follower unresponsive"),
		timing.RequireBelow(tickInterval, overdueTimeout, "one lost heartbeat would start an election"),
		timing.RequireBelow(electionJitter, rankDelay, "successive ranks would split the vote"),
		timing.RequireBelow(chunkTimeout, overdueTimeout, "a snapshot chunk would delay a heartbeat until an election"),
		timing.RequireBelow(chunkTimeout+maxChunkPause, uploadTimeout, "a leader would drop an image that is being fetched"),
		timing.RequireBelow(maxStallTimeout+rankDelay+electionJitter, timing.MaxFailoverTime, "the second follower would campaign too late"),
		timing.RequireBelow(quorumCheckTicks*tickInterval, timing.MaxFailoverTime, "a leader would check its quorum too rarely"),
		timing.RequireBelow(3*handOverTimeout, timing.MaxFailoverTime, "a failed hand-over would cost more than a crash"),
		timing.RequireBelow(timing.SiteRoundTrip+lastCampaign, recovery.WitnessTimeout, "one lost request would omit a witness"),
		timing.RequireBelow(recovery.WitnessTimeout+lastCampaign, timing.MaxProgressTime, "a stopped witness would delay a restart for too long"),
		timing.RequireBelow(lastCampaign, recovery.MaxResponseAge, "a vouch would omit a voter that responds to every poll"),
		timing.RequireBelow(reportInterval+2*timing.SiteRoundTrip, recordTimeout, "a witness would be ready before its first report"),
		timing.RequireBelow(electionTimeout<<maxBackoffShift, stallTimeout, "an election would wait for a disk that counts as stalled"),
		timing.RequireBelow(stallTimeout, replacementTimeout, "a voter would be replaced while it counts as healthy"),
	)
	if err != nil {
		t.Error(err)
	}
}
