package devcluster

import (
	"errors"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"
)

const gracefulStopTimeout = 5 * time.Second

// process is one run of a node.
type process struct {
	handle *os.Process
	// exited is closed once the process has been reaped, and so has released its ports and locks.
	exited chan struct{}
	// exitError is valid after exited is closed.
	exitError error
}

func startProcess(command *exec.Cmd) (*process, error) {
	command.SysProcAttr = GetProcessAttributes()
	started := &process{exited: make(chan struct{})}
	startError := make(chan error)
	go func() {
		// The parent-death signal fires when the forking thread ends, so that thread must outlive the child.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
		startError <- err
		if err == nil {
			started.exitError = command.Wait()
			close(started.exited)
		}
	}()
	if err := <-startError; err != nil {
		return nil, err
	}
	started.handle = command.Process
	return started, nil
}

// isRunning is true of a paused process too, and false of nil.
func (process *process) isRunning() bool {
	if process == nil {
		return false
	}
	select {
	case <-process.exited:
		return false
	default:
		return true
	}
}

func (process *process) sendSignal(signal syscall.Signal) error {
	if err := process.handle.Signal(signal); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

func (process *process) killAndWait() error {
	if err := process.sendSignal(syscall.SIGKILL); err != nil {
		return err
	}
	<-process.exited
	return nil
}

func (process *process) pauseAndWait() error {
	if err := process.sendSignal(syscall.SIGSTOP); err != nil {
		return err
	}
	waitUntilStopped(process.handle.Pid)
	return nil
}

func (process *process) stopGracefully() error {
	if err := errors.Join(process.sendSignal(syscall.SIGTERM), process.sendSignal(syscall.SIGCONT)); err != nil {
		return err
	}
	select {
	case <-process.exited:
		return nil
	case <-time.After(gracefulStopTimeout):
		return process.killAndWait()
	}
}
