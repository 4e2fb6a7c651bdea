// Package linestream carries lines of text, or the frames of package callframe, in WebSocket messages, for both ends of GET /v1/stream.
// journal/stream-protocol.md compares it with gRPC.
package linestream

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"github.com/escrowd/escrowd/internal/base/callframe"
)

const (
	// Path is the route that upgrades to a stream.
	Path = "/v1/stream"
	// NodeHeader names the node in the response to an upgrade.
	NodeHeader = "Escrowd-Node"
	// SubsetHeader asks GET /v1/cluster for an offset among the site's shards, and holds it in the response.
	SubsetHeader = "Escrowd-Subset"
	// SiteHeader has the site of a node or a proxy, or UnknownSite, in its response to GET /v1/cluster. The node that
	// has responded through a proxy can be of another site.
	SiteHeader = "Escrowd-Site"
	// UnknownSite is the SiteHeader of a proxy whose first endpoint has not responded yet.
	UnknownSite = "?"
	// StallNoticeInterval is the least time between a node's notices about one stalled node.
	StallNoticeInterval = time.Second
	// MaxLineSize includes the newline, or a frame's size. A reader buffers twice this, however long a message is.
	MaxLineSize = 16 << 10
	// FullMessageSize is the size at which a writer adds no further line to a message.
	FullMessageSize = 60 << 10

	writeTimeout = 10 * time.Second
	// closeTimeout bounds the wait for the other end's close frame.
	closeTimeout = 500 * time.Millisecond
	// discardTimeout replaces closeTimeout while the rest of a rejected message precedes that frame.
	discardTimeout = 10 * time.Second
)

// ErrLineTooLong ends a stream.
var ErrLineTooLong = fmt.Errorf("a line exceeds %d bytes", MaxLineSize)

var (
	errInvalidUTF8    = errors.New("a text message is not valid UTF-8")
	errTruncatedFrame = ws.ProtocolError("a message ends inside a frame")
)

// framePool holds *bytes.Buffer, so that an idle stream has no write buffer.
var framePool = sync.Pool{New: func() any { return &bytes.Buffer{} }}

// Conn is one end of a stream. One goroutine may read, and any may write.
type Conn struct {
	socket   net.Conn
	state    ws.State
	messages wsutil.Reader
	// hasFrames is set if each line is a frame of package callframe.
	hasFrames bool
	// input[partialStart:] is the beginning of a line that ReadLines has not returned.
	input               []byte
	partialStart        int
	isInMessage, isText bool
	// hasInvalidLine is set once ReadLines has returned the last line before one that is not UTF-8.
	hasInvalidLine bool
	hasKeepalive   atomic.Bool

	writeMutex  sync.Mutex
	isCloseSent bool
}

// NewConn wraps a socket after its handshake. source reads the socket, and state is the local side.
func NewConn(socket net.Conn, source io.Reader, state ws.State) *Conn {
	conn := &Conn{socket: socket, state: state, input: make([]byte, 0, MaxLineSize)}
	conn.messages = wsutil.Reader{Source: bufio.NewReaderSize(source, MaxLineSize), State: state, OnIntermediate: conn.handleControlFrame}
	return conn
}

// NewFrameConn is NewConn for a handshake that has selected callframe.Subprotocol.
func NewFrameConn(socket net.Conn, source io.Reader, state ws.State) *Conn {
	conn := NewConn(socket, source, state)
	conn.hasFrames = true
	return conn
}

// HasFrames reports whether conn is from NewFrameConn.
func (conn *Conn) HasFrames() bool { return conn.hasFrames }

// ReadLines returns whole lines as soon as they have arrived, or nothing for an empty message. The
// end of a message also ends a line. The result is valid until the next call.
func (conn *Conn) ReadLines() ([]byte, error) {
	lines, err := conn.readValidLines()
	if err != nil && conn.state.ServerSide() {
		conn.rejectInput(err)
	}
	return lines, err
}

// rejectInput sends the close status for err, if the client has caused it. It then reads up to the client's close
// frame, because closing a socket with unread data resets it, and the client would see only that.
func (conn *Conn) rejectInput(err error) {
	switch _, isProtocolError := errors.AsType[ws.ProtocolError](err); {
	case errors.Is(err, ErrLineTooLong):
		conn.StartClose(ws.StatusMessageTooBig, err.Error())
		conn.discardFrames()
	case errors.Is(err, errInvalidUTF8):
		conn.StartClose(ws.StatusInvalidFramePayloadData, err.Error())
		conn.discardFrames()
	case isProtocolError, errors.Is(err, ws.ErrHeaderLengthMSB):
		conn.StartClose(ws.StatusProtocolError, err.Error())
		_, _ = io.Copy(io.Discard, conn.messages.Source) // The frame boundaries are unknown, so this ends at closeTimeout.
	}
}

func (conn *Conn) discardFrames() {
	_ = conn.socket.SetReadDeadline(time.Now().Add(discardTimeout)) // A failure shows in the read.
	for conn.messages.Discard() == nil {
		if header, err := conn.messages.NextFrame(); err != nil || header.OpCode == ws.OpClose {
			_ = conn.messages.Discard()
			return
		}
	}
}

