package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/escrowd/escrowd/client"
)

func printClusterStatus(ctx context.Context, remote *remote, _ []string) error {
	status, err := remote.GetClusterStatus(ctx)
	if err != nil {
		return err
	}
	tables := []*table{makeNodeTable(&status), makeVersionTable(&status)}
	if positions := makePositionTable(status.Shards); len(positions.rows) > 0 {
		tables = append(tables, positions)
	}
	return errors.Join(remote.printResult(status, append(tables, makeSiteTable(&status))...), makeFindingsError(status.Findings))
}

func makeNodeTable(status *client.ClusterStatus) *table {
	ledShards, votedShards, links := map[string][]string{}, map[string][]string{}, map[string]string{status.Node: "self"}
	for _, shard := range status.Shards {
		ledShards[shard.Leader] = append(ledShards[shard.Leader], shard.Name)
		for _, voter := range shard.Voters {
			votedShards[voter] = append(votedShards[voter], shard.Name)
		}
	}
	for _, link := range status.Links {
		links[link.To] = formatLink(link)
	}
	nodes := &table{header: "NODE\tSITE\tHOST\tURL\tDRAINED\tLEADS\tVOTES IN\tSTATE\tVERSION\tLINK"}
	for _, node := range status.Nodes {
		if node.State == client.NodeUnreachable {
			delete(links, node.Name) // The transport may still be trying a relay.
		}
		nodes.addRow(node.Name, node.Site, node.Host, node.URL, node.Drained, formatNames(ledShards[node.Name]), formatNames(votedShards[node.Name]),
			node.State, cmp.Or(node.Version, "-"), cmp.Or(links[node.Name], "-"))
	}
	return nodes
}

// makeVersionTable has one row for each range of cluster versions that responding nodes support.
func makeVersionTable(status *client.ClusterStatus) *table {
	nodeCounts := map[string]int{}
	for _, node := range status.Nodes {
		if node.State != client.NodeUnreachable {
			nodeCounts[fmt.Sprintf("%d-%d", node.MinClusterVersion, node.MaxClusterVersion)]++
		}
	}
	versions := &table{header: "CLUSTER VERSION\tSUPPORTED\tNODES"}
	for _, supported := range slices.Sorted(maps.Keys(nodeCounts)) {
		versions.addRow(status.ClusterVersion, supported, nodeCounts[supported])
	}
	return versions
}

// makePositionTable lists every position of the stopped shards, and the other replicas that have a problem.
func makePositionTable(shards []client.ShardStatus) *table {
	positions := &table{header: "SHARD\tNODE\tROLE\tTERM\tINDEX\tPROVEN\tAGE\tPROBLEM"}
	for _, shard := range shards {
		for _, position := range shard.Positions {
			if shard.State != client.ShardStopped && position.Problem == "" {
				continue
			}
			proven, age := "-", "-"
			if position.Role != "witness" {
				proven = fmt.Sprint(position.Proven)
			}
			if position.AgeMillis != 0 {
				age = (time.Duration(position.AgeMillis) * time.Millisecond).Round(time.Second).String()
			}
			positions.addRow(shard.Name, position.Node, position.Role, position.Term, position.Index, proven, age, cmp.Or(position.Problem, "-"))
		}
	}
	return positions
}

func makeSiteTable(status *client.ClusterStatus) *table {
	nodeCounts, readyCounts, servingCounts := map[string]int{}, map[string]int{}, map[string]int{}
	for _, node := range status.Nodes {
		if nodeCounts[node.Site]++; node.State == client.NodeReady {
			readyCounts[node.Site]++
		}
	}
	copyLags := map[string]int64{}
	for _, shard := range status.Shards {
		if shard.IsServing() {
			servingCounts[shard.Site]++
		}
		if shard.Copy != nil {
			copyLags[shard.Site] = max(copyLags[shard.Site], shard.Copy.LagMillis)
		}
	}
	sites := &table{header: "SITE\tNODES READY\tSHARDS SERVING\tCOPY LAG"}
	for _, site := range status.Sites {
		copyLag := "-"
		if lagMillis, isKnown := copyLags[site.Name]; isKnown {
			copyLag = (time.Duration(lagMillis) * time.Millisecond).String()
		}
		sites.addRow(site.Name, fmt.Sprintf("%d/%d", readyCounts[site.Name], nodeCounts[site.Name]), fmt.Sprintf("%d/%d", servingCounts[site.Name], site.ShardCount), copyLag)
	}
	return sites
}

// makeFindingsError returns nil if there are no findings.
func makeFindingsError(findings []client.Finding) error {
	if len(findings) == 0 {
		return nil
	}
	var text strings.Builder
	for _, finding := range findings {
		subject := "shards=" + formatNames(finding.Shards)
		if len(finding.Nodes) > 0 {
			subject = "nodes=" + formatNames(finding.Nodes)
		}
		fmt.Fprintf(&text, "\n%s %s\n  %s See docs/runbook.md#%s", subject, finding.Problem, finding.Action, finding.Runbook)
	}
	return fmt.Errorf("%w:%s", errDegraded, &text)
}

func formatNames(names []string) string { return cmp.Or(strings.Join(names, ","), "-") }

func formatLink(link client.Link) string {
	switch {
	case !link.Reachable:
		return "unreachable"
	case link.Relayed:
		return fmt.Sprintf("%.1f ms, relayed", link.RoundTripMillis)
	default:
		return fmt.Sprintf("%.1f ms", link.RoundTripMillis)
	}
}
