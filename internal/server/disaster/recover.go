package disaster

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
)

// stoppedShardTimeout outlasts an election, so that a shard which serves is not retired.
const stoppedShardTimeout = 3 * time.Second

// minQueryRoundCount lets other nodes be asked about a shard, although one node can take all of stoppedShardTimeout: it may be
// silent, or wait for timing.FirstContactTimeout.
const minQueryRoundCount = 3

// nodeStartTimeout lets nodes that were started just before the command respond, although the runbook's first run has a timeout of 1 s.
const nodeStartTimeout = 10 * time.Second

// firstCopyTimeout outlasts an election and the selection of a holder, and bounds the delay of a forced recovery.
const firstCopyTimeout = 5 * time.Second

var errTooFewHosts = errors.New("do not respond, and their site has too few other hosts for a new incarnation; start them, or use `escrowd node replace`. No recovery was added")

// RecoverOptions are the parameters of Recover.
type RecoverOptions struct {
	Shards []topology.ShardID
	// IsForced retires Shards whether or not they serve, unless their recovery is pending.
	IsForced bool
	// Sources compete with the record logs on the nodes.
	Sources []Source
	// LastRestoreNumber is that of the last recovery from the backup of Sources, or 0.
	LastRestoreNumber uint32
	// AcceptsLoss is the consent that ErrConsentRequired asks for.
	AcceptsLoss bool
	// IsPending says that the last recovery was saved, and that ConfirmCreation has not followed. Only then can its
	// incarnations be created: empty disks cannot show whether they have served.
	IsPending bool
	// SaveRecovery writes the configuration, and makes IsPending true for a repeat.
	SaveRecovery    func(*topology.Cluster) error
	ConfirmCreation func() error
}

// ShardResult describes a shard after a recovery.
type ShardResult struct {
	Shard       string `json:"shard"`
	Incarnation uint32 `json:"incarnation"`
	// NeedsSettlement is false for a shard that was not retired, or has been settled.
	NeedsSettlement bool `json:"needs_settlement"`
	// KnownUntil is the time after which commits may be lost, or zero. The shop's records are needed from then on.
	KnownUntil time.Time `json:"known_until,omitzero"`
	// IsUncreated is set for an added shard that has nothing to recover, and needs a bootstrap.
	IsUncreated bool `json:"uncreated,omitzero"`
}

func (c *Coordinator) describeShard(shard topology.ShardID, report *protocol.RecoveryReport) ShardResult {
	result := ShardResult{Shard: c.Cluster.FormatShard(shard), Incarnation: c.Cluster.GetRecoveryNumber(shard), NeedsSettlement: report.Phase != protocol.PhaseActive}
	if report.StartedAtMillis != 0 { // Otherwise an earlier release has begun the incarnation, and ignored the protocol.KnownUntilLimit.
		result.KnownUntil = convertKnownUntil(report.KnownUntilMillis)
	}
	return result
}

// Recover retires those of options.Shards that do not serve. It returns once their new incarnations have inherited their records.
func (c *Coordinator) Recover(options RecoverOptions) ([]ShardResult, error) {
	results, abandoned, err := c.recoverOnce(options)
	if err != nil || len(abandoned) == 0 {
		return results, err
	}
	forced := options
	forced.Shards, forced.IsForced, forced.IsPending = abandoned, true, false
	if _, _, err := c.retireShards(forced); err != nil {
		return nil, err
	}
	options.IsForced, options.IsPending = false, true
	return c.Recover(options)
}

// recoverOnce also returns the shards that have copied a part of a log which no source continues, or that were created twice.
func (c *Coordinator) recoverOnce(options RecoverOptions) (results []ShardResult, abandoned []topology.ShardID, err error) {
	startedAt := c.Environment.GetTime()
	shards, uncreated, err := c.retireShards(options)
	for errors.Is(err, errTooFewHosts) && c.Environment.GetTime()-startedAt < max(c.Timeout, nodeStartTimeout) { // The shards may serve again once those nodes run.
		c.Environment.Sleep(retryInterval)
		shards, uncreated, err = c.retireShards(options)
	}
	if err == nil {
		err = c.createShards(shards)
	}
	if err == nil {
		err = options.ConfirmCreation()
	}
	if err != nil {
		return nil, nil, err
	}
	results = make([]ShardResult, len(shards))
	tasks := makeTasks(shards, protocol.RecoveryStepDescribe, nil)
	for index, current := range tasks {
		current.handleReport = (&logCopier{Coordinator: c, options: &options, result: &results[index], abandoned: &abandoned}).handleReport
	}
	err = c.runTasks(tasks)
	for _, shard := range uncreated {
		results = append(results, ShardResult{Shard: c.Cluster.FormatShard(shard), IsUncreated: true})
	}
	return results, abandoned, err
}

