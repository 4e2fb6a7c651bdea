package allocator

// setTime must start every entry point, so that no step relies on a lease from before a suspend.
func (allocator *Allocator) setTime(now Time) {
	allocator.now = now
	allocator.leases.ObserveClocks(now.Monotonic, now.WallMillis)
}
