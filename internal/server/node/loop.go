package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/engine"
	"github.com/escrowd/escrowd/internal/server/rawio"
	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

// reopenDelay keeps a disk that corrupts everything from causing a busy loop.
const reopenDelay = 100 * time.Millisecond

var packetPool = sync.Pool{New: func() any { return &protocol.Packet{} }}

func (node *Node) openEngine() (err error) {
	node.executor = &executor{node: node}
	node.engine, err = engine.New(engine.Config{
		DiskWrittenAt: loadLastWriteTime(node.directory, node.config.DataDirectory), CreationRecords: node.openCreationRecords(),

		Cluster: node.GetCluster(), Node: node.config.Node, FS: node.directory, Executor: node.executor, MachineID: readMachineID(),
		OpenWatermarks: node.openWatermarkFile, AreWatermarksRestorable: node.clockJumps.hasJumped || !disk.IsInMemory(node.config.WatermarkDirectory),
		Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Logger: node.config.Logger,
		Send:     node.sendPacket,
		ReadSite: node.startSiteRead,
	})
	if err != nil {
		return err
	}
	node.openedEngine.Store(node.engine)
	node.engine.SetConnectionLimit(rawio.GetConnectionLimit())
	if node.isStopping.Load() { // The hand-over began on the previous engine.
		node.engine.GetReplicaManager().BeginShutdown()
	}
	return nil
}

func (node *Node) closeEngine() error {
	node.executor.isStopped = true
	node.engine.AbandonCalls()
	node.signalWakeups()
	node.executor.running.Wait()
	return node.engine.Close()
}

// Run runs the event loop until ctx ends or the disk fails, and then closes the node. Corruption is
// not fatal if there are other replicas: reopening discards the damaged one, which is then rebuilt.
// A clock jump reopens the engine too, which then has no proof.
func (node *Node) Run(ctx context.Context) error {
	defer node.close()
	go node.keepWatermarkFile()
	go node.removeLastWriteFile()
	go node.reportMachineLoad()
	go node.keepReadinessCurrent()
	go node.watchDiskSpace()
	go node.releaseMemoryAfterCompactions()
	for {
		err := errors.Join(node.runEngine(ctx), node.closeEngine())
		switch {
		case errors.Is(err, errClockJump):
			node.config.Logger.Warn("reopening the data directory as after a reboot", "reason", err)
		case errors.Is(err, storage.ErrCorrupt) && node.GetCluster().ReplicaCount > 1:
			node.config.Logger.Error("reopening the data directory to rebuild damaged state from peers", "error", err)
		default:
			return err
		}
		time.Sleep(reopenDelay)
		if err := node.openEngine(); err != nil {
			return err
		}
	}
}

// runEngine starts and returns as the owner of the loop.
func (node *Node) runEngine(ctx context.Context) error {
	defer node.timer.stop()
	defer node.thread.setLocked(false)
	defer context.AfterFunc(ctx, node.requestIteration)()
	node.iterationErr = nil
	for ctx.Err() == nil && node.iterationErr == nil {
		node.thread.setLocked(node.thread.isRequired)
		time.Sleep(node.getPacingDelay())
		if node.runIteration() && node.inbox.release() {
			<-node.inbox.handOff
		}
	}
	return node.iterationErr
}

// getPacingDelay returns how long the owner of the loop must wait before the next iteration.
func (node *Node) getPacingDelay() time.Duration {
	if node.iterationInterval == 0 {
		return 0
	}
	return node.iterationInterval - node.clock.getReadingAge()
}

func (node *Node) requestIteration() {
	node.inbox.addAndWake(func(queued *events) { queued.needsIteration = true })
}

// addAndRun queues an event, and handles it on the calling goroutine if the loop is idle. It reports
// false if the loop has ended.
func (node *Node) addAndRun(enqueue func(*events)) bool {
	isAdded, isOwner := node.inbox.add(enqueue)
	if isOwner && (node.thread.isRequired || node.getPacingDelay() > 0 || !node.runIteration() || !node.inbox.release()) {
		node.inbox.passOwnership()
	}
	return isAdded
}

// runIteration handles the queued events, and reports false if the engine has failed.
func (node *Node) runIteration() bool {
	defer node.signalWakeups()
	if node.iterationEvents.isEmpty() { // A clock jump leaves them to the next engine.
		node.inbox.swap(&node.iterationEvents)
	}
	// Leases depend on this order: the clock is read after the events have arrived.
	now, err := node.clock.readTime()
	if err == nil {
		err = node.clockJumps.checkClocks(node.clock.firstReading+now.Monotonic, node.clock.lastReadAt)
	}
	if node.iterationErr = err; err != nil {
		return false
	}
	node.handleEvents(now, &node.iterationEvents)
	node.iterationEvents.reset()
	if node.iterationErr = node.engine.Advance(now); node.iterationErr != nil {
		return false
	}
	node.iterationInterval = node.engine.GetReplicaManager().FinishIteration()
	node.admissionLimit.Store(int64(min(maxPendingRequests, node.engine.GetAdmissionLimit())))
	node.streamLimit.Store(int64(node.engine.GetStreamLimit()))
	node.stallNotices.sendNotices(now.Monotonic, node.engine.GetReplicaManager().ListStalledFollowers())
	node.timer.setDeadline(now.Monotonic+node.clock.getReadingAge(), node.engine.GetNextDeadline())
	return true
}

func (node *Node) handleEvents(now engine.Time, group *events) {
	callCount := 0
	for _, callback := range group.callbacks {
		callback()
	}
	for _, inbound := range group.packets {
		if inbound.packet == nil {
			node.engine.GetReplicaManager().ReportDisconnect(now.Monotonic, inbound.from)
			continue
		}
		callCount += len(inbound.packet.Requests)
		node.engine.Receive(now, inbound.from, inbound.packet)
		inbound.packet.Reset()
		packetPool.Put(inbound.packet)
	}
	for _, submitted := range group.submissions {
		callCount += submitted.remainingCount
		node.engine.SubmitGroup(now, &submitted.group)
	}
	node.thread.recordIteration(now.Monotonic, callCount)
}

func (node *Node) sendPacket(to topology.NodeID, packet *protocol.Packet) {
	node.sendBuffer, _ = packet.MarshalMsg(node.sendBuffer[:0]) // Fails only for types that packets do not contain.
	node.transport.Send(to, node.sendBuffer)
}

// receivePacket runs on the transport's goroutines, which keeps decoding off the loop. Packets that were read
// together share an iteration, and so a batch.
func (node *Node) receivePacket(from topology.NodeID, payload []byte, hasNext bool) {
	packet := packetPool.Get().(*protocol.Packet)
	if _, err := packet.UnmarshalMsg(payload); err != nil {
		node.config.Logger.Error("dropping a packet that cannot be decoded", "peer", node.GetCluster().GetNode(from).Name, "error", err)
		return
	}
	enqueue := func(queued *events) {
		if queued.packetBytes < maxQueuedPacketBytes {
			queued.packetBytes += len(payload)
			queued.packets = append(queued.packets, inboundPacket{from, packet})
		}
	}
	if hasNext {
		node.inbox.addWithoutWaking(enqueue)
	} else {
		node.addAndRun(enqueue)
	}
}

func (node *Node) reportDisconnect(peer topology.NodeID) {
	node.inbox.addAndWake(func(queued *events) { queued.packets = append(queued.packets, inboundPacket{from: peer}) })
}
