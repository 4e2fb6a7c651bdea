package config

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// foldHostLabel is only for comparisons. The exact labels select the placement that nodes have stored.
func foldHostLabel(label string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsSpace(character) || unicode.Is(unicode.Cf, character) {
			return -1
		}
		return unicode.ToLower(character)
	}, label)
}

// checkNewHostLabel accepts a label that one of nodes already has.
func checkNewHostLabel(nodes []topology.Node, label string) error {
	if slices.ContainsFunc(nodes, func(node topology.Node) bool { return node.Host == label }) {
		return nil
	}
	foldedLabel := foldHostLabel(label)
	for _, node := range nodes {
		if !node.IsRemoved() && foldHostLabel(node.Host) == foldedLabel {
			return fmt.Errorf("host=%+q differs only by spaces, invisible characters or case from host=%+q of node=%s, so one machine could hold two replicas of a shard; "+
				"in a running cluster, drain and remove one of the nodes", label, node.Host, node.Name)
		}
	}
	return nil
}

// CheckHostLabels reports two spellings of one label in a site, except among the nodes of previous, which may be nil.
// Validate omits this check, because a cluster that has such labels cannot change them, and must still start.
func CheckHostLabels(previous, cluster *topology.Cluster) error {
	for siteIndex, site := range cluster.Sites {
		firstIndex := 0
		if previous != nil && siteIndex < len(previous.Sites) {
			firstIndex = len(previous.Sites[siteIndex].Nodes)
		}
		for index, node := range site.Nodes {
			if index < firstIndex || node.IsRemoved() {
				continue
			}
			if err := checkNewHostLabel(site.Nodes[:index], node.Host); err != nil {
				return fmt.Errorf("sites[%d].nodes[%d].%w", siteIndex, index, err)
			}
		}
	}
	return nil
}
