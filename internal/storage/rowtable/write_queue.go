package rowtable

import (
	"hash/maphash"
	"sync"
)

const (
	// maxQueuedKeys take about 1 ms to apply. A read waits for at most twice as many.
	maxQueuedKeys  = 4096
	maxQueuedBytes = 1 << 20
	// slotsPerKey keeps most probes for an absent key to one slot.
	slotsPerKey = 4
)

// keyHashSeed is random, so that callers cannot choose colliding keys. No result depends on it.
var keyHashSeed = maphash.MakeSeed()

// writeQueue keeps the last write of each key, and applies those to a tree off the event loop, in batches. No result depends
// on their timing.
type writeQueue struct {
	tree *rowTree
	// started belongs to applyStarted, unless that is nil. It runs once, on the first goroutine that calls it.
	open, started writeBatch
	applyStarted  func()
	// startedSize bounds the size of the tree after applyStarted.
	startedSize Size
}

type writeBatch struct {
	// data holds the key and the value of each of writes.
	data   []byte
	writes []queuedWrite
	// slots is a hash table with linear probing, of indexes of writes plus 1. Its length is 0 or a power of two.
	slots        []uint16
	hasPartition [partitionCount]bool
}

type queuedWrite struct {
	hash                                      uint32
	offset, keySize, valueSize, valueCapacity uint32
	isDeletion                                bool
}

func (queue *writeQueue) addWrite(key string, value []byte, isDeletion bool) {
	open := &queue.open
	if open.addWrite(key, value, isDeletion); len(open.writes) < maxQueuedKeys && len(open.data) < maxQueuedBytes {
		return
	}
	queue.finishStartedBatch()
	queue.startedSize = queue.getMaxSize()
	queue.open, queue.started = queue.started, queue.open
	queue.applyStarted = sync.OnceFunc(func() { queue.started.applyWrites(queue.tree) })
	go queue.applyStarted()
}

// getMaxSize counts each queued write as a new row.
func (queue *writeQueue) getMaxSize() Size {
	size := queue.startedSize
	if queue.applyStarted == nil {
		size = queue.tree.size
	}
	return size.add(Size{len(queue.open.writes), int64(len(queue.open.data))})
}

func (queue *writeQueue) finishStartedBatch() {
	if queue.applyStarted != nil {
		queue.applyStarted()
		queue.applyStarted = nil
	}
}

func (queue *writeQueue) getValue(key string) (value []byte, found bool) {
	if _, write := queue.open.findWrite(hashKey(key), key); write != nil {
		return queue.open.getValue(write), !write.isDeletion
	}
	queue.finishStartedBatch()
	return queue.tree.getValue(key)
}

// getCurrentTree applies every write. It changes nothing if there is none, so several goroutines may read a clone.
func (queue *writeQueue) getCurrentTree() *rowTree {
	if queue.finishStartedBatch(); len(queue.open.writes) > 0 {
		queue.open.applyWrites(queue.tree)
	}
	return queue.tree
}

// getTreeForPartition returns a tree in which at least that partition is current.
func (queue *writeQueue) getTreeForPartition(index int) *rowTree {
	if queue.open.hasPartition[index] {
		return queue.getCurrentTree()
	}
	queue.finishStartedBatch()
	return queue.tree
}

func hashKey(key string) uint32 { return uint32(maphash.String(keyHashSeed, key)) }

func (batch *writeBatch) getKey(write *queuedWrite) string {
	return viewAsString(batch.data[write.offset:][:write.keySize])
}

func (batch *writeBatch) getValue(write *queuedWrite) []byte {
	return batch.data[write.offset+write.keySize:][:write.valueSize]
}

// findWrite returns the slot and the write of key, or else the empty slot where it belongs.
func (batch *writeBatch) findWrite(hash uint32, key string) (*uint16, *queuedWrite) {
	if len(batch.slots) == 0 {
		return nil, nil
	}
	mask := uint32(len(batch.slots) - 1)
	for index := hash & mask; ; index = (index + 1) & mask {
		slot := &batch.slots[index]
		if *slot == 0 {
			return slot, nil
		}
		if write := &batch.writes[*slot-1]; write.hash == hash && batch.getKey(write) == key {
			return slot, write
		}
	}
}

func (batch *writeBatch) addWrite(key string, value []byte, isDeletion bool) {
	if slotsPerKey*len(batch.writes) >= len(batch.slots) {
		batch.doubleSlots()
	}
	hash := hashKey(key)
	slot, write := batch.findWrite(hash, key)
	isNew := write == nil
	if isNew {
		batch.writes, batch.hasPartition[getPartitionIndex(key)] = append(batch.writes, queuedWrite{hash: hash, keySize: uint32(len(key))}), true
		*slot, write = uint16(len(batch.writes)), &batch.writes[len(batch.writes)-1]
	}
	if write.valueSize, write.isDeletion = uint32(len(value)), isDeletion; isNew || write.valueSize > write.valueCapacity {
		write.offset, write.valueCapacity = uint32(len(batch.data)), write.valueSize
		batch.data = append(append(batch.data, key...), value...)
	} else {
		copy(batch.getValue(write), value)
	}
}

func (batch *writeBatch) doubleSlots() {
	batch.slots = append(batch.slots[:0], make([]uint16, max(slotsPerKey, 2*len(batch.slots)))...)
	for index := range batch.writes {
		write := &batch.writes[index]
		slot, _ := batch.findWrite(write.hash, batch.getKey(write))
		*slot = uint16(index + 1)
	}
}

// applyWrites empties the batch.
func (batch *writeBatch) applyWrites(tree *rowTree) {
	for index := range batch.writes {
		if write := &batch.writes[index]; write.isDeletion {
			tree.deleteRow(batch.getKey(write))
		} else {
			tree.putRow(batch.getKey(write), batch.getValue(write))
		}
	}
	if len(batch.slots) > 4*slotsPerKey*len(batch.writes) { // A table that is scanned after every write then clears few slots.
		batch.slots = batch.slots[:0]
	}
	clear(batch.slots)
	*batch = writeBatch{data: batch.data[:0], writes: batch.writes[:0], slots: batch.slots}
}
