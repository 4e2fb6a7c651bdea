// Package rawio does non-blocking socket I/O without telling the Go scheduler.
//
// An ordinary system call wakes the runtime's monitor thread, which then polls every 20 µs. On a
// node that wakes for each request, that costs more CPU than the request: see
// journal/thread-wakeups.md. A call on a non-blocking socket returns at once, so it needs no monitor.
package rawio

import (
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Conn is a TCP connection for one reader and one writer at a time.
//
// A deadline limits only waiting: a call that the kernel can complete at once succeeds after it too. A process
// that was paused would otherwise blame its own delay on the other end. fasthttp also depends on this, because it
// sends 100 Continue and its errors under the deadline of the previous response.
type Conn struct {
	net.Conn
	raw            syscall.RawConn
	reader, writer transfer
	// HandleClose, unless it is nil, is called by the Close that frees the descriptor.
	HandleClose func()
	// RespondedAt is when a server last finished a request of the connection. Only the reader may access it.
	RespondedAt time.Time
	// drainTimeout is the time.Duration of SetDrainOnClose, or 0.
	drainTimeout atomic.Int64
}

// transfer holds the arguments and results of one direction, so that a call allocates nothing.
type transfer struct {
	attempt func(descriptor uintptr) (isDone bool)
	buffer  []byte
	count   int
	errno   syscall.Errno
	mayWait bool
}

// NewConn wraps conn, which must not be read or written directly afterwards.
func NewConn(conn *net.TCPConn) *Conn {
	raw, _ := conn.SyscallConn() // Fails only for a nil connection.
	wrapped := &Conn{Conn: conn, raw: raw}
	wrapped.reader.attempt, wrapped.writer.attempt = wrapped.reader.attemptRead, wrapped.writer.attemptWrite
	return wrapped
}

// SetDrainOnClose makes Close end the output, and then discard input until the other end closes, or for timeout.
// Closing with unread input resets the connection, and the other end would see that instead of the last output.
func (conn *Conn) SetDrainOnClose(timeout time.Duration) { conn.drainTimeout.Store(int64(timeout)) }

// SetUnsentLimit bounds the output that the kernel buffers beyond what it has sent. A write that waits then continues
// as soon as the other end reads, and not only once a third of a buffer of megabytes is free.
func (conn *Conn) SetUnsentLimit(byteCount int) {
	_ = conn.raw.Control(func(descriptor uintptr) { // Both fail only if the connection has ended.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, byteCount)
	})
}

// Close implements net.Conn.
func (conn *Conn) Close() error {
	if timeout := time.Duration(conn.drainTimeout.Swap(0)); timeout > 0 && conn.Conn.(*net.TCPConn).CloseWrite() == nil {
		_ = conn.SetReadDeadline(time.Now().Add(timeout)) // A failure shows in the read.
		_, _ = io.Copy(io.Discard, conn.Conn)
	}
	err := conn.Conn.Close()
	if conn.HandleClose != nil && !errors.Is(err, net.ErrClosed) {
		conn.HandleClose()
	}
	return err
}

func (conn *Conn) Read(buffer []byte) (int, error) {
	count, err := conn.runTransfer(&conn.reader, "read", conn.raw.Read, buffer)
	if count == 0 && err == nil && len(buffer) > 0 {
		err = io.EOF
	}
	return count, err
}

func (conn *Conn) Write(data []byte) (int, error) {
	conn.writer.mayWait = true
	return conn.runTransfer(&conn.writer, "write", conn.raw.Write, data)
}

// WriteWithoutWaiting writes as much of data as the kernel accepts at once.
func (conn *Conn) WriteWithoutWaiting(data []byte) (int, error) {
	conn.writer.mayWait = false
	return conn.runTransfer(&conn.writer, "write", conn.raw.Write, data)
}

// HasPeerClosed reports whether the other end has closed or reset the connection, even if data is unread.
func (conn *Conn) HasPeerClosed() (hasClosed bool) {
	_ = conn.raw.Control(func(descriptor uintptr) { // Fails only if this end is closed.
		readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: peerClosedEvent}}, 0)
		hasClosed = readyCount > 0
	})
	return hasClosed
}

