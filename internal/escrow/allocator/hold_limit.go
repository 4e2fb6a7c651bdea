package allocator

const (
	// maxOpenHolds bounds the only rows that sales add. Every replica keeps them in memory. With the longest ids and
	// pool names, they and reservedHolds fill a third of a checkpoint's 4 GiB.
	maxOpenHolds = 2_000_000
	// reservedHolds more are for pools with under maxReserveUnits held at the shard, so that one pool cannot exclude the others.
	reservedHolds   = maxOpenHolds / 4
	maxReserveUnits = 65_536
)

// hasRoomForHold must be true for every pool of a cart.
func (decider *decider) hasRoomForHold(pool *pool) bool {
	holdCount, account := decider.ledger.CountHolds(), pool.account
	return holdCount < decider.holdLimit || holdCount < decider.holdLimit+reservedHolds && (account == nil || account.GetRow().Held < maxReserveUnits)
}
