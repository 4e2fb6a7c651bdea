package clusterstatus

import (
	"fmt"
	"strings"
	"time"

	"github.com/escrowd/escrowd/api"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// maxCopyLag exceeds the time in which a leader replaces a failed holder.
const maxCopyLag = 10 * time.Second

func (survey *survey) describeCopy(id topology.ShardID) (*api.CopyStatus, api.Finding) {
	reported := survey.shards[id].findNewestReplica().Copy
	if reported == nil {
		return nil, api.Finding{}
	}
	status := &api.CopyStatus{LagMillis: reported.Lag.Milliseconds(), LagBytes: reported.LagBytes}
	if reported.HasHolder {
		status.Holder = survey.cluster.FormatNode(reported.Holder)
	}
	shards := []string{survey.cluster.FormatShard(id)}
	switch {
	case len(reported.DivergedHolders) > 0:
		return status, api.Finding{
			Shards: shards, Problem: fmt.Sprintf("lost commits: the off-site copy on nodes=%s has writes that the shard lacks", strings.Join(survey.formatNodes(reported.DivergedHolders), ",")),
			Action: "Keep that copy. Run `escrowd cluster recover --force` for the shard now, because it can oversell.", Runbook: "diverged-copy",
		}
	case reported.Lag > maxCopyLag:
		return status, api.Finding{
			Shards: shards, Problem: fmt.Sprintf("unprotected: the off-site copy lags by over %v", maxCopyLag),
			Action: "Wait while lag_bytes falls. Otherwise, check the links to the other sites, and their disks.", Runbook: "lagging-copy",
		}
	}
	return status, api.Finding{}
}
