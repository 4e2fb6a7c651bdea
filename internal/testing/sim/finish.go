package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/replication/shard"
	"github.com/escrowd/escrowd/internal/tools/history"
)

const (
	// quiescenceWindow is longer than a lease and than every retransmission interval.
	quiescenceWindow  = 2 * time.Second
	quiescenceTimeout = 15 * time.Second
	repairTimeout     = 20 * time.Second
)

// Finish heals the cluster, runs the final checks, and returns the first violation of the run.
func (simulator *Simulator) Finish() error {
	if simulator.progressFrom > simulator.now+progressDelay+restartDelay {
		simulator.Heal()
	}
	for _, check := range []func(){
		simulator.waitForProgress, simulator.waitForGrowth, simulator.decideRequests, simulator.reopenPools, simulator.waitForQuiescence, simulator.gatherPools,
		simulator.readGrants, simulator.waitForRepair, simulator.waitForCompaction, simulator.waitForQuiescence, simulator.auditPools, simulator.auditFeeds,
		simulator.waitForCompleteCopies, simulator.compareReplicas, simulator.checkSettledRows, simulator.WaitUntilReady, simulator.CheckHistory,
	} {
		if simulator.err == nil {
			check()
		}
	}
	simulator.statistics["event: packet"] = simulator.network.packetCount
	return simulator.err
}

func (simulator *Simulator) waitForProgress() {
	simulator.RunFor(max(0, simulator.progressFrom-simulator.now))
	simulator.WaitUntil("every Submit has its Respond", 2*maxResponseTime, func() bool { return simulator.recorder.pendingCount == 0 })
}

// decideRequests repeats each request that has no final response, which makes the history exact.
func (simulator *Simulator) decideRequests() {
	isDecided := map[protocol.Request]bool{}
	for _, call := range simulator.recorder.calls {
		isDecided[call.Request] = isDecided[call.Request] || call.IsFinal() || call.Request.Operation == protocol.OperationReadEvents
	}
	var retries []*Call
	for _, call := range simulator.recorder.calls {
		if request := call.Request; !isDecided[request] && (request.Operation != protocol.OperationDeletePool || request.Query.Force) {
			isDecided[request] = true
			retries = append(retries, simulator.SubmitUntilFinal(simulator.drawSite(), request, nil))
		}
	}
	simulator.WaitForResponses(retries...)
}

// waitForQuiescence checks that an idle cluster stops writing, and sends only Raft heartbeats.
func (simulator *Simulator) waitForQuiescence() {
	simulator.pollUntil("every hold has expired", quiescenceTimeout, func() bool {
		return !slices.ContainsFunc(simulator.listLivePools(), func(pool string) bool { return simulator.GetTotals(pool).Held > 0 })
	})
	simulator.WaitUntil("the idle cluster is quiescent", quiescenceTimeout, func() bool {
		return simulator.now-max(simulator.network.lastActivityAt, simulator.committed.lastAppliedAt) >= quiescenceWindow
	})
}

// listLivePools returns the pools that have been created and not deleted.
func (simulator *Simulator) listLivePools() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(simulator.committed.pools)), func(name string) bool {
		account := simulator.committed.getShard(simulator.cluster.GetOrigin(name)).ledger.GetPool(name)
		return account == nil || account.IsDeleted()
	})
}

// gatherPools checks that no unit is stranded: one request must get all the unallocated units.
func (simulator *Simulator) gatherPools() {
	for _, pool := range simulator.listLivePools() {
		unallocated := simulator.GetTotals(pool).GetUnallocated()
		for _, ancestor := range simulator.listLineage(pool)[1:] {
			unallocated = min(unallocated, simulator.GetTotals(ancestor).GetUnallocated())
		}
		for _, quantity := range []int64{unallocated + 1, unallocated, 1} {
			if quantity == 0 || quantity > protocol.MaxUnits {
				continue
			}
			expected := protocol.CodeSoldOut
			if quantity <= unallocated {
				expected, unallocated = protocol.CodeOK, unallocated-quantity
			}
			siteIndex := simulator.drawSite()
			call := simulator.Execute(siteIndex, protocol.Request{Operation: protocol.OperationGrant, ID: simulator.MakeID(siteIndex), Pool: pool, Quantity: quantity})
			if call.Response.Code != expected {
				simulator.reportViolation("%v, expected %s", call, codeNames[expected])
			}
		}
	}
}

// readGrants reads every id, which reveals an acknowledged outcome that was lost.
func (simulator *Simulator) readGrants() {
	var reads []*Call
	for _, call := range simulator.recorder.calls {
		if id := call.Request.ID; id != "" && simulator.recorder.firstCalls[id] == call {
			read := protocol.Request{Operation: protocol.OperationGetGrant, ID: id}
			reads = append(reads, simulator.SubmitUntilFinal(simulator.getHome(id).GetSiteIndex(), read, nil))
		}
	}
	simulator.WaitForResponses(reads...)
}

