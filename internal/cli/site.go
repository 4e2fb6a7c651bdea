package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const (
	maxNodesPerHost = 1000
	siteRisk        = `The site gets its shards as in "escrowd init", and decides only ids that name it. It can never be removed.
` + growthSteps
)

// siteOptions holds the flags that describe a new site.
type siteOptions struct {
	nodesPerHost   int
	maxBrokerCount int
}

func newSiteCommand() *cobra.Command {
	var options siteOptions
	add := newNodePlacementCommand("add SITE=HOST,HOST,HOST", "Add a site, and issue its certificates", siteRisk, cobra.ExactArgs(1),
		func(file *config.File, arguments []string, basePort int) ([]topology.Node, error) {
			return options.appendSite(file.Cluster, arguments[0], basePort, file.Cluster.GetMapVersion()+1)
		})
	options.addFlags(add)
	return newCommandGroup("site", "Add sites by editing the configuration file", add)
}

func (options *siteOptions) addFlags(command *cobra.Command) {
	command.Flags().IntVar(&options.nodesPerHost, "nodes-per-host", 1, "number of nodes on each host")
	command.Flags().IntVar(&options.maxBrokerCount, "brokers", config.DefaultMaxBrokerCount, "largest number of a site's shards that broker pools")
}

// appendSite adds the site that argument describes, and returns its nodes.
func (options *siteOptions) appendSite(cluster *topology.Cluster, argument string, basePort int, mapVersion uint32) ([]topology.Node, error) {
	if options.nodesPerHost < 1 || options.nodesPerHost > maxNodesPerHost {
		return nil, fmt.Errorf("--nodes-per-host=%d must be from 1 to %d", options.nodesPerHost, maxNodesPerHost)
	}
	if options.maxBrokerCount < 1 {
		return nil, fmt.Errorf("--brokers=%d must be positive", options.maxBrokerCount)
	}
	name, hostList, found := strings.Cut(argument, "=")
	if !found {
		return nil, fmt.Errorf("argument=%q must have the form SITE=HOST,HOST,HOST", argument)
	}
	hosts, siteIndex := strings.Split(hostList, ","), len(cluster.Sites)
	nodeCount := len(hosts) * options.nodesPerHost
	cluster.Sites = append(cluster.Sites, config.MakeSite(name, nodeCount, options.maxBrokerCount))
	site := &cluster.Sites[siteIndex]
	site.MapVersion = mapVersion
	// Replicas go to neighbours in the node list and brokers to its start, so neighbours must be on different hosts.
	for index := range nodeCount {
		if _, err := config.AppendNode(cluster, siteIndex, strings.TrimSpace(hosts[index%len(hosts)]), basePort); err != nil {
			return nil, fmt.Errorf("site=%s: %w", name, err)
		}
	}
	return site.Nodes, nil
}
