// Package linestream carries lines of text in WebSocket messages, for both ends of GET /v1/stream.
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
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
)

const (
	// Path is the route that upgrades to a stream.
	Path = "/v1/stream"
	// NodeHeader names the node in the response to an upgrade.
	NodeHeader = "Escrowd-Node"
	// SubsetHeader asks GET /v1/cluster for an offset among the site's shards, and holds it in the response.
	SubsetHeader = "Escrowd-Subset"
	// MaxLineSize includes the newline. A reader buffers twice this, however long a message is.
	MaxLineSize = 16 << 10
	// FullMessageSize is the size at which a writer adds no further line to a message.
	FullMessageSize = 60 << 10

	writeTimeout = 10 * time.Second
	// closeTimeout bounds the wait for the other end's close frame.
	closeTimeout = 500 * time.Millisecond
)

// ErrLineTooLong ends a stream.
var ErrLineTooLong = fmt.Errorf("a line exceeds %d bytes", MaxLineSize)

// Conn is one end of a stream. One goroutine may read, and any may write.
type Conn struct {
	socket   net.Conn
	state    ws.State
	messages wsutil.Reader
	// input[partialStart:] is the beginning of a line that ReadLines has not returned.
	input        []byte
	partialStart int
	isInMessage  bool

	writeMutex  sync.Mutex
	frame       bytes.Buffer
	isCloseSent bool
}

// NewConn wraps a socket after its handshake. source reads the socket, and state is the local side.
func NewConn(socket net.Conn, source io.Reader, state ws.State) *Conn {
	conn := &Conn{socket: socket, state: state, input: make([]byte, 0, MaxLineSize)}
	conn.messages = wsutil.Reader{Source: bufio.NewReaderSize(source, MaxLineSize), State: state, OnIntermediate: conn.handleControlFrame}
	return conn
}

// ReadLines returns whole lines as soon as they have arrived, or nothing for an empty message. The
// end of a message also ends a line. The result is valid until the next call.
func (conn *Conn) ReadLines() ([]byte, error) {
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
		conn.isInMessage = header.OpCode.IsData()
	}
	for conn.partialStart == 0 {
		start := len(conn.input)
		if start == cap(conn.input) {
			conn.StartClose(ws.StatusMessageTooBig, ErrLineTooLong.Error())
			return nil, ErrLineTooLong
		}
		count, err := conn.messages.Read(conn.input[start:cap(conn.input)])
		conn.input = conn.input[:start+count]
		if errors.Is(err, io.EOF) {
			conn.isInMessage, conn.partialStart = false, len(conn.input)
			break
		}
		if err != nil {
			return nil, err
		}
		if index := bytes.LastIndexByte(conn.input[start:], '\n'); index >= 0 {
			conn.partialStart = start + index + 1
		}
	}
	return conn.input[:conn.partialStart], nil
}

func (conn *Conn) handleControlFrame(header ws.Header, payload io.Reader) error {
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

// WriteMessage sends whole lines in one write.
func (conn *Conn) WriteMessage(lines []byte) error { return conn.writeFrame(ws.OpText, lines) }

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
	conn.frame.Reset()
	_ = ws.WriteFrame(&conn.frame, ws.Frame{Header: header, Payload: payload}) // A bytes.Buffer does not fail.
	frame := conn.frame.Bytes()
	if header.Masked {
		ws.Cipher(frame[len(frame)-len(payload):], header.Mask, 0)
	}
	return conn.writeEncodedFrame(opCode, frame)
}

// writeEncodedFrame requires writeMutex.
func (conn *Conn) writeEncodedFrame(opCode ws.OpCode, frame []byte) error {
	if conn.isCloseSent {
		return net.ErrClosed
	}
	conn.isCloseSent = opCode == ws.OpClose
	if err := conn.socket.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return err
	}
	_, err := conn.socket.Write(frame)
	return err
}
