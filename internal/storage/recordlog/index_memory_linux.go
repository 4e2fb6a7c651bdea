package recordlog

import "golang.org/x/sys/unix"

// populateFlag maps all pages at once. A page that is read before it is written
// otherwise faults twice, the second time with a TLB shootdown.
const populateFlag = unix.MAP_POPULATE

func adviseHugePages(data []byte) {
	_ = unix.Madvise(data, unix.MADV_HUGEPAGE) // Fails only if the kernel has no huge pages.
}
