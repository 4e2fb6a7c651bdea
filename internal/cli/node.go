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
	removeRisk  = `Removal is permanent, and every node disconnects from the removed one. This command cannot see
whether replicas remain on it: each that does counts as failed until it is replaced, and with
replicas=1 its shard is lost. Check GET /v1/cluster before you distribute the file.`
)

func newNodeCommand() *cobra.Command {
	return newCommandGroup("node", "Add, drain and remove nodes by editing the configuration file",
		newNodeAddCommand(),
		newNodeEditCommand("drain", "Move every replica off a node", drainRisk, func(node *topology.Node) error {
			node.Drained = true
			return nil
		}),
		newNodeEditCommand("undrain", "Let a drained node hold replicas again", undrainRisk, func(node *topology.Node) error {
			node.Drained = false
			return nil
		}),
		newNodeEditCommand("remove", "Remove a drained node permanently", removeRisk, func(node *topology.Node) error {
			if !node.Drained {
				return fmt.Errorf("node=%s is not drained; drain it and wait until it holds no replica", node.Name)
			}
			node.ClientAddress, node.PeerAddress = "", ""
			return nil
		}),
	)
}

func newNodeAddCommand() *cobra.Command {
	command := &cobra.Command{Use: "add SITE HOST", Short: "Add a spare node, and issue its certificate", Long: addRisk, Args: cobra.ExactArgs(2)}
	basePort := command.Flags().Int("base-port", config.DefaultBasePort, "the node takes the host's first two unused ports from here")
	getAuthorityPath := addAuthorityFlag(command)
	return bindConfigAction(command, func(command *cobra.Command, file *config.File, arguments []string) error {
		siteIndex, found := file.Cluster.FindSite(arguments[0])
		if !found {
			return fmt.Errorf("%s: site=%q is not listed, and sites are fixed at creation", file.Path, arguments[0])
		}
		node, err := config.AppendNode(file.Cluster, siteIndex, arguments[1], *basePort)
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
		return saveNodeChange(command, file, node)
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
		return saveNodeChange(command, file, node)
	})
}

func saveNodeChange(command *cobra.Command, file *config.File, node *topology.Node) error {
	if err := file.Save(); err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "Updated %s for node %s. Copy it to every host; running nodes reload it within 2 s.\n\n%s\n",
		file.Path, node.Name, command.Long)
	return nil
}
