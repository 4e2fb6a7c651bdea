package transport

import (
	"net"
	"sync"

	"github.com/escrowd/escrowd/internal/server/rawio"
)

// tcpSocket is a kernelSocket, except in the tests that run on a fake clock.
type tcpSocket interface {
	net.Conn
	WriteWithoutWaiting(data []byte) (int, error)
	SetLinger(seconds int) error
	isAcknowledged() bool
}

type kernelSocket struct {
	*rawio.Conn
	tcp *net.TCPConn
}

func (socket kernelSocket) SetLinger(seconds int) error { return socket.tcp.SetLinger(seconds) }

// queuedSocket is a TCP connection whose Write never blocks. While the kernel accepts the data, it
// is written on the caller's goroutine. The remainder is queued for a goroutine that exists only
// until the queue is empty. Emulation and TLS are layered on top, and so share the fast path.
//
// Write errors are discarded: the reader of a broken connection fails too, and handles it.
type queuedSocket struct {
	tcpSocket

	mutex sync.Mutex
	// queue is nil while nothing is waiting.
	queue *[]byte
	// backlogSize counts the bytes that the kernel has not accepted yet.
	backlogSize int
	isCorked    bool
	isDraining  bool
}

func newQueuedSocket(conn net.Conn) (*queuedSocket, error) {
	tcp, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return &queuedSocket{tcpSocket: conn.(tcpSocket)}, nil
	}
	// An idle link carries no traffic. A failure is detected when the link is next used.
	return &queuedSocket{tcpSocket: kernelSocket{rawio.NewConn(tcp), tcp}}, tcp.SetKeepAlive(false)
}

func (socket *queuedSocket) Write(data []byte) (int, error) {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	if socket.queue == nil {
		socket.queue = acquireBuffer()
	}
	*socket.queue = append(*socket.queue, data...)
	socket.backlogSize += len(data)
	socket.flushQueue()
	return len(data), nil
}

// setCorked holds back writes while isCorked is true, so that several become one system call.
func (socket *queuedSocket) setCorked(isCorked bool) {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	socket.isCorked = isCorked
	socket.flushQueue()
}

func (socket *queuedSocket) getBacklogSize() int {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	return socket.backlogSize
}

func (socket *queuedSocket) flushQueue() {
	if socket.isCorked || socket.isDraining || socket.queue == nil {
		return
	}
	writtenCount, _ := socket.WriteWithoutWaiting(*socket.queue)
	socket.backlogSize -= writtenCount
	if socket.backlogSize == 0 {
		releaseBuffer(socket.queue)
	} else {
		socket.isDraining = true
		go socket.drainQueue(socket.queue, writtenCount)
	}
	socket.queue = nil
}

// drainQueue writes buffer from offset, and then whatever was queued meanwhile.
func (socket *queuedSocket) drainQueue(buffer *[]byte, offset int) {
	for buffer != nil {
		_, _ = socket.tcpSocket.Write((*buffer)[offset:])
		size := len(*buffer) - offset
		releaseBuffer(buffer)

		socket.mutex.Lock()
		socket.backlogSize -= size
		buffer, offset, socket.queue = socket.queue, 0, nil
		socket.isDraining = buffer != nil
		socket.mutex.Unlock()
	}
}
