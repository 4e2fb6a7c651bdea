package recordlog

import (
	"fmt"
	"runtime"
	"syscall"
)

// minMappingSize is the size from which a memoryRegion is allocated off-heap.
const minMappingSize = 32 << 10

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
	data, err := syscall.Mmap(-1, 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE|mmapFlags)
	if err != nil {
		panic(fmt.Sprintf("record index: mmap of size=%d: %v", size, err)) // Out of memory, as for make.
	}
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

func unmapMemory(data []byte) {
	if err := syscall.Munmap(data); err != nil {
		panic(fmt.Sprintf("record index: munmap of size=%d: %v", len(data), err))
	}
}
