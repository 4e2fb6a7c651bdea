package loadgen

import (
	"bufio"
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/escrowd/escrowd/internal/base/resolver"
)

const (
	// maxConnectionsPerNode bounds what a paused node can tie up.
	maxConnectionsPerNode = 2048
	// These two keep a backlog of requests from turning into a storm of dials.
	maxDialsPerNode = 32
	redialInterval  = 20 * time.Millisecond
	// exchangeTimeout exceeds the time within which a running node responds to every request.
	exchangeTimeout = 10 * time.Second
)

var errNoConnection = errors.New("the node is down or at its connection limit")

// connectionPool holds the HTTP/1.1 connections to one node. Unlike the pools of net/http and
// fasthttp, it can be filled ahead of the run, and it shares one file descriptor budget with the
// pools of all other nodes.
type connectionPool struct {
	target  *Target
	address string
	budget  *atomic.Int64
	// respondedAt is the time of the node's last response, or nil.
	respondedAt atomic.Pointer[time.Time]

	mutex sync.Mutex
	idle  []*connection
	// openCount includes the dials in progress.
	openCount, dialCount int
	nextDialAt           time.Time
}

type connection struct {
	net.Conn
	reader *bufio.Reader
	writer *bufio.Writer
	// stopWatching cancels the closing of the connection at the end of its context.
	stopWatching func() bool
}

// exchange sends a request and reads its response. The end of ctx closes every connection.
func (pool *connectionPool) exchange(ctx context.Context, request *fasthttp.Request, response *fasthttp.Response) error {
	conn, err := pool.acquire(ctx)
	if err != nil {
		return err
	}
	err = pool.exchangeOn(conn, request, response)
	pool.release(conn, err == nil && !response.ConnectionClose())
	if err == nil {
		pool.respondedAt.Store(new(time.Now()))
	}
	return err
}

func (pool *connectionPool) hasRespondedWithin(duration time.Duration) bool {
	respondedAt := pool.respondedAt.Load()
	return respondedAt != nil && time.Since(*respondedAt) < duration
}

func (pool *connectionPool) exchangeOn(conn *connection, request *fasthttp.Request, response *fasthttp.Response) error {
	request.Header.SetHost(pool.address)
	if pool.target.Token != "" {
		request.Header.Set("Authorization", "Bearer "+pool.target.Token)
	}
	if err := errors.Join(conn.SetDeadline(time.Now().Add(exchangeTimeout)), request.Write(conn.writer), conn.writer.Flush()); err != nil {
		return err
	}
	return response.Read(conn.reader)
}

func (pool *connectionPool) acquire(ctx context.Context) (*connection, error) {
	pool.mutex.Lock()
	if last := len(pool.idle) - 1; last >= 0 {
		conn := pool.idle[last]
		pool.idle = pool.idle[:last]
		pool.mutex.Unlock()
		return conn, nil
	}
	pool.mutex.Unlock()
	return pool.dial(ctx)
}

func (pool *connectionPool) dial(ctx context.Context) (*connection, error) {
	if !pool.beginDial() {
		return nil, errNoConnection
	}
	conn, err := (&resolver.Dialer{Timeout: exchangeTimeout}).DialTLS(ctx, "tcp", pool.address, pool.target.TLS)
	pool.endDial(err)
	if err != nil {
		return nil, err
	}
	return &connection{conn, bufio.NewReader(conn), bufio.NewWriter(conn), context.AfterFunc(ctx, func() { _ = conn.Close() })}, nil
}

func (pool *connectionPool) beginDial() (isAllowed bool) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if pool.openCount >= maxConnectionsPerNode || pool.dialCount >= maxDialsPerNode || pool.budget.Load() <= 0 || time.Now().Before(pool.nextDialAt) {
		return false
	}
	pool.dialCount++
	pool.changeOpenCount(1)
	return true
}

func (pool *connectionPool) endDial(err error) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	pool.dialCount--
	if err != nil {
		pool.changeOpenCount(-1)
		pool.nextDialAt = time.Now().Add(redialInterval)
	}
}

func (pool *connectionPool) changeOpenCount(delta int) {
	pool.openCount += delta
	pool.budget.Add(int64(-delta))
}

// release returns a connection to the pool. A broken one takes the idle ones with it: after a
// restart of the node, each of them would cost an attempt its first try.
func (pool *connectionPool) release(conn *connection, isReusable bool) {
	pool.mutex.Lock()
	pool.idle = append(pool.idle, conn)
	var broken []*connection
	if !isReusable {
		broken, pool.idle = pool.idle, nil
		pool.changeOpenCount(-len(broken))
	}
	pool.mutex.Unlock()
	for _, conn := range broken {
		conn.stopWatching()
		_ = conn.Close()
	}
}

// openConnection adds an idle connection. It sends one request, because a server gives a new
// connection less time for its first request than an idle one for its next.
func (pool *connectionPool) openConnection(ctx context.Context) error {
	conn, err := pool.dial(ctx)
	if err != nil {
		return err
	}
	var request fasthttp.Request
	request.Header.SetRequestURI("/healthz")
	err = pool.exchangeOn(conn, &request, &fasthttp.Response{})
	pool.release(conn, err == nil)
	return err
}
