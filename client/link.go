package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/escrowd/escrowd/internal/base/linestream"
	"github.com/escrowd/escrowd/internal/base/wakeup"
	"github.com/escrowd/escrowd/internal/cluster/timing"
)

const (
	// Timeouts are counted in ticks, so that a client that was itself paused does not blame the nodes.
	tickInterval = 50 * time.Millisecond
	// A node that owes a response writes at least every 100 ms. After the response timeout its calls go to
	// another node, where they arrive before the election ends. The stream stays open. The timeout doubles
	// at each expiry, and falls to twice the latency of a response.
	minResponseTimeout = 250 * time.Millisecond
	maxResponseTimeout = 4 * time.Second
	// A dial or a stream is given up after this much more time. Behind a load balancer that is short,
	// because a new connection is the only way to another node.
	nodeConnectionTimeout     = 10 * time.Second
	balancerConnectionTimeout = 2 * time.Second

	minRedialBackoff = 50 * time.Millisecond
	maxRedialBackoff = time.Second
	// suspicionPeriod is how long a node is avoided after it reported its own shard as unreachable.
	suspicionPeriod = time.Second
	// keepaliveInterval is below the idle timeouts of load balancers.
	keepaliveInterval = 20 * time.Second
)

var errQueueFull = makeUnavailableError(ErrOverloaded.Reason, "the client has more calls for a node than that can take in time")

// link is the client's one stream to a node, or to whichever node a load balancer selects. It connects
// on demand. It has two goroutines while it is connected, however many calls wait.
type link struct {
	client     *Client
	url        string
	isBalancer bool
	wakeup     wakeup.Channel

	// The router reads these without the mutex. isFailing lasts from a timeout or a failed connection to
	// the next message or handshake.
	isOpen, isFailing atomic.Bool
	suspectedUntil    atomic.Int64
	// hasStream is set while conn is.
	hasStream atomic.Bool
	// node is nil until the layout or a handshake has named it.
	node atomic.Pointer[nodeRoute]

	queue callQueue

	mutex sync.Mutex
	// nodeName is that of the latest handshake, which the layout may not have yet.
	nodeName string
	pending  pendingCalls
	// sentCalls is a buffer of takeMessage.
	sentCalls []*itemCall
	// windowCount is the number of pending calls that count against the window.
	windowCount int
	// decidedCount is the number of those that have had a decision since the last tick. recentDecidedCounts has the two ticks before.
	decidedCount        int
	recentDecidedCounts [2]int
	// conn is nil unless a stream is open.
	conn *linestream.Conn
	// isRunning is set from the start of a dial to the end of its stream.
	isRunning bool
	// usesBatches is set while the endpoint refuses to upgrade; see link_batches.go.
	usesBatches bool
	batchQueues map[batchClass]*batchQueue
	// failureCount is the number of connections that have failed since the last message. The last did so with lastErr.
	failureCount int
	lastErr      error
	redialAt     time.Duration

	responseTimeout time.Duration
	// unresponsiveTime runs from the last message while one is owed, waitingTime also restarts at each timeout,
	// and idleTime runs from the last write.
	unresponsiveTime, waitingTime, idleTime time.Duration
	// stalledTime runs while the call at watchedIndex is pending, and throughout mayBePartitioned. A final result restarts it.
	stalledTime  time.Duration
	watchedIndex int64
	// mayBePartitioned is set behind a load balancer while the last result says that its shard is unreachable.
	mayBePartitioned bool
}

func newLink(client *Client, url string, isBalancer bool) *link {
	return &link{
		client: client, url: url, isBalancer: isBalancer, wakeup: make(wakeup.Channel, 1),
		batchQueues: map[batchClass]*batchQueue{}, responseTimeout: minResponseTimeout,
	}
}

// isUsable is also true for a link that has never been dialled.
func (link *link) isUsable() bool {
	suspectedUntil := time.Duration(link.suspectedUntil.Load())
	return !link.isFailing.Load() && (suspectedUntil == 0 || readClock() >= suspectedUntil)
}