// auditPools reads every pool from every shard as a client would, and compares the counters with the
// committed rows and with the listed grants.
func (simulator *Simulator) auditPools() {
	type shardRead struct{ counters, grants *Call }
	for _, pool := range simulator.listLivePools() {
		var reads []shardRead
		for _, id := range simulator.cluster.ListShards() {
			query := &protocol.Query{Shard: id, Pools: []string{pool}, IncludeLinks: true}
			reads = append(reads, shardRead{
				simulator.SubmitUntilFinal(id.GetSiteIndex(), protocol.Request{Operation: protocol.OperationReadPools, Query: query}, nil),
				simulator.SubmitUntilFinal(id.GetSiteIndex(), protocol.Request{Operation: protocol.OperationListGrants, Pool: pool, Query: query}, nil),
			})
		}
		var totals PoolTotals
		var listedUnits int64
		for _, read := range reads {
			if simulator.WaitForResponses(read.counters, read.grants); simulator.err != nil {
				return
			}
			for _, counters := range read.counters.Response.Report.Pools {
				totals.addCounters(&counters, 1)
			}
			listedUnits += simulator.sumRemainingUnits(read.grants)
		}
		if expected := simulator.GetTotals(pool); totals != expected || listedUnits != totals.Allocated {
			simulator.reportViolation("pool=%q: the audit has totals=%+v and listedUnits=%d, expected %+v", pool, totals, listedUnits, expected)
		}
		simulator.recorder.audits = append(simulator.recorder.audits, history.Audit{
			Pool: simulator.recorder.getNumber(pool), Time: simulator.now, Complete: true, Balanced: true,
			Limit: totals.Limit, Allocated: totals.Allocated, Free: totals.Free, InFlight: totals.InFlight,
		})
	}
}

// sumRemainingUnits adds up one page of grants and the pages that follow it.
func (simulator *Simulator) sumRemainingUnits(page *Call) (units int64) {
	hasCursor := map[string]bool{}
	for report := page.Response.Report; report != nil; report = page.Response.Report {
		for _, grant := range report.Grants {
			units += grant.Remaining
		}
		if report.NextCursor == "" {
			break
		}
		if hasCursor[report.NextCursor] {
			simulator.reportViolation("pool=%q: the list of grants repeats cursor=%q", page.Request.Pool, report.NextCursor)
			break
		}
		hasCursor[report.NextCursor] = true
		request := page.Request
		request.Query = &protocol.Query{Shard: request.Query.Shard, Cursor: report.NextCursor}
		page = simulator.Execute(request.Query.Shard.GetSiteIndex(), request)
	}
	return units
}

// waitForRepair checks that every shard regains all its copies, away from drained nodes.
func (simulator *Simulator) waitForRepair() {
	for _, id := range simulator.cluster.ListShards() {
		simulator.pollUntil(fmt.Sprintf("shard %s is repaired", formatID(id)), repairTimeout, func() bool {
			voters := simulator.listHealthyVoters(id)
			return len(voters) == simulator.cluster.ReplicaCount &&
				!slices.ContainsFunc(voters, func(voter topology.NodeID) bool { return simulator.cluster.GetNode(voter).Drained })
		})
		if simulator.err != nil {
			simulator.err = fmt.Errorf("%w%s", simulator.err, simulator.describeReplicas(id))
			return
		}
	}
}

// compareReplicas checks that every voter of an idle shard has the same rows.
func (simulator *Simulator) compareReplicas() {
	for _, id := range simulator.cluster.ListShards() {
		var expectedRows string
		for _, voter := range simulator.listHealthyVoters(id) {
			var rows []byte
			simulator.nodes[voter].process.engine.GetReplicaManager().RangeCommittedRows(id, func(key string, value []byte) {
				rows = fmt.Appendf(rows, "%q=%x ", key, value)
			})
			if expectedRows = cmp.Or(expectedRows, string(rows)); string(rows) != expectedRows {
				simulator.reportViolation("shard %s has rows=%s on node %s, but rows=%s on another", formatID(id), rows, formatID(voter), expectedRows)
			}
		}
	}
}

// checkSettledRows checks that the idle cluster has finished every handoff, deletion, lease and transfer.
func (simulator *Simulator) checkSettledRows() {
	for _, id := range simulator.cluster.ListShards() {
		committed := simulator.committed.getShard(id).ledger
		if handoffs := committed.GetLoadedHandoffs(); len(handoffs) > 0 {
			simulator.reportViolation("idle shard %s has handoffs=%+v", formatID(id), handoffs)
		}
		if releases := committed.GetCartReleases(); len(releases) > 0 {
			simulator.reportViolation("idle shard %s has cartReleases=%+v", formatID(id), releases)
		}
		for pool := range committed.RangePools("") {
			hasUnsettledLink := slices.ContainsFunc(pool.GetLinks(), func(link *ledger.Link) bool { return !link.IsSettled() })
			if row := pool.GetRow(); row.IsDeleting || row.IsLeased || hasUnsettledLink {
				simulator.reportViolation("idle shard %s has pool=%q with row=%+v and hasUnsettledLink=%v", formatID(id), pool.Name, *row, hasUnsettledLink)
			}
		}
	}
}

// listHealthyVoters returns a shard's voters if all of them are running and have recovered, or nil.
func (simulator *Simulator) listHealthyVoters(id topology.ShardID) []topology.NodeID {
	leaderStatus, found := simulator.nodes[simulator.GetLeader(id)].findReplica(id)
	if !found || leaderStatus.Role != shard.RoleLeader {
		return nil
	}
	for _, voter := range leaderStatus.Voters {
		if status, found := simulator.nodes[voter].findReplica(id); !found || status.Problem != "" {
			return nil
		}
	}
	return leaderStatus.Voters
}
