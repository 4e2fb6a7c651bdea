package sim

import (
	"cmp"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/replication/offsite"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
	"github.com/escrowd/escrowd/internal/storage/rowtable"
)

const remoteProbability = 0.04

// drawDurability is called for each attempt, since the member is no part of a request's identity.
func (workload *workload) drawDurability(operation protocol.Operation) (isRemote bool) {
	hasMember := operation.IsSale() || operation == protocol.OperationConfirm || operation == protocol.OperationRelease
	return hasMember && workload.simulator.cluster.GetInitialSiteCount() > 1 && drawBool(workload.random, remoteProbability)
}

// checkRemoteDurability checks that an acknowledged write would survive if its site were destroyed now, and all other
// sites lost power.
func (simulator *Simulator) checkRemoteDurability(call *Call) {
	if !call.Request.IsRemote || call.Response.Code != protocol.CodeOK || simulator.config.SkipsStateChecks || simulator.mayHaveForgotten(call.Request.ID, call.End) {
		return
	}
	home := simulator.getHome(call.Request.ID)
	if !slices.ContainsFunc(simulator.cluster.ListNodes(), func(id topology.NodeID) bool {
		node := simulator.nodes[id]
		return id.GetSiteIndex() != home.GetSiteIndex() && (node.hasReplacedDisk || node.isCorrupted || node.hasDurableWrite(home, call))
	}) {
		simulator.reportViolation("%v is remotely durable, but no other site has synced it", call)
	}
}

func (node *node) hasDurableWrite(home topology.ShardID, call *Call) bool {
	ids, _ := offsite.ListCopyIDs(node.fs)
	return slices.ContainsFunc(ids, func(id protocol.CopyID) bool {
		if id.Shard != home {
			return false
		}
		record, found, _ := readCopiedRecord(node.fs.CloneSynced(), id, call.Request.ID)
		node.simulator.statistics["check: remotely durable write"]++
		switch call.Request.Operation {
		case protocol.OperationConfirm:
			return found && record.State != protocol.StateHeld
		case protocol.OperationRelease:
			grant := record.Describe(call.Request.ID)
			return found && grant.Remaining <= grant.Quantity-call.Response.Released
		case protocol.OperationAmend:
			grant, reported := record.Describe(call.Request.ID), &call.Response.Grant
			return found && grant.Quantity >= reported.Quantity && grant.Quantity-grant.Remaining >= reported.Quantity-reported.Remaining
		default:
			return found
		}
	})
}

// copiedRecords is a read-only ledger.Store without rows.
type copiedRecords struct {
	committedRows
	records *recordlog.Store
}

func (store copiedRecords) GetRecord(key string) ([]byte, bool, error) { return store.records.Get(key) }

func readCopiedRecord(fs disk.FS, id protocol.CopyID, key string) (record ledger.Record, found bool, err error) {
	var executor disk.QueueExecutor
	var source *offsite.Copy
	offsite.Storage{FS: fs, Executor: &executor}.OpenCopy(id, func(opened *offsite.Copy, openErr error) { source, err = opened, openErr })
	if executor.Drain(); err != nil {
		return record, false, err
	}
	defer source.Close()
	records, err := recordlog.Open(disk.NewMemoryFS(), &executor, "records", recordlog.Options{})
	if err != nil {
		return record, false, err
	}
	defer records.Close()
	for err == nil && records.GetLength() < source.GetState().End.Length {
		checksum, _, _ := records.GetChecksum(records.GetLength())
		source.ReadChunk(protocol.LogPosition{Length: records.GetLength(), Checksum: checksum}, 32<<10, func(chunk []byte, readErr error) {
			err = cmp.Or(readErr, records.AppendRaw(chunk))
		})
		executor.Drain()
	}
	loaded, loadErr := ledger.Load(copiedRecords{committedRows{table: rowtable.New(ledger.RankRow)}, records})
	if err = cmp.Or(err, loadErr); err != nil {
		return record, false, err
	}
	return loaded.GetRecord(key)
}

// GetCopyStatus returns the leader's view of a shard's copy, or nil.
func (simulator *Simulator) GetCopyStatus(shard topology.ShardID) *protocol.CopyStatus {
	if process := simulator.nodes[simulator.GetLeader(shard)].process; process != nil {
		for _, replica := range process.engine.GetStatus().Replicas {
			if replica.Shard == shard {
				return replica.Copy
			}
		}
	}
	return nil
}

func (simulator *Simulator) waitForCompleteCopies() {
	simulator.waitForCopies(func(status *protocol.CopyStatus) bool { return status.LagBytes == 0 })
}

func (simulator *Simulator) waitForCopies(isCurrent func(*protocol.CopyStatus) bool) {
	for _, shard := range simulator.cluster.ListShards() {
		simulator.pollUntil("the off-site copy of shard "+formatID(shard)+" is current", repairTimeout, func() bool {
			status := simulator.GetCopyStatus(shard)
			return len(simulator.cluster.Sites) == 1 || status != nil && isCurrent(status)
		})
	}
}
