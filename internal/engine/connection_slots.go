package engine

import (
	"github.com/escrowd/escrowd/internal/base/quota"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// Connection stands for a client's connection that is occupied until all of its calls have ended. Its zero value has none.
type Connection struct {
	parkedCount int
	// parkedPool owns the connection's slot while parkedCount is positive.
	parkedPool string
}

// SetConnectionLimit lets calls that wait for their pools occupy at most three quarters of connectionLimit, so that
// blocked pools cannot exclude the clients of others. It must precede SubmitOnConnection.
func (engine *Engine) SetConnectionLimit(connectionLimit int) {
	engine.router.connectionSlots = quota.NewTable[string](connectionLimit * 3 / 4)
}

// SubmitOnConnection is Submit for a request that occupies connection.
func (engine *Engine) SubmitOnConnection(now Time, token uint64, request *protocol.Request, connection *Connection) {
	engine.now = now
	engine.router.startCallWithOptions(token, request, callOptions{connection: connection})
}

// parkConnection reports false if no further connection may wait for pool. connection is nil for a call that occupies none.
func (router *router) parkConnection(connection *Connection, pool string) bool {
	if connection == nil {
		return true
	}
	if connection.parkedCount == 0 {
		if !router.connectionSlots.HasRoom(pool) {
			return false
		}
		router.connectionSlots.TakeSlot(pool)
		connection.parkedPool = pool
	}
	connection.parkedCount++
	return true
}

func (router *router) unparkConnection(connection *Connection) {
	if connection == nil {
		return
	}
	if connection.parkedCount--; connection.parkedCount == 0 {
		router.connectionSlots.ReleaseSlot(connection.parkedPool)
	}
}
