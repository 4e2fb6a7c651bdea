package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const (
	addRisk = `Without --shard a node is a spare, which takes over replicas from dead or drained nodes. With it, each
node leads a new shard, which can never be removed. Nodes that are added together replicate each other.
` + growthSteps
	growthSteps = `To create new shards, copy the files, start the new nodes, and run "escrowd cluster bootstrap" at one of them.
Nodes refuse a new node until they have the new file. Edit one copy of the file only: two copies would give
the same id to different nodes.`
	drainRisk = `The node's replicas are copied to other hosts of its site, which loads their disks and network.
Keep it running until it holds no replica; until then, stopping it is one failure for its shards.`
	undrainRisk = `The node may receive replicas again, which loads its site's disks and network while they are copied.`
	replaceRisk = `The node keeps its name and its votes, and gets addresses on HOST. Start it there on its old data
directory if that survives, and otherwise on an empty one. The old machine must stay off. With replicas=1, or if
two voters of a shard move at once, copies of their directories need "escrowd cluster vouch". On another
machine that needs a response from every voter, and from the shard's witnesses.`
)

func newNodeCommand() *cobra.Command {
	return newCommandGroup("node", "Add, replace, drain and remove nodes by editing the configuration file",
		newNodeAddCommand(),
		newNodePlacementCommand("replace NODE HOST", "Move a dead node to a new machine, and issue its certificate", replaceRisk, cobra.ExactArgs(2), moveNode),
		newNodeEditCommand("drain", "Move every replica off a node", drainRisk, drainNode),
		newNodeEditCommand("undrain", "Let a drained node hold replicas again", undrainRisk, func(cluster *topology.Cluster, id topology.NodeID) error {
			cluster.GetNode(id).Drained = false
			return nil
		}),
		newNodeRemoveCommand(),
	)
}

func drainNode(cluster *topology.Cluster, id topology.NodeID) error {
	node := cluster.GetNode(id)
	if _, hasShard := cluster.FindPreferredShard(id); cluster.ReplicaCount == 1 && hasShard {
		return fmt.Errorf("node=%s holds the only copy of its shard, and with replicas=1 nothing is moved; "+
			"stop it, copy its data directory, use `escrowd node replace`, and vouch for the copy", node.Name)
	}
	node.Drained = true
	return nil
}

// nodePlacer gives addresses to the nodes that arguments describe, and returns those nodes.
type nodePlacer func(file *config.File, arguments []string, basePort int) ([]topology.Node, error)

type nodeAddOptions struct {
	addsShards bool
	hostLabel  string
}

func newNodeAddCommand() *cobra.Command {
	var options nodeAddOptions
	command := newNodePlacementCommand("add SITE HOST...", "Add a node on each host, and issue its certificate", addRisk, cobra.MinimumNArgs(2), options.addNodes)
	command.Flags().BoolVar(&options.addsShards, "shard", false, "give each node a new shard")
	command.Flags().StringVar(&options.hostLabel, "host-label", "", "the node's failure domain, which all nodes of one machine must share (default: derived from HOST)")
	return command
}

func (options *nodeAddOptions) addNodes(file *config.File, arguments []string, basePort int) ([]topology.Node, error) {
	siteName, hosts := arguments[0], arguments[1:]
	if options.hostLabel != "" && slices.ContainsFunc(hosts, func(host string) bool { return host != hosts[0] }) {
		return nil, fmt.Errorf("--host-label=%q names one machine, but hosts=%q differ; add each with its own command", options.hostLabel, hosts)
	}
	siteIndex, found := file.Cluster.FindSite(siteName)
	if !found {
		return nil, fmt.Errorf("%s: site=%q is not listed; `escrowd site add` adds one", file.Path, siteName)
	}
	site := &file.Cluster.Sites[siteIndex]
	firstIndex := len(site.Nodes)
	for _, host := range hosts {
		if _, err := config.AppendLabeledNode(file.Cluster, siteIndex, host, options.hostLabel, basePort); err != nil {
			return nil, err
		}
	}
	if options.addsShards {
		file.Cluster.AppendShards(siteIndex, len(hosts))
	}
	return site.Nodes[firstIndex:], nil
}

func moveNode(file *config.File, arguments []string, basePort int) ([]topology.Node, error) {
	id, err := file.FindNode(arguments[0])
	if err != nil {
		return nil, err
	}
	err = config.MoveNode(file.Cluster, id, arguments[1], basePort)
	return []topology.Node{*file.Cluster.GetNode(id)}, err
}

func newNodePlacementCommand(use, short, risk string, checkArguments cobra.PositionalArgs, placeNodes nodePlacer) *cobra.Command {
	command := &cobra.Command{Use: use, Short: short, Long: risk, Args: checkArguments}
	basePort := command.Flags().Int("base-port", 0, "the node takes the host's first two unused ports from here (default: the cluster's lowest port)")
	getAuthorityPath := addAuthorityFlag(command)
	return bindConfigEdit(command, func(command *cobra.Command, file *config.File, arguments []string) error {
		if !command.Flags().Changed("base-port") {
			*basePort = config.FindBasePort(file.Cluster)
		}
		previousMapVersion := file.Cluster.GetMapVersion()
		nodes, err := placeNodes(file, arguments, *basePort)
		if err != nil {
			return err
		}
		if err := file.Validate(); err != nil {
			return err
		}
		var names []string
		for _, node := range nodes {
			names = append(names, node.Name)
		}
		if file.Security != nil {
			if err := issueCertificates(command, file, getAuthorityPath(file), names, credentials.DefaultValidity); err != nil {
				return err
			}
		}
		if file.Cluster.GetMapVersion() > previousMapVersion {
			if err := limitCreatedMapVersion(file, previousMapVersion); err != nil {
				return err
			}
		}
		for _, node := range nodes {
			fmt.Fprintf(command.OutOrStdout(), "Node %s listens on %s for clients, and on %s for nodes. Its host label is %s.\n",
				node.Name, node.ClientAddress, node.PeerAddress, node.Host)
		}
		return saveNodeChange(command, file, strings.Join(names, ", "))
	})
}

func newNodeEditCommand(verb, short, risk string, edit func(*topology.Cluster, topology.NodeID) error) *cobra.Command {
	command := &cobra.Command{Use: verb + " NODE", Short: short, Long: risk, Args: cobra.ExactArgs(1)}
	return bindConfigEdit(command, func(command *cobra.Command, file *config.File, arguments []string) error {
		id, err := file.FindNode(arguments[0])
		if err != nil {
			return err
		}
		if err := edit(file.Cluster, id); err != nil {
			return err
		}
		return saveNodeChange(command, file, arguments[0])
	})
}

func saveNodeChange(command *cobra.Command, file *config.File, nodeName string) error {
	if err := file.Save(); err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "Updated %s for node %s. Copy it to every host; running nodes reload it within 2 s.\n\n%s\n",
		file.Path, nodeName, command.Long)
	return nil
}
