package recordlog

import (
	"fmt"
	"os"
	"runtime"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// minMappingSize is the size from which a memoryRegion is allocated off-heap.
	minMappingSize = 32 << 10
	// arenaMappingSize is address space. Only the huge pages that have been used take memory.
	arenaMappingSize = 32 << 20
)

// memoryRegion is zeroed memory for the index. Large regions are anonymous
// mappings: on the Go heap they would raise the garbage collector's target by
// their own size, doubling the memory per record.
type memoryRegion struct {
	data    []byte
	cleanup runtime.Cleanup
}

func allocateRegion(size, mmapFlags int) *memoryRegion {
	if size < minMappingSize {
		return &memoryRegion{data: make([]byte, size)}
	}
	return adoptMapping(mapMemory(size, mmapFlags))
}

func adoptMapping(data []byte) *memoryRegion {
	region := &memoryRegion{data: data}
	// A simulated crash abandons a store without closing it.
	region.cleanup = runtime.AddCleanup(region, unmapMemory, data)
	return region
}

func (r *memoryRegion) release() {
	if len(r.data) >= minMappingSize {
		r.cleanup.Stop()
		unmapMemory(r.data)
	}
	r.data = nil
}

// hugePageArena cuts regions from a mapping of huge pages, which saves a large index most of its TLB misses and page faults.
// Each region is unmapped by itself, so none needs a free list. Its neighbours are of its age, and soon follow it.
type hugePageArena struct {
	mutex  sync.Mutex
	unused memoryRegion
}

func (arena *hugePageArena) allocateRegion(size int) *memoryRegion {
	if size < minMappingSize || size > arenaMappingSize/2 {
		return allocateRegion(size, populateFlag)
	}
	arena.mutex.Lock()
	defer arena.mutex.Unlock()
	pageSize := os.Getpagesize()
	mappedSize := (size + pageSize - 1) / pageSize * pageSize
	if len(arena.unused.data) < mappedSize+minMappingSize {
		arena.unused.release()
		arena.unused.data = mapMemory(arenaMappingSize, 0)
		adviseHugePages(arena.unused.data)
	}
	data, rest := arena.unused.data[:size:size], arena.unused.data[mappedSize:]
	arena.unused.cleanup.Stop()
	arena.unused = memoryRegion{data: rest, cleanup: runtime.AddCleanup(arena, unmapMemory, rest)}
	for offset := 0; offset < size; offset += pageSize {
		data[offset] = 0 // As populateFlag does.
	}
	return adoptMapping(data)
}

func mapMemory(size, mmapFlags int) []byte {
	start, err := unix.MmapPtr(-1, 0, nil, uintptr(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE|mmapFlags)
	if err != nil {
		panic(fmt.Sprintf("record index: mmap of size=%d: %v", size, err)) // Out of memory, as for make.
	}
	return unsafe.Slice((*byte)(start), size)
}

func unmapMemory(data []byte) {
	if err := unix.MunmapPtr(unsafe.Pointer(&data[0]), uintptr(len(data))); err != nil {
		panic(fmt.Sprintf("record index: munmap of size=%d: %v", len(data), err))
	}
}
