package devcluster

import (
	"errors"
	"fmt"
	"syscall"
	"time"
)

// slowdown is one period of a slow node.
type slowdown struct {
	stopDuration, runDuration time.Duration
}

// SlowNode alternates SIGSTOP for stopDuration and SIGCONT for runDuration until ResumeNode, across restarts of the node.
func (cluster *Cluster) SlowNode(name string, stopDuration, runDuration time.Duration) error {
	if min(stopDuration, runDuration) < time.Millisecond {
		return fmt.Errorf("stop=%s and run=%s must be at least 1ms", stopDuration, runDuration)
	}
	return cluster.operateOnNode(name, func(node *node) error {
		node.slowdown = &slowdown{stopDuration, runDuration}
		go node.runSlowdown(node.slowdown)
		if process := node.process.Load(); process.isRunning() {
			return process.pauseAndWait()
		}
		return nil
	})
}

// runSlowdown returns once current has been replaced, or the cluster has stopped.
func (node *node) runSlowdown(current *slowdown) {
	signalAfter := func(delay time.Duration, signal syscall.Signal) error {
		time.Sleep(delay)
		return node.cluster.operateOnNode(node.name, current.makeSignalOperation(signal))
	}
	for {
		if signalAfter(current.stopDuration, syscall.SIGCONT) != nil || signalAfter(current.runDuration, syscall.SIGSTOP) != nil {
			return
		}
	}
}

func (current *slowdown) makeSignalOperation(signal syscall.Signal) func(*node) error {
	return func(node *node) error {
		switch {
		case node.slowdown != current:
			return errors.New("the slowdown has ended")
		case node.isPaused:
			return nil
		}
		return node.process.Load().sendSignal(signal)
	}
}
