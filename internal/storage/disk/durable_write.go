package disk

import "github.com/escrowd/escrowd/internal/base/failpoint"

// AsyncExecutor is an Executor that can also wait for work that the kernel does by itself.
type AsyncExecutor interface {
	Executor
	// TrackWork returns a function that must be called once, off the loop, when the work has ended.
	// It makes done run on the loop with the same error.
	TrackWork(done func(error)) (complete func(error))
}

// SubmitWrite submits WriteAndSync for a small, frequent overwrite, which need not sync earlier
// writes. The caller must not change data until done runs.
func SubmitWrite(executor Executor, file File, data []byte, offset int64, done func(error)) {
	if failpoint.IsEnabled("missing_fsync") {
		executor.Submit(func() error { _, err := file.WriteAt(data, offset); return err }, done)
		return
	}
	asyncExecutor, isAsync := executor.(AsyncExecutor)
	realFile, isReal := file.(osFile)
	if !isAsync || !isReal {
		executor.Submit(func() error { return WriteAndSync(file, data, offset) }, done)
		return
	}
	write := durableWrite{realFile, data, offset, asyncExecutor.TrackWork(done)}
	if !realFile.writer.submit(write) {
		go write.runBlocking()
	}
}

type durableWrite struct {
	file     osFile
	data     []byte
	offset   int64
	complete func(error)
}

func (write durableWrite) runBlocking() {
	write.complete(WriteAndSync(write.file, write.data, write.offset))
}
