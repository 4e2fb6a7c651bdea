package httpapi

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"github.com/escrowd/escrowd/internal/base/linestream"
	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

const (
	grantLine  = `{"op":"grant","id":"a","pool":"show","quantity":1}`
	cancelLine = `{"op":"cancel","grant_id":"a"}`
	getLine    = `{"op":"get","grant_id":"a"}`
)

// testStream uses only the WebSocket library, as a client in another language would.
type testStream struct {
	t      testing.TB
	socket net.Conn
	unread string
}

func (fixture *fixture) openStream(token string) *testStream {
	dialer := ws.Dialer{TLSConfig: fixture.client.Transport.(*http.Transport).TLSClientConfig, Header: ws.HandshakeHeaderHTTP{"Authorization": {"Bearer " + token}}}
	socket, _, _, err := dialer.Dial(fixture.t.Context(), strings.Replace(fixture.baseURL, "http", "ws", 1)+linestream.Path)
	if err != nil {
		fixture.t.Fatal(err)
	}
	fixture.t.Cleanup(func() { socket.Close() })
	_ = socket.SetDeadline(time.Now().Add(20 * time.Second))
	return &testStream{t: fixture.t, socket: socket}
}

func (stream *testStream) sendLines(lines ...string) {
	if err := wsutil.WriteClientText(stream.socket, []byte(strings.Join(lines, "\n"))); err != nil {
		stream.t.Fatal(err)
	}
}

func (stream *testStream) readMessage() string {
	message, err := wsutil.ReadServerText(stream.socket)
	if err != nil {
		stream.t.Fatal(err)
	}
	return string(message)
}

func (stream *testStream) assertNextLine(prefix string) {
	stream.t.Helper()
	for stream.unread == "" {
		stream.unread = stream.readMessage()
	}
	var line string
	if line, stream.unread, _ = strings.Cut(stream.unread, "\n"); !strings.HasPrefix(line, prefix) {
		stream.t.Fatalf("got line=%s: expected prefix=%s", line, prefix)
	}
}

// startBlockingFixture holds every cancel until unblock is closed.
func startBlockingFixture(t *testing.T) (_ *fixture, unblock chan struct{}) {
	unblock = make(chan struct{})
	return startFixture(t, func(request protocol.Request) protocol.Response {
		if request.Operation == protocol.OperationCancel {
			<-unblock
		}
		return respondWithSuccess(request)
	}), unblock
}

func TestStreamBodiesEqualHTTPBodies(t *testing.T) {
	for code := protocol.CodeOK; code <= protocol.CodeTimeout; code++ {
		fixture := startFixture(t, func(protocol.Request) protocol.Response { return protocol.Response{Code: code} })
		stream := fixture.openStream("")
		for index, test := range []struct{ line, call, body string }{
			{grantLine, "POST /v1/grants", `{"id":"a","pool":"show","quantity":1}`},
			{`{"op":"grant","id":"a","pool":"show","quantity":0}`, "POST /v1/grants", `{"id":"a","pool":"show","quantity":0}`},
			{`{"op":"release","grant_id":"a"}`, "POST /v1/grants/a/releases", ""},
			{cancelLine, "POST /v1/grants/a/cancel", ""},
			{getLine, "GET /v1/grants/a", ""},
		} {
			expected := fixture.sendCall(test.call, test.body)
			stream.sendLines("", test.line, " \r")
			version := expected.header.Get("Escrowd-Grant-Version")
			if version != "" {
				version = `"grant_version":` + version + ","
			}
			stream.assertNextLine(fmt.Sprintf(`{"index":%d,"status":%d,%s"body":%s}`, index, expected.status, version, expected.body))
		}
	}
}

// reportTestProgress parks and forwards each call that has a timeout of 1.5 s.
func reportTestProgress(submission *protocol.Submission, index int) {
	if submission.Timeouts[index] == 1500*time.Millisecond {
		submission.Observer.ObserveParked(index)
		submission.Observer.ObserveForwarded(index, topology.MakeNodeID(0, 1))
	}
}

func TestStreamReportsProgressAndRespondsOutOfOrder(t *testing.T) {
	fixture, unblock := startBlockingFixture(t)
	stream := fixture.openStream("")
	stream.sendLines(`{"op":"cancel","grant_id":"a","timeout_ms":1500}`)
	stream.assertNextLine(`{"index":0,"status":102}`)
	if message := stream.readMessage(); message != "" {
		t.Errorf("got message=%q: expected a heartbeat", message)
	}
	stream.sendLines("{", grantLine)
	stream.assertNextLine(`{"index":1,"status":400,`)
	stream.assertNextLine(`{"index":2,"status":201,`)
	close(unblock)
	stream.assertNextLine(`{"index":0,"leader":"fra-1","status":200,`)
}

