package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/cluster/credentials"
)

const (
	removeRisk = `Removal is permanent, and every node disconnects from the removed one. So the command first asks the
running cluster, and waits up to --timeout until every shard serves and none has the node as a voter,
and the off-site copies of the other sites' shards are complete without it.`
	removalPollInterval = time.Second
)

func newNodeRemoveCommand() *cobra.Command {
	command := &cobra.Command{Use: "remove NODE", Short: "Remove a drained node permanently", Long: removeRisk, Args: cobra.ExactArgs(1)}
	var values remoteFlags
	flags := command.Flags()
	flags.StringSliceVar(&values.urls, "url", nil, "URLs of one or more nodes (default: those in the configuration file)")
	flags.StringVar(&values.caFile, "ca-file", "", "the CA certificate of those URLs (default: the one in the configuration file)")
	flags.StringVar(&values.tokenFile, "token-file", "", "file that holds a bearer token (default: $ESCROWD_TOKEN, or private/read.token)")
	flags.DurationVar(&values.timeout, "timeout", 30*time.Second, "how long to wait until no shard needs the node")
	return bindConfigAction(command, func(command *cobra.Command, file *config.File, arguments []string) error {
		if err := markRemoved(file, arguments[0]); err != nil {
			return err
		}
		values.applyFileDefaults(file)
		err := values.runAction(command, arguments, func(ctx context.Context, remote *remote, _ []string) error {
			return waitUntilRemovable(ctx, remote, file.Cluster.ID, arguments[0])
		})
		if err != nil {
			return fmt.Errorf("node=%s was not removed: %w", arguments[0], err)
		}
		// Another command may have edited the file during the wait.
		return config.Edit(file.Path, func(file *config.File) error {
			if err := markRemoved(file, arguments[0]); err != nil {
				return err
			}
			return saveNodeChange(command, file, arguments[0])
		})
	})
}

func markRemoved(file *config.File, name string) error {
	id, err := file.FindNode(name)
	if err != nil {
		return err
	}
	node := file.Cluster.GetNode(id)
	if !node.Drained {
		return fmt.Errorf("node=%s is not drained; run `escrowd node drain` first", name)
	}
	node.ClientAddress, node.PeerAddress = "", ""
	return nil
}

// applyFileDefaults points the unset flags at the cluster that file describes.
func (flags *remoteFlags) applyFileDefaults(file *config.File) {
	scheme := "http://"
	if file.Security != nil {
		scheme, flags.caFile = "https://", cmp.Or(flags.caFile, file.ResolvePath(file.Security.CAFile))
		if flags.tokenFile == "" && os.Getenv("ESCROWD_TOKEN") == "" {
			flags.tokenFile = file.ResolvePath(filepath.Join(credentials.PrivateDirectory, "read.token"))
		}
	}
	if len(flags.urls) > 0 {
		return
	}
	for _, id := range file.Cluster.ListNodes() {
		if node := file.Cluster.GetNode(id); !node.Drained {
			flags.urls = append(flags.urls, scheme+node.ClientAddress)
		}
	}
}

func waitUntilRemovable(ctx context.Context, remote *remote, clusterID, name string) (refusal error) {
	for ; ; time.Sleep(removalPollInterval) {
		status, err := remote.GetClusterStatus(ctx)
		if err != nil {
			return cmp.Or(refusal, err)
		}
		if status.ID != clusterID {
			return fmt.Errorf("the responding node has cluster_id=%q: expected %q", status.ID, clusterID)
		}
		if refusal = checkRemoval(&status, name); refusal == nil {
			return nil
		}
	}
}

// checkRemoval requires the shards of every site to serve, because the recovery of any may need the node as a witness.
func checkRemoval(status *client.ClusterStatus, name string) error {
	var stoppedShards, votedShards, unprotectedShards []string
	for _, shard := range status.Shards {
		if shard.Unregistered { // It has no records, but its creation needs every voter.
			if slices.Contains(shard.Voters, name) {
				return fmt.Errorf("%w to create shard=%s; start it or use `escrowd node replace`, and run `escrowd cluster bootstrap`", errNodeNeeded, shard.Name)
			}
			continue
		}
		if mayNeedNodeForCopy(status, &shard, name) {
			unprotectedShards = append(unprotectedShards, shard.Name)
		}
		if !shard.IsServing() {
			stoppedShards = append(stoppedShards, shard.Name)
		} else if slices.Contains(shard.Voters, name) {
			votedShards = append(votedShards, shard.Name)
		}
	}
	var outdatedNodes []string
	if index := slices.IndexFunc(status.Nodes, func(node client.NodeStatus) bool { return node.Name == name }); index >= 0 {
		if outdatedNodes = status.Nodes[index].DrainUnknownAt; !status.Nodes[index].Drained {
			outdatedNodes = []string{status.Node}
		}
	}
	switch {
	case len(stoppedShards) > 0:
		return fmt.Errorf("%w to recover shards=%s; `escrowd cluster status` names the remedy", errNodeNeeded, formatNames(stoppedShards))
	case len(outdatedNodes) > 0: // As a leader, such a node would make it a voter again.
		return fmt.Errorf("%w: nodes=%s are not known to have the drain; copy the file to every host, start, replace or drain those that are down, and finish any upgrade", errNodeNeeded, formatNames(outdatedNodes))
	case len(votedShards) > 0:
		return fmt.Errorf("%w as a voter of shards=%s; check that a spare runs, and repeat the command", errNodeNeeded, formatNames(votedShards))
	case len(unprotectedShards) > 0:
		return fmt.Errorf("%w until other nodes have complete off-site copies of shards=%s; keep it running, and repeat the command with a longer --timeout",
			errNodeNeeded, formatNames(unprotectedShards))
	}
	return nil
}

// mayNeedNodeForCopy reports whether the node may have the only complete off-site copy of shard, or the only record of its holder.
func mayNeedNodeForCopy(status *client.ClusterStatus, shard *client.ShardStatus, name string) bool {
	isRemote := slices.ContainsFunc(status.Nodes, func(node client.NodeStatus) bool { return node.Name == name && node.Site != shard.Site })
	return isRemote && (shard.Copy == nil || shard.Copy.Problem != "" || shard.Copy.Holder == "" || shard.Copy.Holder == name)
}
