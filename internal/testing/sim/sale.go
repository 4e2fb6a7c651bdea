package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

func makeSaleCall(operation protocol.Operation, pool, id string, shard topology.ShardID) protocol.Request {
	return protocol.Request{Operation: operation, Pool: pool, Query: &protocol.Query{Shard: shard, SaleCallID: id}}
}

// drawOpening gives half of the creations an opens_at in the next few seconds.
func (workload *workload) drawOpening(creation *protocol.Request) {
	if workload.plan.hasSales && creation.Query == nil && drawBool(workload.random, 0.5) {
		opensAt := wallEpoch + workload.simulator.now + drawUniform(workload.random, 0, 4*time.Second)
		creation.Query = &protocol.Query{OpensAtMillis: opensAt.Milliseconds()}
	}
}

func makePlacement(pool, id string, shard topology.ShardID, siteWeights ...int64) protocol.Request {
	request := makeSaleCall(protocol.OperationPlacePool, pool, id, shard)
	request.Query.SiteWeights = siteWeights
	return request
}

// startSaleCalls sends new ids, repeats at other shards, and repeats of the other kind. Every other call is followed by a placement.
func (workload *workload) startSaleCalls() {
	if !workload.plan.hasSales {
		return
	}
	random, operations := workload.random, []protocol.Operation{protocol.OperationOpenPool, protocol.OperationOpenPool, protocol.OperationClosePool}
	var sent []protocol.Request
	workload.scheduleArrivals(drawLogUniform(random, 200*time.Millisecond, 3*time.Second), workload.endAt, func() {
		request := makeSaleCall(drawElement(random, operations), workload.drawPool(), fmt.Sprint("sale-", len(sent)), 0)
		if len(sent)%3 == 1 {
			workload.convertToSchedule(&request)
		}
		if len(sent) > 0 && drawBool(random, 0.5) {
			earlier := sent[len(sent)-drawLogUniform(random, 1, len(sent))]
			if request.Pool, request.Query.SaleCallID = earlier.Pool, earlier.Query.SaleCallID; drawBool(random, 0.9) {
				request.Operation, request.Query.Windows = earlier.Operation, earlier.Query.Windows
			}
		}
		request.Query.Shard = drawElement(random, append(workload.simulator.listPoolShards(request.Pool), workload.simulator.cluster.GetOrigin(request.Pool)))
		sent = append(sent, request)
		workload.sendRequest(request.Query.Shard.GetSiteIndex(), request, nil)
		if shard := request.Query.Shard; len(sent)%2 == 0 {
			weights := [][]int64{{1}, nil, {1, 8}}[len(sent)%3]
			workload.sendRequest(shard.GetSiteIndex(), makePlacement(request.Pool, fmt.Sprint("placement-", len(sent)), shard, weights...), nil)
		}
	})
}

// listPoolShards returns the shards that have committed a part of the pool.
func (simulator *Simulator) listPoolShards(pool string) []topology.ShardID {
	return slices.DeleteFunc(simulator.cluster.ListShards(), func(id topology.ShardID) bool {
		return simulator.committed.getShard(id).ledger.GetPool(pool) == nil
	})
}

// reopenPools checks that the shards agree on each pool's Sale, and then opens it for the final checks.
func (simulator *Simulator) reopenPools() {
	simulator.checkSchedules()
	for _, pool := range simulator.listLivePools() {
		origin := simulator.cluster.GetOrigin(pool)
		simulator.pollUntil(fmt.Sprintf("the shards agree on whether pool=%q is open", pool), progressDelay, func() bool {
			expected := simulator.committed.getShard(origin).ledger.GetPool(pool).GetSale().GetStatus()
			return !slices.ContainsFunc(simulator.listPoolShards(pool), func(id topology.ShardID) bool {
				account := simulator.committed.getShard(id).ledger.GetPool(pool)
				return account.IsAnnouncingSale() || !account.GetSale().GetStatus().HasSameCause(expected)
			})
		})
		if simulator.committed.getShard(origin).ledger.GetPool(pool).GetSale() != nil {
			simulator.Execute(origin.GetSiteIndex(), makeSaleCall(protocol.OperationOpenPool, pool, "final", origin))
		}
	}
}

// addLabels gives a third of the grant requests a reference and a channel.
func (workload *workload) addLabels(request *protocol.Request) {
	if request.Operation == protocol.OperationGrant && len(workload.claims)%3 == 0 {
		request.Reference, request.Channel = fmt.Sprint("order-", len(workload.claims)), presaleChannel
	}
}
