package recordlog

import (
	"slices"

	"github.com/escrowd/escrowd/internal/storage"
)

// cachedRangeCount covers the holds of one millisecond, which expire in any order.
const cachedRangeCount = 64

// rangeCache keeps what recent calls of IsCached have read, so that the following Get needs no system call. Nor do most
// expiries, which follow the order of the log. It is direct-mapped, and empty until its first use.
type rangeCache []cachedRange

// cachedRange is the records between two seek points, and the checksum before them.
type cachedRange struct {
	segment  *recordSegment
	start    seekPoint
	data     []byte
	isFilled bool
}

// findRange returns the range around offset, which replaces any other of its slot.
func (cache *rangeCache) findRange(segment *recordSegment, offset int64) *cachedRange {
	if *cache == nil {
		*cache = make(rangeCache, cachedRangeCount)
	}
	points, endPosition := segment.findRange(offset, 0)
	start := points[0]
	cached, size := &(*cache)[start.position/seekInterval%cachedRangeCount], storage.ChecksumSize+int(endPosition-start.position)
	if cached.segment != segment || cached.start != start || len(cached.data) != size { // The last range grows.
		*cached = cachedRange{segment: segment, start: start, data: slices.Grow(cached.data[:0], size)[:size]}
	}
	return cached
}

func (r *cachedRange) read() error {
	if r.isFilled {
		return nil
	}
	return r.segment.content.readAt(r.data, r.start.position-storage.ChecksumSize)
}

// tryRead reports whether read would return without waiting for the disk.
func (r *cachedRange) tryRead() (isCached bool) {
	if r.isFilled {
		return true
	}
	r.isFilled, isCached = r.segment.content.tryReadAt(r.data, r.start.position-storage.ChecksumSize)
	return isCached
}
