package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/escrowd/escrowd/client"
)

const (
	vouchRisk = `Resume the shards that are stalled because a machine rebooted while another voter, or too many witnesses,
did not respond. With --site it vouches on every node for every such shard; otherwise only for NODE's replica of SHARD
(such as fra/0). It succeeds only if it has vouched and those shards then serve.

Risk: if a responding node's data directory was wiped, restored or damaged, acknowledged grants can be lost and
a pool can be oversold. So can a moved node that returns to its former machine: empty that directory first.
Bringing the other nodes back is always safe; prefer that.`

	nodeViewTimeout   = 2 * time.Second
	vouchPollInterval = 200 * time.Millisecond
	// vouchEffectTimeout outlasts an election after the last vouch.
	vouchEffectTimeout = 5 * time.Second
)

var errNothingVouched = errors.New("no shard needed a vouch")

// shardState is a row of the command's result.
type shardState struct {
	Shard     string `json:"shard"`
	IsServing bool   `json:"serving"`
	// VouchedNodes have accepted a vouch, and waitingNodes would.
	VouchedNodes []string `json:"vouched_nodes"`
	waitingNodes []string
	Problem      string `json:"problem,omitempty"`
}

func addVouchCommand(group *cobra.Command, flags *remoteFlags) {
	var site string
	var acceptsRisk bool
	command := flags.addCommand(group, "vouch {--site SITE | NODE SHARD}", "Resume stalled shards by trusting the responding nodes' disks",
		func(ctx context.Context, remote *remote, arguments []string) error {
			if !acceptsRisk {
				return fmt.Errorf("--accept-risk is required\n\n%s", vouchRisk)
			}
			operation := &vouchOperation{remote: remote, site: site, vouchedNodes: map[string][]string{}}
			if site == "" {
				operation.onlyShard = arguments[1]
				operation.site, _, _ = strings.Cut(arguments[1], "/")
				if err := operation.vouchForReplica(ctx, arguments[0], arguments[1]); err != nil {
					return err
				}
			}
			return operation.resumeShards(ctx)
		})
	command.Long = vouchRisk
	command.Args = func(_ *cobra.Command, arguments []string) error {
		if (site == "" && len(arguments) != 2) || (site != "" && len(arguments) != 0) {
			return fmt.Errorf("expected either --site SITE or the arguments NODE SHARD, but got site=%q and arguments=%q", site, arguments)
		}
		return nil
	}
	command.Flags().StringVar(&site, "site", "", "`name` of the site whose stalled shards to resume")
	command.Flags().BoolVar(&acceptsRisk, "accept-risk", false, "state that no disk was wiped, restored or damaged")
}

type vouchOperation struct {
	*remote
	site string
	// onlyShard is set if the operator has named one replica.
	onlyShard    string
	vouchedNodes map[string][]string // By shard.
}

func (operation *vouchOperation) vouchForReplica(ctx context.Context, node, shard string) error {
	err := operation.Vouch(ctx, node, shard)
	if err == nil && !slices.Contains(operation.vouchedNodes[shard], node) {
		operation.vouchedNodes[shard] = append(operation.vouchedNodes[shard], node)
	}
	return err
}

// resumeShards vouches until the shards serve, or none has accepted a new vouch for vouchEffectTimeout.
func (operation *vouchOperation) resumeShards(ctx context.Context) error {
	for deadline := time.Now().Add(vouchEffectTimeout); ; time.Sleep(vouchPollInterval) {
		isLastRead := time.Now().After(deadline)
		shards, err := operation.readShards(ctx)
		if err != nil {
			return err
		}
		if isLastRead || !slices.ContainsFunc(shards, func(shard shardState) bool { return !shard.IsServing }) {
			return operation.printShards(shards)
		}
		for _, shard := range shards {
			for _, node := range shard.waitingNodes {
				if shard.IsServing || operation.onlyShard != "" || slices.Contains(shard.VouchedNodes, node) {
					continue
				}
				// A refusal means that the replica's state has changed, which the next read shows.
				if err := operation.vouchForReplica(ctx, node, shard.Shard); err == nil {
					deadline = time.Now().Add(vouchEffectTimeout)
				} else if GetExitCode(err) != exitRefused {
					return err
				}
			}
		}
	}
}

// readShards returns the shards that do not serve or have been vouched for, as the site's responding nodes see them.
func (operation *vouchOperation) readShards(ctx context.Context) (shards []shardState, err error) {
	cluster, err := operation.GetCluster(ctx)
	if err != nil {
		return nil, err
	}
	nodes := slices.DeleteFunc(cluster.Nodes, func(node client.Node) bool { return node.Site != operation.site })
	if len(nodes) == 0 {
		return nil, fmt.Errorf("site=%q is not in the cluster", operation.site)
	}
	views := operation.readNodeViews(ctx, nodes)
	for _, shard := range cluster.Shards {
		if shard.Site == operation.site && shard.Name == cmp.Or(operation.onlyShard, shard.Name) {
			state := summarizeShard(shard.Name, views)
			if state.VouchedNodes = operation.vouchedNodes[shard.Name]; !state.IsServing || len(state.VouchedNodes) > 0 {
				shards = append(shards, state)
			}
		}
	}
	return shards, ctx.Err()
}

func (operation *vouchOperation) readNodeViews(ctx context.Context, nodes []client.Node) []client.Cluster {
	ctx, cancel := context.WithTimeout(ctx, nodeViewTimeout)
	defer cancel()
	views := make([]client.Cluster, len(nodes))
	var readers sync.WaitGroup
	for index, node := range nodes {
		readers.Go(func() { views[index], _ = operation.GetNodeView(ctx, node) }) // Some nodes are expected to be down.
	}
	readers.Wait()
	return views
}

func summarizeShard(name string, views []client.Cluster) shardState {
	state := shardState{Shard: name, Problem: "too few of its voters respond; start another"}
	for _, view := range views {
		for _, replica := range view.Replicas {
			switch {
			case replica.Shard != name:
			case replica.Role == "leader" && replica.Problem == "":
				return shardState{Shard: name, IsServing: true}
			case replica.Problem != "":
				state.Problem = view.Node + ": " + replica.Problem
				if replica.CanVouch {
					state.waitingNodes = append(state.waitingNodes, view.Node)
				}
			}
		}
	}
	return state
}

func (operation *vouchOperation) printShards(shards []shardState) error {
	if len(shards) == 0 {
		return fmt.Errorf("%w: every shard of site=%s serves", errNothingVouched, operation.site)
	}
	rows := &table{header: "SHARD\tSERVING\tVOUCHED ON\tPROBLEM"}
	var stalled []string
	for _, shard := range shards {
		rows.addRow(shard.Shard, shard.IsServing, cmp.Or(strings.Join(shard.VouchedNodes, ","), "-"), cmp.Or(shard.Problem, "-"))
		if !shard.IsServing {
			stalled = append(stalled, shard.Shard)
		}
	}
	err := operation.printResult(map[string]any{"shards": shards}, rows)
	if len(stalled) > 0 {
		err = errors.Join(err, fmt.Errorf("%w: shards=%s do not serve", errDegraded, strings.Join(stalled, ",")))
	}
	return err
}
