package cli

import (
	"fmt"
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
directory if that survives, and otherwise on an empty one. The old machine must stay off.`
)

func newNodeCommand() *cobra.Command {
	return newCommandGroup("node", "Add, replace, drain and remove nodes by editing the configuration file",
		newNodeAddCommand(),
		newNodePlacementCommand("replace NODE HOST", "Move a dead node to a new machine, and issue its certificate", replaceRisk, cobra.ExactArgs(2), moveNode),
		newNodeEditCommand("drain", "Move every replica off a node", drainRisk, func(node *topology.Node) error {
			node.Drained = true
			return nil
		}),
		newNodeEditCommand("undrain", "Let a drained node hold replicas again", undrainRisk, func(node *topology.Node) error {
			node.Drained = false
			return nil
		}),
		newNodeRemoveCommand(),
	)
}

// nodePlacer gives addresses to the nodes that arguments describe, and returns those nodes.
type nodePlacer func(file *config.File, arguments []string, basePort int) ([]topology.Node, error)

func newNodeAddCommand() *cobra.Command {
	var addsShards bool
	command := newNodePlacementCommand("add SITE HOST...", "Add a node on each host, and issue its certificate", addRisk, cobra.MinimumNArgs(2),
		func(file *config.File, arguments []string, basePort int) ([]topology.Node, error) {
			return addNodes(file, arguments[0], arguments[1:], basePort, addsShards)
		})
	command.Flags().BoolVar(&addsShards, "shard", false, "give each node a new shard")
	return command
}

func addNodes(file *config.File, siteName string, hosts []string, basePort int, addsShards bool) ([]topology.Node, error) {
	siteIndex, found := file.Cluster.FindSite(siteName)
	if !found {
		return nil, fmt.Errorf("%s: site=%q is not listed; `escrowd site add` adds one", file.Path, siteName)
	}
	site := &file.Cluster.Sites[siteIndex]
	firstIndex := len(site.Nodes)
	for _, host := range hosts {
		if _, err := config.AppendNode(file.Cluster, siteIndex, host, basePort); err != nil {
			return nil, err
		}
	}
	if addsShards {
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
	return bindConfigAction(command, func(command *cobra.Command, file *config.File, arguments []string) error {
		if !command.Flags().Changed("base-port") {
			*basePort = config.FindBasePort(file.Cluster)
		}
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
		for _, node := range nodes {
			fmt.Fprintf(command.OutOrStdout(), "Node %s listens on %s for clients, and on %s for nodes.\n", node.Name, node.ClientAddress, node.PeerAddress)
		}
		return saveNodeChange(command, file, strings.Join(names, ", "))
	})
}

func newNodeEditCommand(verb, short, risk string, edit func(*topology.Node) error) *cobra.Command {
	command := &cobra.Command{Use: verb + " NODE", Short: short, Long: risk, Args: cobra.ExactArgs(1)}
	return bindConfigAction(command, func(command *cobra.Command, file *config.File, arguments []string) error {
		id, err := file.FindNode(arguments[0])
		if err != nil {
			return err
		}
		node := file.Cluster.GetNode(id)
		if err := edit(node); err != nil {
			return err
		}
		return saveNodeChange(command, file, node.Name)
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
