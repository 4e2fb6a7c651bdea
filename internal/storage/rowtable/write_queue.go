package rowtable

import "sync"

// maxQueuedWrites take about 0.2 ms to apply. A read waits for at most twice as many.
const maxQueuedWrites = 256

// writeQueue moves the writes to a tree off the event loop, in batches: see journal/escrow-cpu.md. No result depends on their timing.
type writeQueue struct {
	tree *rowTree
	// started belongs to applyStarted, unless that is nil. It runs once, on the first goroutine that calls it.
	open, started writeBatch
	applyStarted  func()
}

type writeBatch struct {
	// data holds the key and the value of each of writes.
	data   []byte
	writes []queuedWrite
}

type queuedWrite struct {
	start, keyEnd, end int
	isDeletion         bool
}

func (queue *writeQueue) addWrite(key string, value []byte, isDeletion bool) {
	open, start := &queue.open, len(queue.open.data)
	open.data = append(append(open.data, key...), value...)
	if open.writes = append(open.writes, queuedWrite{start, start + len(key), len(open.data), isDeletion}); len(open.writes) < maxQueuedWrites {
		return
	}
	queue.finishStartedBatch()
	queue.open, queue.started = queue.started, queue.open
	queue.applyStarted = sync.OnceFunc(func() { queue.started.applyWrites(queue.tree) })
	go queue.applyStarted()
}

func (queue *writeQueue) finishStartedBatch() {
	if queue.applyStarted != nil {
		queue.applyStarted()
		queue.applyStarted = nil
	}
}

// getCurrentTree applies every write. It changes nothing if there is none, so several goroutines may read a clone.
func (queue *writeQueue) getCurrentTree() *rowTree {
	if queue.finishStartedBatch(); len(queue.open.writes) > 0 {
		queue.open.applyWrites(queue.tree)
	}
	return queue.tree
}

// applyWrites empties the batch.
func (batch *writeBatch) applyWrites(tree *rowTree) {
	for _, write := range batch.writes {
		if key := batch.data[write.start:write.keyEnd]; write.isDeletion {
			tree.deleteRow(viewAsString(key))
		} else {
			tree.putRow(key, batch.data[write.keyEnd:write.end])
		}
	}
	batch.data, batch.writes = batch.data[:0], batch.writes[:0]
}
