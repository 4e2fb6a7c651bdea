package recordlog

import "syscall"

// populateFlag maps all pages at once. A page that is read before it is written
// otherwise faults twice, the second time with a TLB shootdown.
const populateFlag = syscall.MAP_POPULATE