// TakeKeepalive reports whether a ping or a pong has arrived since its last call. Any goroutine may call it.
func (conn *Conn) TakeKeepalive() bool { return conn.hasKeepalive.Swap(false) }

// readValidLines checks whole lines, since wsutil.Reader.CheckUTF8 runs a state machine for every byte.
func (conn *Conn) readValidLines() ([]byte, error) {
	if conn.hasInvalidLine {
		return nil, errInvalidUTF8
	}
	lines, err := conn.readUncheckedLines()
	if !conn.isText || utf8.Valid(lines) {
		return lines, err
	}
	validSize := 0
	for line := range bytes.Lines(lines) {
		if !utf8.Valid(line) {
			break
		}
		validSize += len(line)
	}
	conn.hasInvalidLine = true
	return lines[:validSize], nil
}

func (conn *Conn) readUncheckedLines() ([]byte, error) {
	conn.input = append(conn.input[:0], conn.input[conn.partialStart:]...)
	conn.partialStart = 0
	for !conn.isInMessage {
		header, err := conn.messages.NextFrame()
		if err == nil && header.OpCode.IsControl() {
			err = conn.handleControlFrame(header, &conn.messages)
		}
		if err != nil {
			return nil, err
		}
		conn.isInMessage, conn.isText = header.OpCode.IsData(), header.OpCode == ws.OpText && !conn.hasFrames
	}
	for conn.partialStart == 0 {
		start := len(conn.input)
		if start == cap(conn.input) {
			return nil, ErrLineTooLong
		}
		count, err := conn.messages.Read(conn.input[start:cap(conn.input)])
		conn.input = conn.input[:start+count]
		if errors.Is(err, io.EOF) {
			if conn.hasFrames && callframe.GetCompleteSize(conn.input) < len(conn.input) {
				return nil, errTruncatedFrame
			}
			conn.isInMessage, conn.partialStart = false, len(conn.input)
			break
		}
		if err != nil {
			return nil, err
		}
		if conn.hasFrames {
			conn.partialStart = callframe.GetCompleteSize(conn.input)
		} else if index := bytes.LastIndexByte(conn.input[start:], '\n'); index >= 0 {
			conn.partialStart = start + index + 1
		}
	}
	return conn.input[:conn.partialStart], nil
}

func (conn *Conn) handleControlFrame(header ws.Header, payload io.Reader) error {
	conn.hasKeepalive.Store(true)
	var reply bytes.Buffer
	err := wsutil.ControlFrameHandler(&reply, conn.state)(header, payload)
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF // ReadLines would take io.EOF for the end of the interrupted message.
	}
	if reply.Len() == 0 {
		return err
	}
	conn.writeMutex.Lock()
	defer conn.writeMutex.Unlock()
	return errors.Join(err, conn.writeEncodedFrame(header.OpCode, reply.Bytes()))
}

// WriteMessage sends whole lines in one write. After a close frame it drops them.
func (conn *Conn) WriteMessage(lines []byte) error {
	if conn.hasFrames {
		return conn.writeFrame(ws.OpBinary, lines)
	}
	return conn.writeFrame(ws.OpText, lines)
}

// StartClose sends a close frame. ReadLines fails when the other end confirms it, or after closeTimeout.
func (conn *Conn) StartClose(status ws.StatusCode, reason string) {
	_ = conn.writeFrame(ws.OpClose, ws.NewCloseFrameBody(status, reason)) // The deadline covers a failure.
	_ = conn.socket.SetReadDeadline(time.Now().Add(closeTimeout))
}

// Close closes the socket without blocking, which a TLS closing alert could do.
func (conn *Conn) Close() {
	socket := conn.socket
	if encrypted, isTLS := socket.(*tls.Conn); isTLS {
		socket = encrypted.NetConn()
	}
	_ = socket.Close()
}

func (conn *Conn) writeFrame(opCode ws.OpCode, payload []byte) error {
	conn.writeMutex.Lock()
	defer conn.writeMutex.Unlock()
	header := ws.Header{Fin: true, OpCode: opCode, Length: int64(len(payload)), Masked: conn.state.ClientSide()}
	if header.Masked {
		header.Mask = ws.NewMask()
	}
	buffer := framePool.Get().(*bytes.Buffer)
	defer framePool.Put(buffer)
	buffer.Reset()
	_ = ws.WriteFrame(buffer, ws.Frame{Header: header, Payload: payload}) // A bytes.Buffer does not fail.
	frame := buffer.Bytes()
	if header.Masked {
		ws.Cipher(frame[len(frame)-len(payload):], header.Mask, 0)
	}
	return conn.writeEncodedFrame(opCode, frame)
}

// writeEncodedFrame requires writeMutex.
func (conn *Conn) writeEncodedFrame(opCode ws.OpCode, frame []byte) error {
	if conn.isCloseSent {
		return nil // An error would make the writer close the socket before the reader has emptied it.
	}
	conn.isCloseSent = opCode == ws.OpClose
	if err := conn.socket.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return err
	}
	_, err := conn.socket.Write(frame)
	return err
}
