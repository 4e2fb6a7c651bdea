package engine

import "github.com/escrowd/escrowd/internal/base/quota"

// connectionSlot counts the parked calls of a group with HoldsConnection.
type connectionSlot struct {
	parkedCount int
	// parkedPool owns the connection's slot while parkedCount is positive.
	parkedPool string
}

// SetConnectionLimit lets calls that wait for their pools occupy at most three quarters of connectionLimit, so that
// blocked pools cannot exclude the clients of others. It must precede any group with HoldsConnection.
func (engine *Engine) SetConnectionLimit(connectionLimit int) {
	engine.router.connectionSlots = quota.NewTable[string](connectionLimit * 3 / 4)
}

// parkConnection reports false if no further connection may wait for pool.
func (router *router) parkConnection(group *callGroup, pool string) bool {
	connection := &group.connection
	if !group.HoldsConnection {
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

func (router *router) unparkConnection(group *callGroup) {
	connection := &group.connection
	if !group.HoldsConnection {
		return
	}
	if connection.parkedCount--; connection.parkedCount == 0 {
		router.connectionSlots.ReleaseSlot(connection.parkedPool)
	}
}
