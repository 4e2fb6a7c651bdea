package allocator

// While the log accepts no batch, each source of work stops at its own backlog, in bytes. The order keeps
// expiries from excluding clients, and clients from excluding the transfers and leases that they wait for.
// Calls that were admitted earlier always finish, so their number bounds the rest of a batch.
const (
	maxExpiryBacklog = 1 << 20
	maxClientBacklog = 4 << 20
	// maxPeerBacklog stops the messages of other shards, and the timers that send such messages.
	maxPeerBacklog = 6 << 20

	// outputItemBytes is the nominal size of a response or message that waits for the open batch.
	outputItemBytes = 64
	// maxUnflushedPools bounds the changed pools whose rows the size of the open batch does not include yet.
	maxUnflushedPools = 2048
)

// hasRoom reports whether the writes and the output that wait for the next proposal are each below maxBacklog.
func (outbox *outbox) hasRoom(maxBacklog int) bool {
	return max(outbox.Log.GetOpenBatchSize(), outputItemBytes*outbox.openItemCount) < maxBacklog
}
