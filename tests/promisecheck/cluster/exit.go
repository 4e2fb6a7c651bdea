package cluster

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"time"
)

// WaitForExit waits until a started node exits by itself. After a failure, the error has the last line of its log.
func (deployment *Deployment) WaitForExit(node Node) error {
	child := deployment.processes[node.Name]
	select {
	case <-child.exited:
	case <-time.After(exitTimeout):
		return fmt.Errorf("node=%s still runs after timeout=%v", node.Name, exitTimeout)
	}
	delete(deployment.processes, node.Name)
	if child.command.ProcessState.Success() {
		return nil
	}
	log, err := os.ReadFile(child.logPath)
	lines := strings.Split(strings.TrimSpace(string(log)), "\n")
	return errors.Join(err, fmt.Errorf("%v: %s", child.command.ProcessState, lines[len(lines)-1]))
}