// retireShards returns options.Shards without the uncreated ones, and the others of a pending recovery.
func (c *Coordinator) retireShards(options RecoverOptions) (shards, uncreated []topology.ShardID, err error) {
	isPending := func(shard topology.ShardID) bool {
		return options.IsPending && c.Cluster.CountRecoveries() > 0 && c.Cluster.GetRecoveryNumber(shard) == c.Cluster.CountRecoveries()
	}
	shards = slices.DeleteFunc(c.Cluster.ListShards(), func(shard topology.ShardID) bool { return !isPending(shard) && !slices.Contains(options.Shards, shard) })
	retired := slices.DeleteFunc(slices.Clone(shards), isPending)
	if err = c.surveyNodes(false); err == nil {
		err = c.adoptClusterVersion(options.Sources)
	}
	if err == nil && !options.IsForced {
		if uncreated, err = c.listUncreatedShards(retired); err == nil {
			isUncreated := func(shard topology.ShardID) bool { return slices.Contains(uncreated, shard) }
			shards = slices.DeleteFunc(shards, isUncreated)
			retired, err = c.listStoppedShards(slices.DeleteFunc(retired, isUncreated), stoppedShardTimeout, nil)
		}
	} else if err == nil && !options.AcceptsLoss {
		err = c.awaitHolderRecords(retired)
	}
	if err == nil {
		var lost []topology.ShardID
		lost, err = c.listLostIncarnations(slices.DeleteFunc(slices.Clone(shards), func(shard topology.ShardID) bool { return !isPending(shard) }), options.Sources)
		retired = append(retired, lost...)
	}
	if err != nil || len(retired) == 0 {
		return shards, uncreated, err
	}
	// A pending recovery whose shards are not all created must not be followed by another without them.
	retired = slices.DeleteFunc(slices.Clone(shards), func(shard topology.ShardID) bool { return !isPending(shard) && !slices.Contains(retired, shard) })
	next, err := c.planRecovery(retired, &options)
	if err == nil {
		c.Cluster, err = next, options.SaveRecovery(next)
	}
	if err == nil {
		err = c.surveyNodes(false)
	}
	return shards, uncreated, err
}

// listLostIncarnations returns those of the pending shards that were created, have lost most of their disks, and stay stopped.
// They can neither be created again nor start.
func (c *Coordinator) listLostIncarnations(pending []topology.ShardID, backupSources []Source) (lost []topology.ShardID, err error) {
	mayStart := func(shard topology.ShardID) bool {
		isCreated, emptyCount := c.hasServed(shard, backupSources), 0
		for node, report := range c.nodes { // The order is irrelevant.
			if report.Data == nil {
				continue
			}
			isCreated = isCreated || slices.Contains(report.Data.KnownShards, shard)
			if slices.Contains(c.Cluster.GetFoundingReplicas(shard), node) && !slices.Contains(report.Data.ReplicaShards, shard) {
				emptyCount++
			}
		}
		return !isCreated || 2*emptyCount <= c.Cluster.ReplicaCount
	}
	if lost, err = c.listStoppedShards(slices.DeleteFunc(pending, mayStart), stoppedShardTimeout, nil); len(lost) > 0 {
		err = c.surveyNodes(false) // The voters of a shard that had just been created have their logs by now.
	}
	return slices.DeleteFunc(lost, mayStart), err
}

// hasServed reports whether a backup has the shard's current incarnation, which none reads until it has inherited its records.
func (c *Coordinator) hasServed(shard topology.ShardID, backupSources []Source) bool {
	return slices.ContainsFunc(backupSources, func(source Source) bool {
		return source.Log.Shard == shard && source.Log.Length > 0 && source.Log.RecoveryNumber == c.Cluster.GetRecoveryNumber(shard)
	})
}

// planRecovery returns the layout with a recovery of shards. It fails unless all first voters respond, since the creation
// needs each. A forced recovery is exempt, because it may have to stop a shard that oversells.
func (c *Coordinator) planRecovery(shards []topology.ShardID, options *RecoverOptions) (*topology.Cluster, error) {
	isRunning := func(node topology.NodeID) bool { return c.nodes[node] != nil }
	next, err := c.skipLostRecoveries(options).AppendRecovery(shards, isRunning)
	if err != nil || options.IsForced {
		return next, err
	}
	var stoppedNodes []topology.NodeID
	for _, shard := range shards {
		stoppedNodes = append(stoppedNodes, slices.DeleteFunc(slices.Clone(next.GetFoundingReplicas(shard)), isRunning)...)
	}
	if len(stoppedNodes) > 0 {
		return nil, fmt.Errorf("nodes=%s %w", c.formatNodes(stoppedNodes), errTooFewHosts)
	}
	return next, nil
}

