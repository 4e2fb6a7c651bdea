package recordlog

import (
	"unsafe"

	"github.com/escrowd/escrowd/internal/base/cpucache"
)

// prefetchSize covers the slots that most lookups read.
const prefetchSize = 128

// PrefetchKey starts to load the index slots of baseKey, so that the cache misses of several lookups overlap.
func (s *Store) PrefetchKey(baseKey string) {
	if s.isClosed {
		return
	}
	s.index.insertQueuedEntries()
	hash := s.hashBaseKey(unsafe.Slice(unsafe.StringData(baseKey), len(baseKey)))
	table := s.index.getTable(hash)
	cpucache.LoadSlice(table.slots[table.getHomeSlot(hash)*entrySize:][:prefetchSize])
}
