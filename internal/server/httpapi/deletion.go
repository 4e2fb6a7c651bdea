package httpapi

import (
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func (server *Server) handleDeletePool(exchange *Exchange) {
	query, err := parseDeletionQuery(exchange)
	if err != nil {
		server.Reject(exchange, problemInvalidRequest, err.Error())
		return
	}
	request := protocol.Request{Operation: protocol.OperationDeletePool, Pool: exchange.parameter, Query: &query}
	defer server.logPoolChange(exchange, request.Pool, "pool deletion", "force", query.Force)
	if !query.Force {
		if code := server.checkDeletion(request.Pool); code.IsRetryable() {
			server.refusePoolRead(exchange, code)
			return
		} else if code != protocol.CodeOK {
			query.Rejection = code // Only the origin can save it.
		}
	}
	response := server.execute(exchange, request)
	if response.Code == protocol.CodeOK {
		server.view.RecordDeletion(request.Pool)
	}
	server.metrics.countResponse(request.Operation, response)
	exchange.writeResponse(&request, response)
}

func parseDeletionQuery(exchange *Exchange) (query protocol.Query, err error) {
	query.Force, err = exchange.parseBooleanQuery("force")
	if header := exchange.getIdempotencyKey(); err == nil && header != nil {
		query.DeletionKey, err = parseIdempotencyKey(header)
	}
	return query, err
}

const deletionKeyAdvice = "; once a deletion without a key has been refused, a new one with the same force needs the header Idempotency-Key"

// keylessDeletionExplanations must also hold for a later request, since all deletions without a key share one result.
var keylessDeletionExplanations = map[protocol.Code]string{
	protocol.CodePoolNotFound:    "does not exist" + deletionKeyAdvice,
	protocol.CodePoolExists:      "was created after an earlier deletion, of which this may be a delayed copy" + deletionKeyAdvice,
	protocol.CodePoolHasChildren: "was a child of the pool, and must be deleted first" + deletionKeyAdvice,
	protocol.CodePoolInUse:       "had allocated units, which only force=true deletes" + deletionKeyAdvice,
}

// checkDeletion rejects a deletion without force that cannot succeed, before it would drain the other
// shards of their rights. The origin decides the rest, so a call that races this check is still safe.
func (server *Server) checkDeletion(pool string) protocol.Code {
	startedAt := time.Now()
	audit, code := server.view.AuditPool(pool)
	switch {
	case code != protocol.CodeOK:
		return code
	case audit.Totals.Deleted:
		// The origin knows whether the deletion has finished.
	case audit.HasUnreachableShard():
		// A partial sum proves nothing, because an unresponsive shard's Allocated may be negative.
		return protocol.CodeRightsUnreachable
	case audit.Totals.HadDetachedHandoff || time.Since(startedAt) >= protocol.RecentCreditInterval:
		// Allocated may include a release that completed before the audit.
	case audit.Totals.Allocated > 0 && audit.Totals.HasFrozenShard:
		// Its lost commits may have returned those units.
		return protocol.CodeRecovering
	case audit.Totals.Allocated > 0:
		// No shard's Allocated changes while their sum is 0, so readings from different instants prove this too.
		return protocol.CodePoolInUse
	}
	return protocol.CodeOK
}
