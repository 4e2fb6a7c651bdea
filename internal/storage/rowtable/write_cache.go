package rowtable

import "github.com/cespare/xxhash/v2"

const writeSlotCount = 1024

// writeCache holds recent puts, direct-mapped by key. Each batch rewrites the row of every busy pool, and few of those
// versions are ever read, so most need no allocation, ranks or descent of the tree.
type writeCache struct {
	slots *[writeSlotCount]*cachedPut // nil until the first put
	// listed has every slot that is pending, once.
	listed []*cachedPut
}

type cachedPut struct {
	content             []byte
	keySize             int
	isPending, isListed bool
}

// Put copies a row into the table.
func (table *Table) Put(key, value []byte) {
	cache := &table.writes
	if cache.slots == nil {
		cache.slots = new([writeSlotCount]*cachedPut)
	}
	slot := &cache.slots[xxhash.Sum64(key)%writeSlotCount]
	if *slot == nil {
		*slot = &cachedPut{}
	}
	put := *slot
	if string(put.content[:put.keySize]) != string(key) {
		table.applyPut(put)
	}
	if !put.isListed {
		cache.listed = append(cache.listed, put)
	}
	*put = cachedPut{content: append(append(put.content[:0], key...), value...), keySize: len(key), isPending: true, isListed: true}
}

func (table *Table) applyPut(put *cachedPut) {
	if put != nil && put.isPending {
		put.isPending = false
		table.putRow(makeRow(string(put.content), put.keySize))
	}
}

// applyPutOf must precede any use of one row.
func (table *Table) applyPutOf(key string) {
	if len(table.writes.listed) > 0 {
		table.applyPut(table.writes.slots[xxhash.Sum64String(key)%writeSlotCount])
	}
}

// applyPuts must precede any other use of the rows or the indexes.
func (table *Table) applyPuts() {
	for _, put := range table.writes.listed {
		table.applyPut(put)
		put.isListed = false
	}
	if len(table.writes.listed) > 0 { // Readers of a clone write nothing.
		table.writes.listed = table.writes.listed[:0]
	}
}
