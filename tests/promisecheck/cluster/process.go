package cluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"
)

const exitTimeout = 30 * time.Second

// process is a child process whose output is appended to a log file.
type process struct {
	command *exec.Cmd
	logPath string
	exited  chan struct{}
}

func startProcess(logPath, binary string, arguments ...string) (*process, error) {
	if err := os.MkdirAll(filepath.Dir(logPath), 0o700); err != nil {
		return nil, err
	}
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	child := &process{exec.Command(binary, arguments...), logPath, make(chan struct{})}
	child.command.Stdout, child.command.Stderr = logFile, logFile
	if err := child.command.Start(); err != nil {
		return nil, err
	}
	go func() {
		_ = child.command.Wait() // ProcessState has the result.
		close(child.exited)
	}()
	return child, nil
}

func (child *process) sendSignal(signal syscall.Signal) error {
	if err := child.command.Process.Signal(signal); err != nil {
		return fmt.Errorf("unexpected exit, see %s: %w", child.logPath, err)
	}
	return nil
}

// stopWithSignal waits for the exit, which must have status 0 unless the signal is SIGKILL.
func (child *process) stopWithSignal(signal syscall.Signal) error {
	if err := child.sendSignal(signal); err != nil {
		return err
	}
	defer time.AfterFunc(exitTimeout, func() { _ = child.command.Process.Kill() }).Stop()
	<-child.exited
	if state := child.command.ProcessState; signal != syscall.SIGKILL && !state.Success() {
		return fmt.Errorf("a graceful stop with timeout=%v ended in %q, see %s", exitTimeout, state, child.logPath)
	}
	return nil
}
