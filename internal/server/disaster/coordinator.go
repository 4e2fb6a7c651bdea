// Package disaster runs `escrowd cluster recover` and `escrowd cluster settle`: see spec/settlement.md. It keeps no
// state of its own, so a repeat continues an interrupted command. It is deterministic, and the simulator runs it too.
package disaster

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const retryInterval = 100 * time.Millisecond

// Call is a request, and the node that takes it.
type Call struct {
	Node    topology.NodeID
	Request protocol.Request
}

// Environment is a command's access to the nodes and to time.
type Environment interface {
	// Execute sends each call once, concurrently. A call without a response gets the zero value.
	Execute(calls []Call) ([]protocol.Response, error)
	Sleep(duration time.Duration)
	// GetTime reads a monotonic clock.
	GetTime() time.Duration
}

// Coordinator runs one command.
type Coordinator struct {
	Cluster     *topology.Cluster
	Environment Environment
	// Timeout bounds the repeats of one step.
	Timeout time.Duration
	// WallClockOrigin is the time on the operator's clock at which Environment.GetTime was 0.
	WallClockOrigin time.Time

	// nodes holds the last report of each node that has responded.
	nodes map[topology.NodeID]*protocol.RecoveryReport
	// surveyedAt precedes those reports.
	surveyedAt time.Duration
	// reportedMapVersion is the highest that a shard has reported.
	reportedMapVersion uint32
	wallClocks         wallClockRange
}

// task is a sequence of steps.
type task struct {
	shard topology.ShardID
	// node executes the steps that precede protocol.RecoveryStepDescribe.
	node    topology.NodeID
	request protocol.RecoveryRequest
	// handleReport, unless it is nil, may set request to the next step.
	handleReport func(current *task, report *protocol.RecoveryReport) error
	failureCount int
}

func (current *task) isForNode() bool { return current.request.Step < protocol.RecoveryStepDescribe }

func (current *task) requestNextPage(step protocol.RecoveryStep, report *protocol.RecoveryReport) {
	if report.NextCursor != "" {
		current.request = protocol.RecoveryRequest{Step: step, Cursor: report.NextCursor}
	}
}

func makeTasks(shards []topology.ShardID, step protocol.RecoveryStep, handleReport func(*task, *protocol.RecoveryReport) error) (tasks []*task) {
	for _, shard := range shards {
		tasks = append(tasks, &task{shard: shard, request: protocol.RecoveryRequest{Step: step}, handleReport: handleReport})
	}
	return tasks
}

func (c *Coordinator) makeCall(current *task) Call {
	request := current.request
	request.RecoveriesHash = c.Cluster.HashRecoveries()
	query := &protocol.Query{Shard: current.shard, Recovery: &request}
	if current.isForNode() {
		return Call{current.node, protocol.Request{Operation: protocol.OperationRecoverNode, Query: query}}
	}
	nodes := c.listRespondingNodes()
	if request.Step == protocol.RecoveryStepImport {
		request.EarliestWallMillis = c.getEarliestWallMillis()
	}
	firstIndex, _ := slices.BinarySearch(nodes, c.Cluster.GetPreferredLeader(current.shard))
	return Call{nodes[(firstIndex+current.failureCount)%len(nodes)], protocol.Request{Operation: protocol.OperationRecoverShard, Query: query}}
}

func (c *Coordinator) listRespondingNodes() []topology.NodeID {
	return slices.Sorted(maps.Keys(c.nodes))
}

// executeSteps returns a nil report for a task without a response.
func (c *Coordinator) executeSteps(tasks []*task) ([]*protocol.RecoveryReport, error) {
	calls, reports := make([]Call, len(tasks)), make([]*protocol.RecoveryReport, len(tasks))
	for index, current := range tasks {
		calls[index] = c.makeCall(current)
	}
	sentAt := c.Environment.GetTime()
	responses, err := c.Environment.Execute(calls)
	for index, response := range responses {
		if response.Code == protocol.CodeOK && response.Report != nil {
			if version := response.Report.MapVersion; version > c.Cluster.GetMapVersion() {
				err = fmt.Errorf("the configuration lacks the shards of map_version=%d; use the newest one", version)
			}
			reports[index], c.reportedMapVersion = response.Report.Recovery, max(c.reportedMapVersion, response.Report.MapVersion)
			c.observeWallClock(reports[index], sentAt)
		} else {
			tasks[index].failureCount++
		}
	}
	return reports, err
}

