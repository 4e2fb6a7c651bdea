package node

import (
	"sync"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// maxQueuedPacketBytes bounds the packets that wait for the loop. Peers repeat what is dropped.
const maxQueuedPacketBytes = 64 << 20

type inboundPacket struct {
	from topology.NodeID
	// packet is nil if the peer has disconnected.
	packet *protocol.Packet
}

// events is the input of one iteration of the event loop.
type events struct {
	submissions []*submission
	packets     []inboundPacket
	packetBytes int
	callbacks   []func()
	// needsIteration keeps the loop from becoming idle, although there may be no event.
	needsIteration bool
}

func (group *events) reset() {
	clear(group.submissions)
	clear(group.packets)
	clear(group.callbacks)
	*group = events{submissions: group.submissions[:0], packets: group.packets[:0], callbacks: group.callbacks[:0]}
}

func (group *events) isEmpty() bool {
	return len(group.submissions) == 0 && len(group.packets) == 0 && len(group.callbacks) == 0 && !group.needsIteration
}

// inbox hands events to the loop. An iteration takes all of them at once, so batches grow with load.
//
// The loop has one owner at a time. A goroutine that finds it idle may run one iteration itself, which
// saves waking a thread. Whatever arrives meanwhile is left to the goroutine of Node.Run.
type inbox struct {
	mutex    sync.Mutex
	queued   events
	isOwned  bool
	isClosed bool
	// handOff passes the ownership to the goroutine of Node.Run. Its capacity is 1.
	handOff chan struct{}
}

// add runs enqueue under the lock, unless the loop has ended. If the loop was idle, the caller
// becomes its owner, and must call release or passOwnership.
func (inbox *inbox) add(enqueue func(*events)) (isAdded, isOwner bool) {
	inbox.mutex.Lock()
	defer inbox.mutex.Unlock()
	if inbox.isClosed {
		return false, false
	}
	enqueue(&inbox.queued)
	isOwner, inbox.isOwned = !inbox.isOwned, true
	return true, isOwner
}

// addAndWake leaves the iteration to the goroutine of Node.Run, so its caller may hold locks.
func (inbox *inbox) addAndWake(enqueue func(*events)) {
	if _, isOwner := inbox.add(enqueue); isOwner {
		inbox.passOwnership()
	}
}

// addWithoutWaking leaves the event to the next iteration, which follows within a tick.
func (inbox *inbox) addWithoutWaking(enqueue func(*events)) {
	inbox.mutex.Lock()
	defer inbox.mutex.Unlock()
	if !inbox.isClosed {
		enqueue(&inbox.queued)
	}
}

func (inbox *inbox) addCallback(callback func()) {
	inbox.addAndWake(func(queued *events) { queued.callbacks = append(queued.callbacks, callback) })
}

func (inbox *inbox) passOwnership() { inbox.handOff <- struct{}{} }

// release gives up the ownership, unless events are queued.
func (inbox *inbox) release() (isReleased bool) {
	inbox.mutex.Lock()
	defer inbox.mutex.Unlock()
	inbox.isOwned = !inbox.queued.isEmpty()
	return !inbox.isOwned
}

// swap exchanges the queued events for an empty group.
func (inbox *inbox) swap(group *events) {
	inbox.mutex.Lock()
	defer inbox.mutex.Unlock()
	inbox.queued, *group = *group, inbox.queued
}

func (inbox *inbox) close() {
	inbox.mutex.Lock()
	defer inbox.mutex.Unlock()
	inbox.isClosed = true
}
