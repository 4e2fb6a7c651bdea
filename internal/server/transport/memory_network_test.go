package transport

import (
	"bytes"
	"context"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// memoryNetwork is a loopback interface with unlimited buffers. Unlike a socket, it lets the clock of synctest advance.
type memoryNetwork struct {
	// changed has the lock of all listeners and connections.
	changed   *sync.Cond
	listeners map[string]*memoryListener
	lastPort  int
}

func newMemoryNetwork() *memoryNetwork {
	return &memoryNetwork{changed: sync.NewCond(&sync.Mutex{}), listeners: map[string]*memoryListener{}}
}

func (network *memoryNetwork) applyChange(change func()) {
	network.changed.L.Lock()
	defer network.changed.L.Unlock()
	change()
	network.changed.Broadcast()
}

func (network *memoryNetwork) allocateAddress() net.Addr {
	network.lastPort++
	return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: network.lastPort}
}

func (network *memoryNetwork) openListener() *memoryListener {
	listener := &memoryListener{network: network}
	network.applyChange(func() {
		listener.address = network.allocateAddress()
		network.listeners[listener.address.String()] = listener
	})
	return listener
}

// memoryListener also stands for the process that owns it.
type memoryListener struct {
	network  *memoryNetwork
	address  net.Addr
	backlog  []*memoryConn
	isClosed bool
	// isPaused makes the process's connections read nothing, and lose what they write.
	isPaused bool
}

func (listener *memoryListener) dialAddress(_ context.Context, _, address string) (conn net.Conn, err error) {
	network := listener.network
	network.applyChange(func() {
		target := network.listeners[address]
		if target.isClosed {
			err = syscall.ECONNREFUSED
			return
		}
		dialled := &memoryConn{owner: listener, address: network.allocateAddress()}
		dialled.remote = &memoryConn{owner: target, address: target.address, remote: dialled}
		conn, target.backlog = dialled, append(target.backlog, dialled.remote)
	})
	return conn, err
}

func (listener *memoryListener) pauseProcess() {
	listener.network.applyChange(func() { listener.isPaused = true })
}

func (listener *memoryListener) Addr() net.Addr { return listener.address }

func (listener *memoryListener) Accept() (net.Conn, error) {
	changed := listener.network.changed
	changed.L.Lock()
	defer changed.L.Unlock()
	for len(listener.backlog) == 0 {
		if listener.isClosed {
			return nil, net.ErrClosed
		}
		changed.Wait()
	}
	conn := listener.backlog[0]
	listener.backlog = listener.backlog[1:]
	return conn, nil
}

func (listener *memoryListener) Close() error {
	listener.network.applyChange(func() {
		for _, conn := range listener.backlog {
			conn.isClosed = true
		}
		listener.isClosed, listener.backlog = true, nil
	})
	return nil
}

// memoryConn is a tcpSocket. The transport sets no deadline but that of reads.
type memoryConn struct {
	net.Conn
	owner        *memoryListener
	address      net.Addr
	remote       *memoryConn
	unread       bytes.Buffer
	readDeadline time.Time
	isClosed     bool
}

func (conn *memoryConn) Read(buffer []byte) (int, error) {
	changed := conn.owner.network.changed
	changed.L.Lock()
	defer changed.L.Unlock()
	for ; ; changed.Wait() {
		switch {
		case conn.isClosed:
			return 0, net.ErrClosed
		case conn.owner.isPaused:
		case conn.unread.Len() > 0:
			return conn.unread.Read(buffer)
		case conn.remote.isClosed:
			return 0, io.EOF
		case !conn.readDeadline.IsZero() && !time.Now().Before(conn.readDeadline):
			return 0, os.ErrDeadlineExceeded
		}
	}
}

func (conn *memoryConn) Write(data []byte) (int, error) {
	conn.owner.network.applyChange(func() {
		if !conn.isClosed && !conn.owner.isPaused {
			conn.remote.unread.Write(data)
		}
	})
	return len(data), nil
}

func (conn *memoryConn) SetReadDeadline(deadline time.Time) error {
	conn.owner.network.applyChange(func() { conn.readDeadline = deadline })
	time.AfterFunc(time.Until(deadline), func() { conn.owner.network.applyChange(func() {}) })
	return nil
}

func (conn *memoryConn) Close() error {
	conn.owner.network.applyChange(func() { conn.isClosed = true })
	return nil
}

func (conn *memoryConn) WriteWithoutWaiting(data []byte) (int, error) { return conn.Write(data) }
func (conn *memoryConn) LocalAddr() net.Addr                          { return conn.address }
func (conn *memoryConn) RemoteAddr() net.Addr                         { return conn.remote.address }
func (conn *memoryConn) SetLinger(int) error                          { return nil }
func (conn *memoryConn) isAcknowledged() bool                         { return true }
