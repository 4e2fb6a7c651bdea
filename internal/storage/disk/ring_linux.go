package disk

import (
	"errors"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The constants and structs of this file mirror linux/io_uring.h.
const (
	operationWrite = 23 // IORING_OP_WRITE
	// featureNativeWorkers is IORING_FEAT_NATIVE_WORKERS of Linux 5.12, which implies all else that a ring uses.
	featureNativeWorkers = 1 << 9
	submissionsOffset    = 0x10000000 // IORING_OFF_SQES
)

// ringParameters is struct io_uring_params. The fields of the two queues are offsets into their shared mapping.
type ringParameters struct {
	submissionCount, completionCount uint32
	_                                [3]uint32
	features                         uint32
	_                                [4]uint32
	submissionQueue                  struct {
		_, tail uint32
		_       [8]uint32
	}
	completionQueue struct {
		head, tail, _, _, _, entries uint32
		_                            [4]uint32
	}
}

// submission is struct io_uring_sqe.
type submission struct {
	operation  uint8
	_          [3]uint8
	descriptor int32
	offset     int64
	address    uint64
	size       uint32
	_          [9]uint32
}

// completion is struct io_uring_cqe.
type completion struct {
	_      uint64
	result int32
	_      uint32
}

// ring is an io_uring instance for one write at a time. It is not safe for concurrent use.
type ring struct {
	// file is readable while a completion is queued.
	file       *os.File
	descriptor uintptr
	mappings   [][]byte

	submission                                     *submission
	completions                                    []completion
	submissionTail, completionHead, completionTail *atomic.Uint32
}

func openRing() (*ring, error) {
	var parameters ringParameters
	descriptor, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&parameters)), 0)
	if errno != 0 {
		return nil, os.NewSyscallError("io_uring_setup", errno)
	}
	err := unix.SetNonblock(int(descriptor), true) // Makes os.NewFile register it with the network poller.
	r := &ring{file: os.NewFile(descriptor, "io_uring"), descriptor: descriptor}
	if err = errors.Join(err, r.mapQueues(&parameters)); err != nil {
		return nil, errors.Join(err, r.close())
	}
	return r, nil
}

func (r *ring) mapQueues(parameters *ringParameters) error {
	if parameters.features&featureNativeWorkers == 0 {
		return errors.New("io_uring is older than Linux 5.12")
	}
	offsets := &parameters.completionQueue
	queues, queuesErr := r.mapMemory(0, uintptr(offsets.entries)+uintptr(parameters.completionCount)*unsafe.Sizeof(completion{}))
	submissions, submissionsErr := r.mapMemory(submissionsOffset, unsafe.Sizeof(submission{}))
	if err := errors.Join(queuesErr, submissionsErr); err != nil {
		return err
	}
	r.submission = (*submission)(submissions) // The zeroed index array already selects it.
	r.completions = unsafe.Slice((*completion)(unsafe.Add(queues, offsets.entries)), parameters.completionCount)
	r.submissionTail = (*atomic.Uint32)(unsafe.Add(queues, parameters.submissionQueue.tail))
	r.completionHead = (*atomic.Uint32)(unsafe.Add(queues, offsets.head))
	r.completionTail = (*atomic.Uint32)(unsafe.Add(queues, offsets.tail))
	return nil
}

func (r *ring) mapMemory(offset int64, size uintptr) (unsafe.Pointer, error) {
	mapping, err := unix.Mmap(int(r.descriptor), offset, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	r.mappings = append(r.mappings, mapping)
	return unsafe.Pointer(&mapping[0]), nil
}

// close first waits for a read of file that is in progress.
func (r *ring) close() error {
	err := r.file.Close()
	for _, mapping := range r.mappings {
		err = errors.Join(err, unix.Munmap(mapping))
	}
	r.mappings = nil
	return err
}

// submitWrite starts a write of data, which must be on the heap and stay reachable until the completion.
//
// The kernel passes a write that would block to a thread of its own. The call can therefore be a raw one, which does
// not wake the runtime's monitor thread: see package rawio.
func (r *ring) submitWrite(descriptor uintptr, data []byte, offset int64) (isSubmitted bool) {
	*r.submission = submission{
		operation: operationWrite, descriptor: int32(descriptor),
		offset: offset, address: uint64(uintptr(unsafe.Pointer(&data[0]))), size: uint32(len(data)),
	}
	r.submissionTail.Add(1)
	if count, _, _ := unix.RawSyscall6(unix.SYS_IO_URING_ENTER, r.descriptor, 1, 0, 0, 0, 0); count != 1 {
		r.submissionTail.Store(r.submissionTail.Load() - 1)
		return false
	}
	return true
}

// takeCompletion returns the number of bytes written, or a negated errno.
func (r *ring) takeCompletion() (result int, found bool) {
	head := r.completionHead.Load()
	if head == r.completionTail.Load() {
		return 0, false
	}
	result = int(r.completions[head%uint32(len(r.completions))].result)
	r.completionHead.Store(head + 1)
	return result, true
}
