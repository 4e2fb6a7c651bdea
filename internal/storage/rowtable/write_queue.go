package rowtable

import (
	"hash/maphash"
	"math/bits"
	"sync"
)

const (
	// maxQueuedWrites take about 0.1 ms to apply, or a page copy each after a clone. A read waits for at most twice as many.
	maxQueuedWrites = 256
	maxQueuedBytes  = 32 << 10
	// slotsPerKey keeps most probes for an absent key to one slot.
	slotsPerKey = 4
)

// keyHashSeed is random, so that callers cannot choose colliding keys. No result depends on it.
var keyHashSeed = maphash.MakeSeed()

// writeQueue applies writes to a tree off the event loop, in batches, and only the last of each key in a batch. No result depends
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
	// slots is a hash table with linear probing, of the index plus 1 of each key's last write among the first hashedCount.
	// It is filled only for a read or by applyWrites, so a follower's event loop only appends. Its length is 0 or a power of two.
	slots        []uint16
	hashedCount  int
	hasPartition [partitionCount]bool
}

type queuedWrite struct {
	hash, offset, keySize, valueSize uint32
	isDeletion, isReplaced           bool
}

func (queue *writeQueue) addWrite(key string, value []byte, isDeletion bool) {
	open := &queue.open
	if open.addWrite(key, value, isDeletion); len(open.writes) < maxQueuedWrites && len(open.data) < maxQueuedBytes {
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
	queue.open.hashWrites()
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
	batch.writes = append(batch.writes, queuedWrite{offset: uint32(len(batch.data)), keySize: uint32(len(key)), valueSize: uint32(len(value)), isDeletion: isDeletion})
	batch.data, batch.hasPartition[getPartitionIndex(key)] = append(append(batch.data, key...), value...), true
}

// hashWrites changes nothing in an empty batch.
func (batch *writeBatch) hashWrites() {
	if slotCount := slotsPerKey * len(batch.writes); slotCount > len(batch.slots) {
		batch.slots, batch.hashedCount = append(batch.slots[:0], make([]uint16, 1<<bits.Len(uint(slotCount-1)))...), 0
	}
	for ; batch.hashedCount < len(batch.writes); batch.hashedCount++ {
		write := &batch.writes[batch.hashedCount]
		if write.isReplaced {
			continue
		}
		write.hash = hashKey(batch.getKey(write))
		slot, earlier := batch.findWrite(write.hash, batch.getKey(write))
		if *slot = uint16(batch.hashedCount + 1); earlier != nil {
			earlier.isReplaced = true
		}
	}
}

// applyWrites empties the batch.
func (batch *writeBatch) applyWrites(tree *rowTree) {
	batch.hashWrites()
	for index := range batch.writes {
		switch write := &batch.writes[index]; {
		case write.isReplaced:
		case write.isDeletion:
			tree.deleteRow(batch.getKey(write))
		default:
			tree.putRow(batch.getKey(write), batch.getValue(write))
		}
	}
	*batch = writeBatch{data: batch.data[:0], writes: batch.writes[:0], slots: batch.slots[:0]}
}
