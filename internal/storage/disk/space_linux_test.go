package disk

import (
	"syscall"
	"testing"
)

func TestSpaceIsCountedInFragments(t *testing.T) {
	sizeBytes, availableBytes := convertSpaceToBytes(&syscall.Statfs_t{Bsize: 1 << 20, Frsize: 4096, Blocks: 10, Bavail: 3})
	if sizeBytes != 10*4096 || availableBytes != 3*4096 {
		t.Errorf("sizeBytes=%d availableBytes=%d, expected 10 and 3 fragments of 4096 bytes", sizeBytes, availableBytes)
	}
}
