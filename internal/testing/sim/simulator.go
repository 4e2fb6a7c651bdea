// Package sim runs a cluster of real engines on simulated networks, disks and clocks, in one
// goroutine. Every choice comes from one seed, so a run replays exactly.
//
// Variant.RunSeed draws a layout, a workload and faults from a seed. A directed scenario calls New, supplies
// its own requests and faults, and ends with Finish. In both, the safety checks run after every step,
// and the first violation stops the run.
package sim

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/shard"
)

// Config describes a simulated cluster.
type Config struct {
	Seed uint64
	// ShardCounts has one element per site.
	ShardCounts []int
	// BrokerCount limits the brokers of each site. By default every shard is one.
	BrokerCount int
	// ReplicaCount is 1 or 3. The default is 3.
	ReplicaCount int
	// HostCount is the number of hosts over which each site's nodes are spread. By default every node has its own.
	HostCount int
	// HasLongNames pads generated ids and pool names to the longest length that the API accepts.
	HasLongNames bool
	// SkipsStateChecks turns off the checks that read every row after every commit, and with them GetTotals
	// and Finish.
	SkipsStateChecks bool
	// MinRoundTrip and MaxRoundTrip bound the round trip that is drawn for each pair of sites. The
	// defaults are 30 ms and 150 ms.
	MinRoundTrip, MaxRoundTrip time.Duration
	// DiskLatency is the mean duration of a write and its sync. The default is 1 ms.
	DiskLatency time.Duration
	Tuning      shard.Tuning
	// Trace receives a readable line for each packet, call, fault and log record, unless it is nil.
	Trace io.Writer
}

// Simulator is one run. It is not safe for concurrent use.
type Simulator struct {
	config  Config
	random  *rand.Rand
	cluster *topology.Cluster
	nodes   map[topology.NodeID]*node

	now       time.Duration
	events    eventQueue
	network   network
	committed committedState
	groups    map[topology.ShardID]*raftGroup
	contacts  []*contact
	// absenceContacts end at other times than contacts.
	absenceContacts []*contact
	oversell        oversellChecker
	feed            feedConsumer
	loss            lossState
	recorder        recorder
	tracer          tracer

	// progressFrom is the time from which every call must get a final response.
	progressFrom time.Duration
	// maxWallOffset is the largest error that any wall clock has had.
	maxWallOffset time.Duration
	// haltRecords holds the log records that report a halted shard.
	haltRecords []string
	statistics  Statistics
	err         error
}

// New starts every node of a new cluster, and bootstraps it. WaitUntilReady runs until it serves requests.
func New(config Config) *Simulator {
	config.ReplicaCount = cmp.Or(config.ReplicaCount, 3)
	config.MinRoundTrip = cmp.Or(config.MinRoundTrip, 30*time.Millisecond)
	config.MaxRoundTrip = cmp.Or(config.MaxRoundTrip, 150*time.Millisecond)
	config.DiskLatency = cmp.Or(config.DiskLatency, time.Millisecond)
	simulator := &Simulator{
		config: config, random: rand.New(rand.NewPCG(config.Seed, 0)), cluster: buildCluster(config),
		nodes: map[topology.NodeID]*node{}, committed: newCommittedState(), recorder: newRecorder(),
		groups: map[topology.ShardID]*raftGroup{}, oversell: newOversellChecker(), feed: newFeedConsumer(), loss: newLossState(),
		tracer: newTracer(config.Trace), progressFrom: deadline.Never, statistics: Statistics{},
	}
	simulator.network = newNetwork(simulator)
	simulator.addMissingNodes(false)
	simulator.CreateShards()
	return simulator
}

// GetCluster returns the current layout.
func (simulator *Simulator) GetCluster() *topology.Cluster { return simulator.cluster }

// GetRandom returns the run's only source of randomness.
func (simulator *Simulator) GetRandom() *rand.Rand { return simulator.random }

// GetTime returns the true time since the start of the run. No node can read it.
func (simulator *Simulator) GetTime() time.Duration { return simulator.now }

// GetError returns the first violation, or nil.
func (simulator *Simulator) GetError() error { return simulator.err }

// Schedule runs action after delay.
func (simulator *Simulator) Schedule(delay time.Duration, action func()) {
	simulator.events.push(simulator.now+delay, action)
}

// RunFor advances the simulation by duration, or to the first violation.
func (simulator *Simulator) RunFor(duration time.Duration) {
	simulator.runUntil(duration, func() bool { return false })
}

// WaitUntil advances the simulation until condition holds. It is a violation if that takes longer
// than timeout; description then names the condition.
func (simulator *Simulator) WaitUntil(description string, timeout time.Duration, condition func() bool) {
	if !simulator.runUntil(timeout, condition) {
		simulator.reportViolation("condition=%q does not hold after timeout=%v", description, timeout)
	}
}

// WaitUntilReady advances the simulation until every node reports that it is ready.
func (simulator *Simulator) WaitUntilReady() {
	for _, id := range simulator.cluster.ListNodes() {
		if !simulator.cluster.GetNode(id).IsRemoved() {
			simulator.pollUntil(fmt.Sprintf("node %s is ready", formatID(id)), 10*time.Second, simulator.nodes[id].isReady)
		}
	}
}

const pollInterval = 20 * time.Millisecond

// pollUntil is WaitUntil for a condition that is too slow to evaluate after every event.
func (simulator *Simulator) pollUntil(description string, timeout time.Duration, condition func() bool) {
	for end := simulator.now + timeout; simulator.err == nil && !condition(); simulator.RunFor(pollInterval) {
		if simulator.now >= end {
			simulator.reportViolation("condition=%q does not hold after timeout=%v", description, timeout)
		}
	}
}

// runUntil reports whether condition held before timeout. A panic in a node is a violation.
func (simulator *Simulator) runUntil(timeout time.Duration, condition func() bool) bool {
	defer func() {
		if value := recover(); value != nil {
			simulator.reportViolation("panic: %v\n%s", value, debug.Stack())
		}
	}()
	for end := simulator.now + timeout; simulator.err == nil; {
		if condition() {
			return true
		}
		due, isDue := simulator.events.popDue(end)
		if !isDue {
			simulator.now = end
			break
		}
		simulator.now = due.at
		due.action()
	}
	return false
}

func (simulator *Simulator) reportViolation(format string, arguments ...any) {
	if simulator.err == nil {
		simulator.err = fmt.Errorf("seed=%d time=%v: %w", simulator.config.Seed, simulator.now, fmt.Errorf(format, arguments...))
		simulator.traceEvent("violation %v", simulator.err)
	}
}
