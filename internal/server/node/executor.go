package node

import "sync"

// executor implements disk.AsyncExecutor for one engine.
type executor struct {
	node    *Node
	running sync.WaitGroup
	// isStopped is set on the loop, and drops the completions of an engine that was closed.
	isStopped bool
}

func (executor *executor) Submit(work func() error, done func(error)) {
	complete := executor.TrackWork(done)
	go func() { complete(work()) }()
}

func (executor *executor) TrackWork(done func(error)) (complete func(error)) {
	executor.running.Add(1)
	return func(err error) {
		defer executor.running.Done()
		executor.node.addAndRun(func(queued *events) {
			queued.callbacks = append(queued.callbacks, func() {
				if !executor.isStopped {
					done(err)
				}
			})
		})
	}
}
