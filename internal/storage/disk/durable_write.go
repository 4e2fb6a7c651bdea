package disk

import (
	"errors"
	"sync/atomic"

	"github.com/escrowd/escrowd/internal/base/failpoint"
)

// maxConcurrentWrites is the most writes that one call of SubmitWrites takes.
const maxConcurrentWrites = 2

// AsyncExecutor is an Executor that can also wait for work that the kernel does by itself.
type AsyncExecutor interface {
	Executor
	// TrackWork returns a function that must be called once, off the loop, when the work has ended.
	// It makes done run on the loop with the same error.
	TrackWork(done func(error)) (complete func(error))
}

// Write holds the arguments of WriteAndSync for a small, frequent overwrite, which need not sync earlier writes.
type Write struct {
	File   File
	Data   []byte
	Offset int64
}

func (write Write) runBlocking() error {
	if failpoint.IsEnabled("missing_fsync") {
		_, err := write.File.WriteAt(write.Data, write.Offset)
		return err
	}
	return WriteAndSync(write.File, write.Data, write.Offset)
}

// writeGroup calls complete after the last of its writes has ended.
type writeGroup struct {
	writes     []Write
	errs       [maxConcurrentWrites]error
	endedCount atomic.Int32
	complete   func(error)
}

func (group *writeGroup) finishWrite(index int, err error) {
	if group.errs[index] = err; int(group.endedCount.Add(1)) == len(group.writes) {
		group.complete(errors.Join(group.errs[:]...))
	}
}

func (group *writeGroup) runBlocking(index int) {
	group.finishWrite(index, group.writes[index].runBlocking())
}

// SubmitWrites runs one or two writes to files of one FS concurrently, and calls done once all have ended. The caller
// must not change their data until then.
func SubmitWrites(executor Executor, done func(error), writes ...Write) {
	group := &writeGroup{writes: writes, complete: done}
	asyncExecutor, isAsync := executor.(AsyncExecutor)
	realFile, isReal := writes[0].File.(osFile)
	if !isAsync || !isReal {
		for index, write := range writes {
			executor.Submit(write.runBlocking, func(err error) { group.finishWrite(index, err) })
		}
		return
	}
	if group.complete = asyncExecutor.TrackWork(done); !realFile.writer.submit(group) {
		for index := range writes {
			go group.runBlocking(index)
		}
	}
}
