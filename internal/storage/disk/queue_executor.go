package disk

import (
	"math/rand/v2"
	"slices"
)

// QueueExecutor is a single-threaded Executor for tests. Running a work
// function and running its done function are separate steps. The zero value is
// ready for use.
type QueueExecutor struct {
	steps []func()
}

// Submit implements Executor.
func (e *QueueExecutor) Submit(work func() error, done func(error)) {
	e.steps = append(e.steps, func() {
		err := work()
		e.steps = append(e.steps, func() { done(err) })
	})
}

// RunRandomStep runs one queued step, and reports whether there was one.
func (e *QueueExecutor) RunRandomStep(random *rand.Rand) bool {
	if len(e.steps) == 0 {
		return false
	}
	e.runStep(random.IntN(len(e.steps)))
	return true
}

// Drain runs steps in submission order until none is left.
func (e *QueueExecutor) Drain() {
	for len(e.steps) > 0 {
		e.runStep(0)
	}
}

func (e *QueueExecutor) runStep(index int) {
	step := e.steps[index]
	e.steps = slices.Delete(e.steps, index, index+1)
	step()
}
