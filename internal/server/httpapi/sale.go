package httpapi

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// saleFailoverTimeout is the time after which an open, close or placement call tries no further shard.
const saleFailoverTimeout = 2 * time.Second

// takeTime returns 0 for an absent member, or else Unix milliseconds, rounded up so that nothing is sold early.
func (object *object) takeTime(name field) int64 {
	if !object.hasField(name) {
		return 0
	}
	text := object.takeText(name)
	opensAt, err := time.Parse(time.RFC3339, strings.ToUpper(string(text)))
	if opensAt = opensAt.Add(time.Millisecond - 1).UTC(); err != nil || opensAt.UnixMilli() <= 0 || opensAt.Year() > 9999 {
		object.fail("%s=%q must be an RFC 3339 time after 1970 with an offset, such as 2027-03-01T10:00:00+01:00", fieldNames[name], formatExcerpt(text))
	}
	return opensAt.UnixMilli()
}

func appendOpeningTime(output []byte, opensAtMillis int64) []byte {
	if opensAtMillis == 0 {
		return output
	}
	return appendString(append(output, `,"opens_at":`...), time.UnixMilli(opensAtMillis).UTC().Format(timestampLayout))
}

func makeSaleHandler(operation protocol.Operation, logMessage string) func(*Server, *Exchange) {
	return func(server *Server, exchange *Exchange) {
		id := exchange.parseBody().takeID(exchange.getIdempotencyKey())
		request := protocol.Request{Operation: operation, Pool: exchange.parameter, Query: &protocol.Query{SaleCallID: id}}
		server.executePoolChange(exchange, request, logMessage, "id", id)
	}
}

// executeSaleCall tries one shard after another while they are unreachable or frozen, or have no part of the pool.
func (server *Server) executeSaleCall(request protocol.Request) *protocol.Response {
	startedAt, responses, refusalCode := time.Now(), make([]protocol.Response, 1), protocol.CodeHomeUnreachable
	for _, shard := range listSaleShards(server.backend.GetCluster(), request.Pool, server.backend.GetNodeID().GetSiteIndex()) {
		request.Query = new(*request.Query)
		request.Query.Shard = shard
		server.backend.Execute([]protocol.Request{request}, responses)
		if code := responses[0].Code; code == protocol.CodeRecovering {
			refusalCode = code
		} else if code != protocol.CodeHomeUnreachable {
			return &responses[0]
		}
		if time.Since(startedAt) > saleFailoverTimeout {
			break
		}
	}
	responses[0].Code = refusalCode
	return &responses[0]
}

// listSaleShards starts with the own site, which may be cut off. Only the origin knows that a pool does not exist.
func listSaleShards(cluster *topology.Cluster, pool string, ownSiteIndex int) []topology.ShardID {
	shards := []topology.ShardID{cluster.GetBroker(pool, ownSiteIndex), cluster.GetPoolShard(pool, ownSiteIndex, 1), cluster.GetOrigin(pool)}
	for siteIndex := range cluster.Sites {
		if broker := cluster.GetBroker(pool, siteIndex); !slices.Contains(shards, broker) {
			shards = append(shards, broker)
		}
	}
	return shards
}

func appendSaleResult(output []byte, request *protocol.Request) []byte {
	output = appendString(append(output, `{"id":`...), request.Query.SaleCallID)
	output = appendString(append(output, `,"pool":`...), request.Pool)
	if request.Operation == protocol.OperationSchedulePool {
		return appendWindows(output, request.Query.Windows)
	}
	if request.Operation == protocol.OperationPlacePool {
		return output
	}
	return strconv.AppendBool(append(output, `,"open":`...), request.Operation == protocol.OperationOpenPool)
}
