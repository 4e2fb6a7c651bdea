package emulation

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"
)

const (
	// Linux's values. A cut stalls a connection with the same exponential backoff as real TCP, so a
	// transport that merely waits for a heal is as slow here as on a real network.
	initialRetransmitTimeout = 200 * time.Millisecond
	maxRetransmitTimeout     = 120 * time.Second
	synRetransmitTimeout     = time.Second
	// backlogTimeout is how long the data that a cut has held is read, in search of a close.
	backlogTimeout = 20 * time.Millisecond

	// A segment header is the send time (8 bytes), the data length (4) and the sender's site (2).
	segmentHeaderSize = 14
	unknownSite       = -1
)

// WaitForConnect takes as long as a TCP handshake between two sites: one round trip, after any cut
// in either direction has healed. It returns early with the error of ctx.
func (table *Table) WaitForConnect(ctx context.Context, localSite, remoteSite int) error {
	for table.IsCut(localSite, remoteSite) || table.IsCut(remoteSite, localSite) {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(synRetransmitTimeout):
		}
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(table.GetRoundTrip(localSite, remoteSite)):
		return nil
	}
}

// delayedConn stamps each write with its send time, and holds it on the receiving side until it is
// due. The kernel's socket buffer is the delay queue, so there is no extra goroutine, and data in
// flight still arrives after its sender is paused or killed, unless a cut holds it.
type delayedConn struct {
	net.Conn
	table     *Table
	localSite int
	lifetime  context.Context
	cancel    context.CancelFunc

	writeHeader [segmentHeaderSize]byte

	reader           *bufio.Reader
	timer            *time.Timer
	remoteSite       int
	segmentRemaining int
}

// WrapConn subjects conn to the table. Both ends must be wrapped. The result supports one reader and
// one writer at a time, and only Close, not a deadline, interrupts a delay.
func (table *Table) WrapConn(conn net.Conn, localSite int) net.Conn {
	lifetime, cancel := context.WithCancel(context.Background())
	return &delayedConn{
		Conn:       conn,
		table:      table,
		localSite:  localSite,
		lifetime:   lifetime,
		cancel:     cancel,
		reader:     bufio.NewReader(conn),
		timer:      time.NewTimer(0),
		remoteSite: unknownSite,
	}
}

func (conn *delayedConn) Write(data []byte) (int, error) {
	header := conn.writeHeader[:]
	binary.LittleEndian.PutUint64(header, uint64(time.Now().UnixNano()))
	binary.LittleEndian.PutUint32(header[8:], uint32(len(data)))
	binary.LittleEndian.PutUint16(header[12:], uint16(conn.localSite))
	if _, err := conn.Conn.Write(header); err != nil {
		return 0, err
	}
	return conn.Conn.Write(data)
}

func (conn *delayedConn) Read(buffer []byte) (int, error) {
	for conn.segmentRemaining == 0 {
		if err := conn.beginSegment(); err != nil {
			return 0, err
		}
	}
	count, err := conn.reader.Read(buffer[:min(len(buffer), conn.segmentRemaining)])
	conn.segmentRemaining -= count
	return count, err
}

func (conn *delayedConn) beginSegment() error {
	header, err := conn.reader.Peek(segmentHeaderSize)
	if err != nil {
		if conn.remoteSite != unknownSite {
			// A close or reset cannot cross a cut either.
			_, _ = conn.waitForArrival(time.Now())
		}
		return err
	}
	sentAt := time.Unix(0, int64(binary.LittleEndian.Uint64(header)))
	site := int(binary.LittleEndian.Uint16(header[12:]))
	if site >= conn.table.siteCount {
		return fmt.Errorf("segment names site=%d in a table of siteCount=%d", site, conn.table.siteCount)
	}
	size := int(binary.LittleEndian.Uint32(header[8:]))
	_, _ = conn.reader.Discard(segmentHeaderSize)
	conn.remoteSite = site
	wasCut, err := conn.waitForArrival(sentAt)
	if err == nil && wasCut {
		err = conn.requireLiveSender()
	}
	if err == nil {
		conn.segmentRemaining = size
	}
	return err
}

// requireLiveSender drops the data that a cut has held if the sender has closed since, as a machine that lost power
// retransmits nothing. The close is behind that data, so all of it is read first.
func (conn *delayedConn) requireLiveSender() error {
	if err := conn.SetReadDeadline(time.Now().Add(backlogTimeout)); err != nil {
		return err
	}
	backlog, err := io.ReadAll(conn.reader)
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		return cmp.Or(err, io.EOF)
	}
	conn.reader = bufio.NewReader(io.MultiReader(bytes.NewReader(backlog), conn.Conn))
	return conn.SetReadDeadline(time.Time{})
}

func (conn *delayedConn) waitForArrival(sentAt time.Time) (wasCut bool, err error) {
	delay := conn.table.getDelay(conn.remoteSite, conn.localSite)
	// The clamp keeps a backward step of the wall clock from lengthening the delay.
	err = conn.sleepFor(delay - max(time.Since(sentAt), 0))
	for backoff := initialRetransmitTimeout; err == nil && conn.table.IsCut(conn.remoteSite, conn.localSite); backoff = min(2*backoff, maxRetransmitTimeout) {
		wasCut, err = true, conn.sleepFor(backoff)
	}
	return wasCut, err
}

func (conn *delayedConn) sleepFor(duration time.Duration) error {
	if duration <= 0 {
		return nil
	}
	conn.timer.Reset(duration)
	select {
	case <-conn.timer.C:
		return nil
	case <-conn.lifetime.Done():
		return net.ErrClosed
	}
}

func (conn *delayedConn) Close() error {
	conn.cancel()
	return conn.Conn.Close()
}