func TestStreamRefusesAWholeMessageUnderOverload(t *testing.T) {
	fixture := startFixture(t, respondWithSuccess)
	stream, backend := fixture.openStream(""), fixture.server.backend.(*apitest.Backend)
	backend.IsFull.Store(true)
	stream.sendLines(grantLine, "", grantLine, grantLine)
	stream.assertNextLine(`{"index":0,"count":3,"status":503,"body":` + problemOverloaded.prefix)
	backend.IsFull.Store(false)
	stream.sendLines(grantLine)
	stream.assertNextLine(`{"index":3,"status":201,`)
	metrics := fixture.sendCall("GET /metrics", "")
	metrics.assertContains(t, 200, `escrowd_rejections_total{result="overloaded"} 3`)
	metrics.assertContains(t, 200, `escrowd_answers_total{operation="grant",result="ok"} 1`)
}

func TestStreamChecksRolesAndRevocation(t *testing.T) {
	fixture, created := startSecuredFixture(t, io.Discard)
	stream := fixture.openStream(created.ReadToken(t, credentials.RoleRead))
	stream.sendLines(grantLine, getLine)
	stream.assertNextLine(`{"index":0,"status":403,`)
	stream.assertNextLine(`{"index":1,"status":200,`)
	if err := created.RevokeTokens(); err != nil {
		t.Fatal(err)
	}
	stream.sendLines(getLine)
	stream.assertNextLine(`{"index":2,"status":401,`)
	if requests := fixture.takeRequests(); len(requests) != 1 {
		t.Errorf("got requests=%+v: expected only the first get", requests)
	}
}

func TestShutdownCompletesTheCallsOfAStream(t *testing.T) {
	fixture, unblock := startBlockingFixture(t)
	stream := fixture.openStream("")
	stream.sendLines(cancelLine, grantLine)
	stream.assertNextLine(`{"index":1,"status":201,`)
	stopped := make(chan error)
	go func() { stopped <- fixture.server.Shutdown(t.Context()) }()
	for !fixture.server.streams.isDraining.Load() {
		time.Sleep(time.Millisecond)
	}
	stream.sendLines(grantLine)
	stream.assertNextLine(`{"index":2,"status":503,`)
	close(unblock)
	stream.assertNextLine(`{"index":0,"status":200,`)
	_, err := wsutil.ReadServerText(stream.socket)
	if closed, _ := errors.AsType[wsutil.ClosedError](err); closed.Code != ws.StatusGoingAway || <-stopped != nil {
		t.Errorf("got err=%v: expected close status 1001 and a clean shutdown", err)
	}
}

func TestStreamOfAClientThatDoesNotReadIsNotRead(t *testing.T) {
	fixture := startFixture(t, respondWithSuccess)
	stream, message := fixture.openStream(""), []byte(strings.Repeat(`{"op":"`+strings.Repeat("x", 80)+"\"}\n", 1000))
	for range 1000 {
		_ = stream.socket.SetWriteDeadline(time.Now().Add(500 * time.Millisecond))
		if err := wsutil.WriteClientText(stream.socket, message); errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
	}
	t.Errorf("the node read size=%d bytes without delivering their results", 1000*len(message))
}

func FuzzParseStreamCall(f *testing.F) {
	for _, line := range []string{grantLine, getLine, `{"op":"release","grant_id":"a","id":"r","quantity":1,"timeout_ms":1}`,
		`{"op":"grant","id":"a","any_of":["p","q"],"quantity":3,"min_quantity":2}`,
		`{"op":"amend","grant_id":"a","id":"b","add":[{"pool":"q","quantity":1}],"remove":[{"pool":"p","quantity":2}],"if_state":"held"}`,
	} {
		f.Add([]byte(line))
	}
	f.Fuzz(func(t *testing.T, line []byte) {
		request, timeout, err := new(bodyDecoder).parseStreamCall(line)
		if err == nil && (timeout < 0 || validateName("id", request.ID) != nil || request.Operation.GetProperties().Executor != protocol.ExecutorHome || request.Operation == protocol.OperationAdjust) {
			t.Errorf("line=%q gave request=%+v and timeout=%v", line, request, timeout)
		}
		if err != nil {
			return
		}
		if relayed, _, err := new(bodyDecoder).parseCallFrame(encodeRelayedCall(&request)); err != nil || !reflect.DeepEqual(relayed, request) {
			t.Errorf("line=%q gave request=%+v, which is relayed as %+v with error=%v", line, request, relayed, err)
		}
	})
}
