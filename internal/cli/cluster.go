package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/escrowd/escrowd/client"
)

func newClusterCommand() *cobra.Command {
	group, flags := newRemoteGroup("cluster", "Bootstrap, inspect and repair a running cluster")
	flags.addCommand(group, "status", "Print the nodes and shards, and the first URL's links and replicas", printClusterStatus)
	addBootstrapCommand(group, flags)
	addVouchCommand(group, flags)
	return group
}

func printClusterStatus(ctx context.Context, remote *remote, _ []string) error {
	cluster, err := remote.GetCluster(ctx)
	if err != nil {
		return err
	}
	ledShards, links := map[string][]string{}, map[string]string{cluster.Node: "self"}
	var problems []string
	for _, shard := range cluster.Shards {
		if shard.LeaderMissing {
			problems = append(problems, fmt.Sprintf("shard=%s has no reachable leader", shard.Name))
		} else {
			ledShards[shard.Leader] = append(ledShards[shard.Leader], shard.Name)
		}
	}
	for _, link := range cluster.Links {
		links[link.To] = formatLink(link)
		if !link.Reachable {
			problems = append(problems, fmt.Sprintf("node=%s is unreachable", link.To))
		}
	}
	nodes := &table{header: "NODE\tSITE\tHOST\tURL\tDRAINED\tLEADS\tLINK"}
	for _, node := range cluster.Nodes {
		nodes.addRow(node.Name, node.Site, node.Host, node.URL, node.Drained,
			cmp.Or(strings.Join(ledShards[node.Name], ","), "-"), cmp.Or(links[node.Name], "-"))
	}
	replicas := &table{header: "SHARD\tNODE\tROLE\tTERM\tAPPLIED\tVOTERS\tPROBLEM"}
	for _, replica := range cluster.Replicas {
		replicas.addRow(replica.Shard, cluster.Node, replica.Role, replica.Term, replica.AppliedIndex,
			strings.Join(replica.Voters, ","), cmp.Or(replica.Problem, "-"))
		if replica.Problem != "" {
			problems = append(problems, fmt.Sprintf("shard=%s cannot serve on node=%s", replica.Shard, cluster.Node))
		}
	}
	err = remote.printResult(cluster, nodes, replicas)
	if len(problems) > 0 {
		err = errors.Join(err, fmt.Errorf("%w: %s", errDegraded, strings.Join(problems, "; ")))
	}
	return err
}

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
