package linestream

import (
	"bytes"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/gobwas/ws"
	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

// bufferSocket records what is written to it.
type bufferSocket struct {
	net.Conn
	written bytes.Buffer
}

func (socket *bufferSocket) Write(data []byte) (int, error) { return socket.written.Write(data) }
func (*bufferSocket) SetWriteDeadline(time.Time) error      { return nil }
func (*bufferSocket) SetReadDeadline(time.Time) error       { return nil }

func readAllLines(conn *Conn) (lines []string, err error) {
	for {
		chunk, err := conn.ReadLines()
		if err != nil {
			return lines, err
		}
		lines = append(lines, strings.Fields(string(chunk))...)
	}
}

func encodeFrame(opCode ws.OpCode, isFinal bool, payload string) []byte {
	return ws.MustCompileFrame(ws.MaskFrame(ws.NewFrame(opCode, isFinal, []byte(payload))))
}

func TestLinesSurviveFragmentsAndPings(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		var input []byte
		var expected []string
		pingCount := 0
		for _, message := range rapid.SliceOf(rapid.StringMatching(`[ab\n]*`)).Draw(t, "messages") {
			expected = append(expected, strings.Fields(message)...)
			for opCode, isFinal := ws.OpText, false; !isFinal; opCode = ws.OpContinuation {
				if rapid.Bool().Draw(t, "ping") {
					input = append(input, encodeFrame(ws.OpPing, true, "p")...)
					pingCount++
				}
				size := rapid.IntRange(0, len(message)).Draw(t, "size")
				isFinal = size == len(message)
				input, message = append(input, encodeFrame(opCode, isFinal, message[:size])...), message[size:]
			}
		}
		socket := &bufferSocket{}
		lines, err := readAllLines(NewConn(socket, iotest.OneByteReader(bytes.NewReader(input)), ws.StateServerSide))
		if pongCount := strings.Count(socket.written.String(), "p"); !slices.Equal(lines, expected) || !errors.Is(err, io.EOF) || pongCount != pingCount {
			t.Fatalf("got lines=%q, pongCount=%d and err=%v: expected lines=%q and pongCount=%d", lines, pongCount, err, expected, pingCount)
		}
	})
}

func TestLongMessageIsReadButLongLineIsNot(t *testing.T) {
	socket := &bufferSocket{}
	longestLine := strings.Repeat("a", MaxLineSize-1) + "\n"
	if err := NewConn(socket, nil, ws.StateClientSide).WriteMessage([]byte(strings.Repeat(longestLine, 100) + "a" + longestLine)); err != nil {
		t.Fatal(err)
	}
	if lines, err := readAllLines(NewConn(&bufferSocket{}, &socket.written, ws.StateServerSide)); len(lines) != 100 || !errors.Is(err, ErrLineTooLong) {
		t.Errorf("got lineCount=%d and err=%v: expected 100 and ErrLineTooLong", len(lines), err)
	}
}

func TestTruncatedMessageEndsNoLine(t *testing.T) {
	input := slices.Concat(encodeFrame(ws.OpText, false, "ab"), encodeFrame(ws.OpClose, true, "\x03\xe8"), encodeFrame(ws.OpContinuation, true, "cd"))
	for size := range input {
		if lines, _ := readAllLines(NewConn(&bufferSocket{}, bytes.NewReader(input[:size]), ws.StateServerSide)); len(lines) > 0 {
			t.Errorf("size=%d: got lines=%q", size, lines)
		}
	}
}

func FuzzReadLines(f *testing.F) {
	f.Add(slices.Concat(encodeFrame(ws.OpText, false, "a\nb"), encodeFrame(ws.OpPing, true, ""), encodeFrame(ws.OpContinuation, true, "c"), encodeFrame(ws.OpClose, true, "")))
	f.Fuzz(func(t *testing.T, input []byte) {
		whole, _ := readAllLines(NewConn(&bufferSocket{}, bytes.NewReader(input), ws.StateServerSide))
		split, _ := readAllLines(NewConn(&bufferSocket{}, iotest.OneByteReader(bytes.NewReader(input)), ws.StateServerSide))
		if !slices.Equal(whole, split) {
			t.Errorf("lines=%q differ from lines=%q, which were read byte by byte", whole, split)
		}
	})
}