// awaitHolderRecords lets shards that serve finish their first off-site copy, as after a creation or an upgrade. A retired
// shard makes none, and selectSource cannot distinguish a record that never existed from a lost one.
func (c *Coordinator) awaitHolderRecords(shards []topology.ShardID) (err error) {
	coversAllShards := !slices.ContainsFunc(c.Cluster.ListShards(), func(other topology.ShardID) bool { return !slices.Contains(shards, other) })
	lacksRecord := func(shard topology.ShardID) bool {
		return c.findLastHolderRecord(shard).Session == protocol.CopySession{}
	}
	for startedAt := c.Environment.GetTime(); err == nil && c.Environment.GetTime()-startedAt < firstCopyTimeout; {
		if len(c.Cluster.Sites) == 1 || coversAllShards || !slices.ContainsFunc(shards, lacksRecord) {
			break
		}
		c.Environment.Sleep(retryInterval)
		err = c.surveyNodes(false)
	}
	return err
}

// listStoppedShards returns those of shards that do not respond within timeout. Meanwhile it asks founders to create theirs.
func (c *Coordinator) listStoppedShards(shards []topology.ShardID, timeout time.Duration, founders []topology.NodeID) (stopped []topology.ShardID, err error) {
	tasks := makeTasks(shards, protocol.RecoveryStepDescribe, nil)
	startedAt := c.Environment.GetTime()
	for roundCount := 1; len(tasks) > 0 && (roundCount <= minQueryRoundCount || c.Environment.GetTime()-startedAt < timeout); roundCount++ {
		if _, err := c.executeAtNodes(founders, protocol.RecoveryStepCreateShards); err != nil {
			return nil, err
		}
		reports, err := c.executeSteps(tasks)
		if err != nil {
			return nil, err
		}
		for index, report := range slices.Backward(reports) {
			if report != nil {
				tasks = slices.Delete(tasks, index, index+1)
			}
		}
		c.Environment.Sleep(retryInterval)
	}
	for _, current := range tasks {
		stopped = append(stopped, current.shard)
	}
	return stopped, nil
}

func (c *Coordinator) createShards(shards []topology.ShardID) error {
	founders := slices.DeleteFunc(c.listRespondingNodes(), func(node topology.NodeID) bool {
		return !slices.ContainsFunc(shards, func(shard topology.ShardID) bool { return slices.Contains(c.Cluster.GetFoundingReplicas(shard), node) })
	})
	stopped, err := c.listStoppedShards(shards, c.Timeout, founders)
	if len(stopped) > 0 {
		err = TimeoutError{fmt.Errorf("shard=%s has not started; `escrowd cluster status` names the nodes and shards that it waits for", c.Cluster.FormatShard(stopped[0]))}
	}
	return err
}

// logCopier takes one shard through its inheriting phases.
type logCopier struct {
	*Coordinator
	options   *RecoverOptions
	source    *Source
	result    *ShardResult
	abandoned *[]topology.ShardID
}

func (copier *logCopier) handleReport(current *task, report *protocol.RecoveryReport) (err error) {
	if report.Phase == protocol.PhaseCopying && copier.source == nil {
		if copier.hasServed(current.shard, copier.options.Sources) { // An outdated IsPending has created it again.
			*copier.abandoned = append(*copier.abandoned, current.shard)
			return nil
		}
		if copier.source, err = copier.selectSource(current.shard, copier.options); err != nil {
			return err
		}
		if canContinue, err := copier.canContinue(current.shard, report.Log, copier.source, copier.options); !canContinue {
			*copier.abandoned = append(*copier.abandoned, current.shard)
			return err
		}
	}
	switch source, request := copier.source, &current.request; {
	case len(report.Chunk) > 0:
		request.Step, request.Chunk = protocol.RecoveryStepAppendLog, report.Chunk
		if source.Log.EndsWithoutDigest {
			trimmed, _ := recordlog.TrimChunk(report.Chunk, source.Log.Length)
			request.Chunk = trimmed.Chunk
		}
	case report.Phase == protocol.PhaseIndexing:
		request.Step = protocol.RecoveryStepDescribe
	case report.Phase != protocol.PhaseCopying:
		*copier.result = copier.describeShard(current.shard, report)
	case report.Log.Length >= source.Log.Length:
		request.Step, request.Log, request.KnownUntilLimit = protocol.RecoveryStepFinishLog, source.Log, source.limit
	case source.ReadChunk != nil:
		request.Step = protocol.RecoveryStepAppendLog
		request.Chunk, err = source.ReadChunk(report.Log.Length, report.Log.Checksum)
	default:
		current.node, request.Step, request.Log = source.Node, protocol.RecoveryStepReadLog, source.Log
		request.Log.Length, request.Log.Checksum = report.Log.Length, report.Log.Checksum
	}
	return err
}
