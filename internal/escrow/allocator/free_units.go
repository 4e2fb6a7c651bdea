package allocator

// GetFreeUnits returns the units of pool that this shard could grant now.
func (allocator *Allocator) GetFreeUnits(pool string) int64 {
	return allocator.ledger.GetPool(pool).GetFree()
}
