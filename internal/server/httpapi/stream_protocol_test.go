package httpapi

import (
	"errors"
	"io"
	"net/http"
	"runtime"
	"strings"
	"testing"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
)

func (fixture *fixture) advanceStreamTime(tickCount int) {
	for range tickCount {
		fixture.server.streams.tickStreams(1)
	}
}

// assertClosed skips all messages before the close frame, and expects an orderly end of the connection after it.
func (stream *testStream) assertClosed(expected ws.StatusCode) {
	stream.t.Helper()
	var err error
	for err == nil {
		_, err = wsutil.ReadServerText(stream.socket)
	}
	_, endErr := io.Copy(io.Discard, stream.socket)
	if closed, _ := errors.AsType[wsutil.ClosedError](err); closed.Code != expected || endErr != nil {
		stream.t.Errorf("got err=%v and endErr=%v, expected close status=%d", err, endErr, expected)
	}
}

func TestPingsKeepStreamOpen(t *testing.T) {
	fixture := startFixture(t, respondWithSuccess)
	stream := fixture.openStream("")
	for range 10 {
		err := wsutil.WriteClientMessage(stream.socket, ws.OpPing, []byte("a"))
		if messages, readErr := wsutil.ReadServerMessage(stream.socket, nil); readErr != nil || messages[0].OpCode != ws.OpPong {
			t.Fatalf("got messages=%+v and err=%v, expected a pong", messages, errors.Join(err, readErr))
		}
		fixture.advanceStreamTime(idleTickCount * 3 / 4)
	}
	fixture.advanceStreamTime(idleTickCount / 2)
	stream.assertClosed(ws.StatusGoingAway)
}

func TestInvalidFrameClosesStreamWithItsStatus(t *testing.T) {
	fixture, unblock := startBlockingFixture(t)
	defer close(unblock)
	for status, frame := range map[ws.StatusCode]ws.Frame{
		ws.StatusMessageTooBig:           ws.MaskFrame(ws.NewTextFrame([]byte(getLine + "\n" + strings.Repeat("a", 16<<20)))),
		ws.StatusInvalidFramePayloadData: ws.MaskFrame(ws.NewTextFrame([]byte("\xff\n" + grantLine))),
		ws.StatusProtocolError:           ws.NewTextFrame([]byte(grantLine)), // A client must mask its frames.
	} {
		stream := fixture.openStream("")
		stream.sendLines(cancelLine)
		if err := ws.WriteFrame(stream.socket, frame); err != nil {
			t.Errorf("writing the frame for status=%d: %v", status, err)
		}
		stream.assertClosed(status)
	}
	for _, request := range fixture.takeRequests() {
		if request.Pool != "" {
			t.Errorf("request=%+v followed invalid input, but reached the backend", request)
		}
	}
}

func TestFrameLengthWithItsTopBitSetClosesStreamWithItsStatus(t *testing.T) {
	stream := startFixture(t, respondWithSuccess).openStream("")
	if _, err := stream.socket.Write([]byte("\x81\xff\x80\x00\x00\x00\x00\x00\x00\x01mask")); err != nil {
		t.Fatal(err)
	}
	stream.assertClosed(ws.StatusProtocolError)
}

func TestOldHandshakeGetsSupportedVersion(t *testing.T) {
	response := startFixture(t, respondWithSuccess).sendCall("GET /v1/stream", "",
		"Connection: Upgrade", "Upgrade: websocket", "Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==", "Sec-WebSocket-Version: 8")
	if version := response.header.Get("Sec-WebSocket-Version"); response.status != http.StatusUpgradeRequired || version != "13" {
		t.Errorf("got status=%d and version=%q, expected 426 and 13", response.status, version)
	}
}

func measureLiveHeap() int {
	runtime.GC()
	runtime.GC() // The second cycle empties each sync.Pool.
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestIdleStreamKeepsNoBuffersOfLargeMessage(t *testing.T) {
	const streamCount, callCount, maxGrowthPerStream = 100, 400, 8 << 10
	fixture := startFixture(t, respondWithSuccess)
	var streams []*testStream
	for range streamCount {
		stream := fixture.openStream("")
		stream.sendLines(grantLine)
		stream.readMessage()
		streams = append(streams, stream)
	}
	initialSize := measureLiveHeap()
	for _, stream := range streams {
		stream.sendLines(strings.Repeat(grantLine+"\n", callCount))
		for resultCount := 0; resultCount < callCount; {
			resultCount += strings.Count(stream.readMessage(), "\n")
		}
	}
	fixture.takeRequests()
	fixture.advanceStreamTime(idleTickCount / 10)
	if growth := (measureLiveHeap() - initialSize) / streamCount; growth > maxGrowthPerStream {
		t.Errorf("each idle stream has grown by size=%d bytes, expected at most %d", growth, maxGrowthPerStream)
	}
}
