package clusterstatus

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/escrowd/escrowd/api"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// maxCopyLag exceeds the time in which a leader replaces a failed holder.
const maxCopyLag = 10 * time.Second

const unprotectedPrefix = "unprotected: "

// HasOnlyCopyProblems reports whether status has findings, each of which is an api.CopyStatus.Problem, and every node has responded.
func HasOnlyCopyProblems(status *api.ClusterStatus) bool {
	isOtherFinding := func(finding api.Finding) bool {
		return finding.Problem != unprotectedPrefix+missingCopyProblem && finding.Problem != unprotectedPrefix+missingRecordProblem
	}
	return len(status.Findings) > 0 && !slices.ContainsFunc(status.Findings, isOtherFinding) &&
		!slices.ContainsFunc(status.Nodes, func(node api.NodeStatus) bool { return node.State == api.NodeUnreachable })
}

func (survey *survey) describeCopy(id topology.ShardID) (*api.CopyStatus, api.Finding) {
	reported := survey.shards[id].findNewestReplica().Copy
	if reported == nil {
		return nil, api.Finding{}
	}
	status := &api.CopyStatus{LagMillis: reported.Lag.Milliseconds(), LagBytes: reported.LagBytes, Problem: survey.findCopyProblem(id, reported)}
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
	case status.Problem != "":
		return status, api.Finding{
			Shards: shards, Problem: unprotectedPrefix + status.Problem,
			Action: "Do not stop, empty or remove any node of the other sites until it is repaired. If it lasts, check their links and disks.", Runbook: "lagging-copy",
		}
	case reported.LacksDistantSpace:
		return status, api.Finding{
			Shards: shards, Problem: unprotectedPrefix + "the off-site copy is in the shard's own region, because a distant site lacks disk space",
			Action: "Grow the disks of the distant sites. The copy then moves within a minute.", Runbook: "full-disk",
		}
	}
	return status, api.Finding{}
}