func (link *link) isReady() bool { return link.isOpen.Load() && link.isUsable() }

func (link *link) endsAtNode(expected *nodeRoute) bool {
	node := link.node.Load()
	return node != nil && expected != nil && node.name == expected.name
}

func (link *link) suspectNode() { link.suspectedUntil.Store(int64(readClock() + suspicionPeriod)) }

// addCall starts an attempt, which ends with exactly one call.signalEnd.
func (link *link) addCall(call *itemCall) { link.dispatchCalls(link.queueCall(call)) }

// queueCall is the first half of addCall, and dispatchCalls the second, which several calls can share.
func (link *link) queueCall(call *itemCall) (needsSignal bool) {
	if link.queue.isFull(call) {
		call.endAttempt(errQueueFull)
		return false
	}
	return link.queue.pushCall(call)
}

func (link *link) dispatchCalls(needsSignal bool) {
	if needsSignal {
		link.wakeup.Signal()
	}
	// The end of a stream clears hasStream before it empties the queue, so no call is left behind.
	if !link.hasStream.Load() {
		link.dispatchWithoutStream()
	}
}

func (link *link) dispatchWithoutStream() {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	link.startDial()
	switch {
	case link.client.lifetime.Err() != nil:
		link.failCalls(ErrClosed)
	case link.usesBatches:
		link.startBatch()
	case !link.isRunning:
		link.failCalls(link.lastErr)
	}
}

// recordBacklog follows each removal of calls from the queue. isBlocked means that the writer waits for a result or
// a write, and then continues by itself. It requires the mutex.
func (link *link) recordBacklog(isBlocked bool) {
	if link.queue.recordBacklog(isBlocked) && !isBlocked {
		link.wakeup.Signal()
	}
}

// ensureDialled connects in the background, so that no call is spent on a node that is still down.
func (link *link) ensureDialled() {
	if !link.isOpen.Load() {
		link.mutex.Lock()
		defer link.mutex.Unlock()
		link.startDial()
	}
}

// startDial requires the mutex.
func (link *link) startDial() {
	if !link.isRunning && readClock() >= link.redialAt && link.client.lifetime.Err() == nil {
		link.isRunning, link.responseTimeout = true, link.client.connections.scaleTimeout(link.responseTimeout)
		go link.runConnection(link.getConnectionTimeout())
	}
}

// getConnectionTimeout requires the mutex.
func (link *link) getConnectionTimeout() time.Duration {
	if link.isBalancer {
		return link.responseTimeout + balancerConnectionTimeout
	}
	return link.responseTimeout + nodeConnectionTimeout
}

func (link *link) runConnection(dialTimeout time.Duration) {
	conn, nodeName, err := link.client.dialStream(link.url, dialTimeout)
	if err == nil {
		link.setNodeName(nodeName)
		err = link.runStream(conn)
	} else if errors.Is(err, errNoStream) {
		err = cmp.Or(link.identifyNode(dialTimeout), err)
	}
	link.mutex.Lock()
	defer link.mutex.Unlock()
	link.isRunning, link.conn, link.usesBatches = false, nil, errors.Is(err, errNoStream)
	link.lastErr = fmt.Errorf("escrowd: stream to url=%s: %w", link.url, err)
	link.hasStream.Store(false)
	link.isOpen.Store(link.usesBatches)
	link.isFailing.Store(!link.usesBatches)
	maxBackoff := maxRedialBackoff
	if link.usesBatches {
		maxBackoff = maxUpgradeBackoff
		link.startBatch()
	} else {
		link.failCalls(link.lastErr)
	}
	link.redialAt = readClock() + drawBackoff(minRedialBackoff, maxBackoff, link.failureCount)
	link.failureCount++
}

// setNodeName sets the link's node. Until the layout has that node, a balancer's link stays in its previous site.
func (link *link) setNodeName(name string) {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	node := link.client.router.findNode(name)
	if previous := link.node.Load(); node == nil && previous != nil && link.isBalancer {
		node = &nodeRoute{name: name, host: &hostRoute{}, siteIndex: previous.siteIndex}
	}
	link.nodeName = name
	link.node.Store(node)
}

