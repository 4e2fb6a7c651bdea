//go:build streams

package allocator

const usesStreams = true

type activeCore = *streamCore

func newActiveCore(allocator *Allocator) activeCore { return newStreamCore(allocator) }

var _ = newLeaseCore