// runTasks fails once no task has completed a step for Timeout.
func (c *Coordinator) runTasks(tasks []*task) error {
	for progressAt := c.Environment.GetTime(); len(tasks) > 0; {
		reports, err := c.executeSteps(tasks)
		var problem error
		hasProgressed := false
		for index := 0; index < len(tasks) && err == nil; index++ {
			switch current, report := tasks[index], reports[index]; {
			case report == nil:
				problem = c.makeError(current, "it does not respond; see `escrowd cluster status`")
			case report.IsFinal:
				err = c.makeError(current, report.Problem)
			case report.Problem != "":
				problem = c.makeError(current, report.Problem)
			default:
				if current.request, hasProgressed = (protocol.RecoveryRequest{}), true; current.handleReport != nil {
					err = current.handleReport(current, report)
				}
			}
		}
		switch tasks = slices.DeleteFunc(tasks, func(current *task) bool { return current.request.Step == 0 }); {
		case err != nil:
			return err
		case hasProgressed:
			progressAt = c.Environment.GetTime()
		case !c.awaitRetry(progressAt):
			return TimeoutError{problem}
		}
	}
	return nil
}

// TimeoutError is a problem that lasted for Coordinator.Timeout, and that may have ended when the command is repeated.
type TimeoutError struct{ error }

// awaitRetry reports false once Timeout has passed since startedAt.
func (c *Coordinator) awaitRetry(startedAt time.Duration) bool {
	c.Environment.Sleep(retryInterval)
	return c.Environment.GetTime()-startedAt < c.Timeout
}

func (c *Coordinator) makeError(current *task, problem string) error {
	if current.isForNode() {
		return fmt.Errorf("node=%s: %s", c.Cluster.FormatNode(current.node), problem)
	}
	return fmt.Errorf("shard=%s: %s", c.Cluster.FormatShard(current.shard), problem)
}

// executeAtNodes sends step once to each node of nodes.
func (c *Coordinator) executeAtNodes(nodes []topology.NodeID, step protocol.RecoveryStep) ([]*protocol.RecoveryReport, error) {
	var tasks []*task
	for _, node := range nodes {
		tasks = append(tasks, &task{node: node, request: protocol.RecoveryRequest{Step: step}})
	}
	return c.executeSteps(tasks)
}

// surveyNodes waits until every node that responds has the recoveries of Cluster, and has retired its replicas.
// With includesPeers, that also holds for every node that those hear from.
func (c *Coordinator) surveyNodes(includesPeers bool) error {
	nodes := slices.DeleteFunc(c.Cluster.ListNodes(), func(node topology.NodeID) bool { return c.Cluster.GetNode(node).IsRemoved() })
	for startedAt := c.Environment.GetTime(); ; {
		c.surveyedAt = c.Environment.GetTime()
		reports, err := c.executeAtNodes(nodes, protocol.RecoveryStepListLogs)
		if err != nil {
			return err
		}
		c.nodes = map[topology.NodeID]*protocol.RecoveryReport{}
		for index, report := range reports {
			if report != nil {
				c.nodes[nodes[index]] = report
			}
		}
		if err = c.checkNodes(includesPeers); err == nil || !c.awaitRetry(startedAt) {
			return err
		}
	}
}

// ErrOutdatedNodes means that a node runs without the last recovery, so a retired incarnation may be acknowledging writes.
var ErrOutdatedNodes = errors.New("run with other recoveries than the configuration; copy the newest one to every host, and stop any machine that was replaced")

func (c *Coordinator) checkNodes(includesPeers bool) (err error) {
	var outdated []topology.NodeID
	for _, node := range c.listRespondingNodes() {
		switch report := c.nodes[node]; {
		case report.RecoveriesHash != c.Cluster.HashRecoveries():
			outdated = append(outdated, node)
		case report.Problem != "":
			err = c.makeError(&task{node: node}, report.Problem)
		case includesPeers:
			outdated = append(outdated, report.OutdatedPeers...)
		}
	}
	switch {
	case len(c.nodes) == 0:
		return TimeoutError{errors.New("no node of the configuration responds at its client_address")}
	case len(outdated) > 0:
		return fmt.Errorf("nodes=%s %w", c.formatNodes(outdated), ErrOutdatedNodes)
	}
	return err
}

// formatNodes lists each node once, in order.
func (c *Coordinator) formatNodes(nodes []topology.NodeID) string {
	var names []string
	for _, node := range slices.Compact(slices.Sorted(slices.Values(nodes))) {
		names = append(names, c.Cluster.FormatNode(node))
	}
	return strings.Join(names, ",")
}
