package rowtable

import "github.com/cespare/xxhash/v2"

const writeSlotCount = 1024

// writeCache holds the latest puts of keys that repeat, direct-mapped. Each batch rewrites the row of every busy pool, and
// few of those versions are ever read, so most need no allocation, ranks or descent of the tree.
type writeCache struct {
	slots *[writeSlotCount]writeSlot // nil until the first put
	// listed has every put that is pending, once.
	listed []*cachedPut
}

type writeSlot struct {
	put *cachedPut
	// missedHash is that of the last key that went straight to the tree. Its next put takes the slot.
	missedHash uint64
}

type cachedPut struct {
	content             []byte
	keySize             int
	isPending, isListed bool
}

func (put *cachedPut) getKey() []byte { return put.content[:put.keySize] }

// Put copies a row into the table.
func (table *Table) Put(key, value []byte) {
	cache, hash := &table.writes, xxhash.Sum64(key)
	if cache.slots == nil {
		cache.slots = new([writeSlotCount]writeSlot)
	}
	switch slot := &cache.slots[hash%writeSlotCount]; {
	case slot.put != nil && string(slot.put.getKey()) == string(key):
		cache.savePut(slot.put, key, value)
	case slot.missedHash != hash:
		slot.missedHash = hash
		table.putRow(makeRow(string(key)+string(value), len(key)))
	case slot.put == nil:
		slot.put = &cachedPut{}
		fallthrough
	default:
		table.applyPut(slot.put)
		cache.savePut(slot.put, key, value)
	}
}

func (cache *writeCache) savePut(put *cachedPut, key, value []byte) {
	if !put.isListed {
		cache.listed = append(cache.listed, put)
	}
	*put = cachedPut{content: append(append(put.content[:0], key...), value...), keySize: len(key), isPending: true, isListed: true}
}

func (table *Table) applyPut(put *cachedPut) {
	if put.isPending {
		put.isPending = false
		table.putRow(makeRow(string(put.content), put.keySize))
	}
}

// applyPutOf must precede any use of one row.
func (table *Table) applyPutOf(key string) {
	if len(table.writes.listed) == 0 {
		return
	}
	if put := table.writes.slots[xxhash.Sum64String(key)%writeSlotCount].put; put != nil && string(put.getKey()) == key {
		table.applyPut(put)
	}
}

// applyPuts must precede any other use of the rows or the indexes.
func (table *Table) applyPuts() {
	for _, put := range table.writes.listed {
		table.applyPut(put)
		put.isListed = false
	}
	if len(table.writes.listed) > 0 { // The readers of a clone write nothing.
		table.writes.listed = table.writes.listed[:0]
	}
}
