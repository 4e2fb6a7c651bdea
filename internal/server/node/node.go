// Package node runs an engine on a real disk, network and clock, behind one event loop.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/engine"
	"github.com/escrowd/escrowd/internal/replication/shard"
	"github.com/escrowd/escrowd/internal/server/poolview"
	"github.com/escrowd/escrowd/internal/server/transport"
	"github.com/escrowd/escrowd/internal/server/transport/emulation"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

const leadershipPollInterval = 5 * time.Millisecond

var errStopped = errors.New("node has stopped")

// Config holds the parameters of a Node.
type Config struct {
	Cluster       *topology.Cluster
	Node          topology.NodeID
	DataDirectory string
	// WatermarkDirectory holds the file behind shard.Config.Watermarks.
	WatermarkDirectory string
	// BootstrapRecordPath is that of the file which shows that the cluster has been created. It need not exist.
	BootstrapRecordPath string
	// PeerListenAddress defaults to the node's PeerAddress.
	PeerListenAddress string
	// Credentials is nil for plaintext, and Emulator is nil outside dev clusters.
	Credentials *credentials.Store
	Emulator    *emulation.Table
	Logger      *slog.Logger
}

// Node is safe for concurrent use.
type Node struct {
	config    Config
	cluster   atomic.Pointer[topology.Cluster]
	startedAt time.Time
	directory *disk.Directory
	// watermarks and clockJumps belong to the event loop while that runs.
	watermarks map[shard.WatermarkFile]*disk.BootMemory
	clockJumps clockJumpDetector
	transport  *transport.Transport
	aggregator *poolview.Aggregator
	inbox      inbox
	stopped    chan struct{}
	surveys    singleflight.Group
	querySlots chan struct{}
	lastStatus atomic.Pointer[protocol.NodeStatus]
	// openedEngine is engine, for its methods that are safe for concurrent use.
	openedEngine atomic.Pointer[engine.Engine]
	diskSpace    atomic.Pointer[protocol.DiskSpace]
	// readCPUSeconds is replaced by tests.
	readCPUSeconds func() (busySeconds, idleSeconds float64, err error)

	pendingRequestCount atomic.Int64
	admissionLimit      atomic.Int64
	streamLimit         atomic.Int64
	isStopping          atomic.Bool
	stallNotices        stallNotices

	// Only the owner of the loop uses these.
	clock           engineClock
	engine          *engine.Engine
	executor        *executor
	wakeups         []protocol.Wakeup
	sendBuffer      []byte
	iterationEvents events
	iterationErr    error
	// iterationInterval is the least time from the start of the last iteration to that of the next.
	iterationInterval time.Duration
	thread            loopThread
	timer             loopTimer
}

// Open locks and replays the data directory. The caller must then call Run.
func Open(config Config) (*Node, error) {
	node := &Node{config: config, startedAt: time.Now(), stopped: make(chan struct{}), readCPUSeconds: readCPUSeconds}
	node.timer.expire = node.requestIteration
	node.stallNotices, node.querySlots = newStallNotices(), make(chan struct{}, maxQueuedQueries)
	node.cluster.Store(config.Cluster)
	node.admissionLimit.Store(maxPendingRequests)
	node.streamLimit.Store(maxPendingRequests)
	node.aggregator = poolview.NewAggregator(node, config.Node.GetSiteIndex())
	node.inbox.isOwned, node.inbox.handOff = true, make(chan struct{}, 1) // Run starts as the owner.
	var err error
	if node.directory, err = disk.OpenDirectory(config.DataDirectory); err != nil {
		return nil, err
	}
	if err := node.openWatermarks(); err != nil {
		return nil, errors.Join(fmt.Errorf("open watermarkDirectory=%q: %w", config.WatermarkDirectory, err), node.directory.Close())
	}
	if err := node.openEngine(); err != nil {
		return nil, errors.Join(fmt.Errorf("open dataDirectory=%q: %w", config.DataDirectory, err), node.releaseLocks())
	}
	node.refreshStatus()
	listener, err := net.Listen("tcp", cmp.Or(config.PeerListenAddress, config.Cluster.GetNode(config.Node).PeerAddress))
	if err != nil {
		return nil, errors.Join(err, node.closeEngine(), node.releaseLocks())
	}
	node.transport = transport.New(transport.Config{
		Cluster: config.Cluster, Node: config.Node, Listener: listener,
		Credentials: config.Credentials, Emulator: config.Emulator, Logger: config.Logger,
		Receive: node.receivePacket, ReportDisconnect: node.reportDisconnect, GetClusterVersion: node.getClusterVersion,
		AnswerFormerProcess: node.answerFormerProcess,
	})
	return node, nil
}

func (node *Node) close() {
	node.inbox.close()
	var group events
	node.inbox.swap(&group)
	for _, submitted := range append(group.submissions, node.iterationEvents.submissions...) {
		submitted.rejectAll(protocol.CodeHomeUnreachable)
	}
	close(node.stopped)
	node.transport.Close()
	_ = node.releaseLocks()
}

func (node *Node) releaseLocks() error {
	return errors.Join(node.closeWatermarks(), node.directory.Close())
}

// runOnLoop waits until the loop has run action, and reports false if the loop ended first.
func (node *Node) runOnLoop(action func()) bool {
	done := make(chan struct{})
	node.inbox.addCallback(func() {
		action()
		close(done)
	})
	select {
	case <-done:
		return true
	case <-node.stopped:
		return false
	}
}

// TransferLeaderships gives the node's leaderships to other replicas. It returns when they have them, or when
// ctx ends. The node still forwards requests afterwards.
func (node *Node) TransferLeaderships(ctx context.Context) {
	node.isStopping.Store(true)
	node.inbox.addCallback(func() { node.engine.GetReplicaManager().BeginShutdown() })
	for ctx.Err() == nil {
		if isFinished, _ := queryLoop(node, func() bool { return node.engine.GetReplicaManager().IsReadyToStop() }); isFinished {
			return
		}
		select {
		case <-node.stopped:
			return
		case <-time.After(leadershipPollInterval):
		}
	}
}

// GetCluster returns the current layout.
func (node *Node) GetCluster() *topology.Cluster { return node.cluster.Load() }

// GetNodeID returns this node's id.
func (node *Node) GetNodeID() topology.NodeID { return node.config.Node }

// SetCluster adopts a legal successor of the current layout. Calls must not overlap.
func (node *Node) SetCluster(cluster *topology.Cluster) {
	node.cluster.Store(cluster)
	node.transport.SetCluster(cluster)
	node.runOnLoop(func() { node.engine.SetCluster(cluster) })
}

// Vouch declares this node's disk current for a stalled shard.
func (node *Node) Vouch(shard topology.ShardID) error {
	err := errStopped
	node.runOnLoop(func() { err = node.engine.GetReplicaManager().Vouch(shard) })
	return err
}
