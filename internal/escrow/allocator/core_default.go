//go:build !streams

package allocator

// usesStreams selects the protocol of spec/streams.md, whose gains journal/stream-core.md has. It is off because it cannot yet
// convert the other protocol's stored hand-offs. The build tag streams turns it on, for new clusters in tests.
const usesStreams = false

// activeCore is no interface, which would move every call to the heap.
type activeCore = leaseCore

func newActiveCore(allocator *Allocator) activeCore { return newLeaseCore(allocator) }

var _ = newStreamCore