// resolveNodeName must follow the publication of table.
func (link *link) resolveNodeName(table *nodeTable) {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	if node := table.nodesByName[link.nodeName]; node != nil {
		link.node.Store(node)
	}
}

// identifyNode replaces the handshake of an endpoint that did not upgrade. It fails if that was because no node is behind it.
func (link *link) identifyNode(timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(link.client.lifetime, timeout)
	defer cancel()
	var cluster Cluster
	_, err := link.client.exchangeJSON(ctx, link.url, call{method: http.MethodGet, path: "/v1/cluster", output: &cluster})
	if err == nil {
		link.setNodeName(cluster.Node)
	}
	return err
}

// failCalls requires the mutex.
func (link *link) failCalls(err error) {
	for _, call := range link.pending.rangeCalls() {
		call.failAttempt(err)
	}
	link.queue.failCalls(err)
	for _, queue := range link.batchQueues {
		queue.failCalls(err)
	}
	link.pending, link.windowCount, link.waitingTime = pendingCalls{}, 0, 0
	link.recordBacklog(false)
}

// markResponsive requires the mutex.
func (link *link) markResponsive() {
	link.unresponsiveTime, link.waitingTime = 0, 0
	if link.isFailing.Load() {
		link.isFailing.Store(false)
		link.wakeup.Signal()
	}
}

// recordLatency requires the mutex.
func (link *link) recordLatency(latency time.Duration) {
	link.responseTimeout = max(minResponseTimeout, min(link.responseTimeout, 2*latency))
}

func (link *link) makeTimeoutError(timeout time.Duration) error {
	return fmt.Errorf("escrowd: url=%s was unresponsive for timeout=%s", link.url, timeout)
}

func (link *link) handleTick() {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	link.decidedCount, link.recentDecidedCounts = 0, [2]int{link.decidedCount, link.recentDecidedCounts[0]}
	if !link.isRunning || link.usesBatches {
		return
	}
	if link.idleTime += tickInterval; link.idleTime >= keepaliveInterval {
		link.wakeup.Signal()
	}
	link.closeIfStalled()
	if link.conn != nil && link.pending.count == 0 && !link.isFailing.Load() {
		return
	}
	link.unresponsiveTime += tickInterval
	if link.conn != nil && link.unresponsiveTime >= link.getConnectionTimeout() {
		link.conn.Close()
	}
	if link.waitingTime += tickInterval; link.waitingTime >= link.responseTimeout {
		err := link.makeTimeoutError(link.responseTimeout)
		if !link.isFailing.Swap(true) {
			link.responseTimeout = min(2*link.responseTimeout, maxResponseTimeout)
		}
		link.failCalls(err)
	}
}

// recordProgress requires the mutex.
func (link *link) recordProgress(final *result) {
	if final.isFailure && !final.isUnreachable && !link.mayBePartitioned {
		return // A node refuses calls for overload without its event loop.
	}
	if link.mayBePartitioned = link.isBalancer && final.isUnreachable; !link.mayBePartitioned {
		link.stalledTime = 0
	}
}

// closeIfStalled leaves a node that sends messages but decides nothing. Heartbeats continue while its event loop
// is blocked, and a load balancer keeps the streams of a node that fails its health check. It requires the mutex.
func (link *link) closeIfStalled() {
	if link.pending.getCall(link.watchedIndex) == nil && !link.mayBePartitioned {
		for index := range link.pending.rangeCalls() {
			link.stalledTime, link.watchedIndex = 0, index // Any call will do: a blocked node refuses later ones within a tick.
			break
		}
	}
	if link.conn == nil || link.pending.count == 0 && !link.mayBePartitioned {
		link.stalledTime, link.mayBePartitioned = 0, false
	} else if link.stalledTime += tickInterval; link.stalledTime >= timing.NodeCallTimeout+2*link.responseTimeout {
		link.suspectNode()
		link.conn.Close()
	}
}
