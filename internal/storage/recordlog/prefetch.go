package recordlog

import "unsafe"

// PrefetchKey starts to load the index slots of baseKey, so that the cache misses of several lookups overlap.
func (s *Store) PrefetchKey(baseKey string) {
	if s.isClosed {
		return
	}
	s.index.insertQueuedEntries()
	hash := s.hashBaseKey(unsafe.Slice(unsafe.StringData(baseKey), len(baseKey)))
	s.index.getTable(hash).prefetchSlots(hash)
}
