package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const (
	addRisk = `The node is a spare: it takes over replicas from dead or drained nodes, and adds no shard.
Nodes refuse it until they have the new file. Add nodes from one copy of the file only: two copies
would give the same node id to different nodes.`
	drainRisk = `The node's replicas are copied to other hosts of its site, which loads their disks and network.
Keep it running until it holds no replica; until then, stopping it is one failure for its shards.`
	undrainRisk = `The node may receive replicas again, which loads its site's disks and network while they are copied.`
	replaceRisk = `The node keeps its name and its votes, and gets addresses on HOST. Start it there on its old data
directory if that survives, and otherwise on an empty one. The old machine must stay off. With replicas=1, or if
two voters of a shard move at once, copies of their directories need "escrowd cluster vouch".`
)

func newNodeCommand() *cobra.Command {
	return newCommandGroup("node", "Add, replace, drain and remove nodes by editing the configuration file",
		newNodeAddCommand(),
		newNodePlacementCommand("replace NODE HOST", "Move a dead node to a new machine, and issue its certificate", replaceRisk, moveNode),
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
	if cluster.ReplicaCount == 1 && cluster.HasShard(topology.ShardID(id)) {
		return fmt.Errorf("node=%s holds the only copy of its shard, and with replicas=1 nothing is moved; "+
			"stop it, copy its data directory, use `escrowd node replace`, and vouch for the copy", node.Name)
	}
	node.Drained = true
	return nil
}

// nodePlacer gives the node that subject selects its addresses on host.
type nodePlacer func(file *config.File, subject, host string, basePort int) (*topology.Node, error)

func newNodeAddCommand() *cobra.Command {
	var label string
	command := newNodePlacementCommand("add SITE HOST", "Add a spare node, and issue its certificate", addRisk,
		func(file *config.File, site, host string, basePort int) (*topology.Node, error) {
			return addNode(file, site, host, label, basePort)
		})
	command.Flags().StringVar(&label, "host-label", "", "the node's failure domain, which all nodes of one machine must share (default: derived from HOST)")
	return command
}

func addNode(file *config.File, site, host, label string, basePort int) (*topology.Node, error) {
	siteIndex, found := file.Cluster.FindSite(site)
	if !found {
		return nil, fmt.Errorf("%s: site=%q is not listed, and sites are fixed at creation", file.Path, site)
	}
	return config.AppendLabeledNode(file.Cluster, siteIndex, host, label, basePort)
}

func moveNode(file *config.File, name, host string, basePort int) (*topology.Node, error) {
	id, err := file.FindNode(name)
	if err != nil {
		return nil, err
	}
	return file.Cluster.GetNode(id), config.MoveNode(file.Cluster, id, host, basePort)
}

func newNodePlacementCommand(use, short, risk string, placeNode nodePlacer) *cobra.Command {
	command := &cobra.Command{Use: use, Short: short, Long: risk, Args: cobra.ExactArgs(2)}
	basePort := command.Flags().Int("base-port", 0, "the node takes the host's first two unused ports from here (default: the cluster's lowest port)")
	getAuthorityPath := addAuthorityFlag(command)
	return bindConfigEdit(command, func(command *cobra.Command, file *config.File, arguments []string) error {
		if !command.Flags().Changed("base-port") {
			*basePort = config.FindBasePort(file.Cluster)
		}
		node, err := placeNode(file, arguments[0], arguments[1], *basePort)
		if err != nil {
			return err
		}
		if err := file.Validate(); err != nil {
			return err
		}
		if file.Security != nil {
			if err := issueCertificates(command, file, getAuthorityPath(file), []string{node.Name}, credentials.DefaultValidity); err != nil {
				return err
			}
		}
		fmt.Fprintf(command.OutOrStdout(), "Node %s listens on %s for clients, and on %s for nodes. Its host label is %s.\n",
			node.Name, node.ClientAddress, node.PeerAddress, node.Host)
		return saveNodeChange(command, file, node.Name)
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