// GetIdleTime returns the time since the kernel last received data, or since the connection opened. It is 0
// on systems other than Linux.
func (conn *Conn) GetIdleTime() (idleTime time.Duration) {
	_ = conn.raw.Control(func(descriptor uintptr) { idleTime = getIdleTime(descriptor) }) // Fails only if this end is closed.
	return idleTime
}

func (conn *Conn) runTransfer(transfer *transfer, operation string, poll func(func(uintptr) bool) error, buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	transfer.buffer, transfer.count, transfer.errno = buffer, 0, 0
	err := poll(transfer.attempt)
	// A full socket soon has some space again, so another attempt would let a slow reader outlast every deadline.
	hasWriteWaited := transfer.mayWait && transfer.errno == syscall.EAGAIN
	if errors.Is(err, os.ErrDeadlineExceeded) && !hasWriteWaited && conn.attemptWithoutDeadline(transfer) {
		err = nil
	}
	transfer.buffer = nil
	if err == nil && transfer.errno != 0 && transfer.errno != syscall.EAGAIN {
		err = &net.OpError{Op: operation, Net: "tcp", Err: os.NewSyscallError(operation, transfer.errno)}
	}
	return transfer.count, err
}

func (conn *Conn) attemptWithoutDeadline(transfer *transfer) (isDone bool) {
	_ = conn.raw.Control(func(descriptor uintptr) { isDone = transfer.attempt(descriptor) }) // Fails only if this end is closed.
	return isDone
}

func (transfer *transfer) attemptRead(descriptor uintptr) bool {
	transfer.count, transfer.errno = readRaw(descriptor, transfer.buffer)
	return transfer.errno != syscall.EAGAIN
}

func (transfer *transfer) attemptWrite(descriptor uintptr) bool {
	for transfer.errno = 0; transfer.errno == 0 && transfer.count < len(transfer.buffer); {
		var count int
		count, transfer.errno = writeRaw(descriptor, transfer.buffer[transfer.count:])
		transfer.count += count
	}
	return transfer.errno != syscall.EAGAIN || !transfer.mayWait
}

// Listener accepts a Conn for each connection of a TCP listener.
type Listener struct{ *net.TCPListener }

// Accept implements net.Listener.
func (listener Listener) Accept() (net.Conn, error) {
	conn, err := listener.AcceptTCP()
	if err != nil {
		return nil, err
	}
	return NewConn(conn), nil
}

// SetBacklog limits the connections that the kernel queues. The kernel drops further SYNs, which clients repeat.
func (listener Listener) SetBacklog(connectionCount int) (err error) {
	raw, _ := listener.SyscallConn() // Fails only for a nil listener.
	controlErr := raw.Control(func(descriptor uintptr) { err = unix.Listen(int(descriptor), connectionCount) })
	return errors.Join(controlErr, os.NewSyscallError("listen", err))
}

// GetDroppedCount returns the packets that the kernel has dropped, such as SYNs for a full backlog. It is 0
// after Close, and on systems other than Linux.
func (listener Listener) GetDroppedCount() (count uint32) {
	raw, _ := listener.SyscallConn() // Fails only for a nil listener.
	_ = raw.Control(func(descriptor uintptr) { count = getDroppedCount(descriptor) })
	return count
}

// IsBacklogFull is false after Close, and on systems other than Linux.
func (listener Listener) IsBacklogFull() (isFull bool) {
	raw, _ := listener.SyscallConn() // Fails only for a nil listener.
	_ = raw.Control(func(descriptor uintptr) { isFull = isBacklogFull(descriptor) })
	return isFull
}
