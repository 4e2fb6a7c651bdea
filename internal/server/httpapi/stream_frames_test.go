package httpapi

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"reflect"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/tinylib/msgp/msgp"

	"github.com/escrowd/escrowd/internal/base/admission"
	"github.com/escrowd/escrowd/internal/base/callframe"
	"github.com/escrowd/escrowd/internal/base/linestream"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

var sampleLines = []string{
	grantLine, getLine, cancelLine,
	`{"op":"grant","id":"a","items":[{"pool":"q","quantity":1},{"pool":"p","quantity":2}],"ttl_ms":5,"reference":"r","channel":"c"}`,
	`{"op":"grant","id":"a","any_of":["p","q"],"quantity":3,"min_quantity":2,"durability":"remote"}`,
	`{"op":"amend","grant_id":"a","id":"b","add":[],"remove":[{"pool":"p","quantity":2}],"if_state":"held"}`,
	`{"op":"release","grant_id":"a","id":"r","quantity":null}`,
	`{"op":"grant","id":"a","pool":"show","quantity":0}`,
	`{"op":"grant","id":"a","pool":"show","quantity":"1"}`,
	`{"op":"grant","id":7,"pool":"show","quantity":1}`,
	`{"op":"grant","id":"a\n","pool":"show","quantity":1}`,
	`{"op":"grant","id":"a","items":[]}`,
	`{"op":"grant","id":"a","items":[1]}`,
	`{"op":"grant","id":"a","items":[{"pool":"p","quantity":1},{"pool":"p","quantity":1}]}`,
	`{"op":"grant","id":"a","any_of":["p",null],"quantity":1}`,
	`{"op":"confirm","grant_id":"a","pool":"p"}`,
	`{"op":"confirm","grant_id":"a","color":[1]}`,
}

// packLine converts a JSON object whose numbers are integers.
func packLine(t testing.TB, line string) []byte {
	var convertNumbers func(value any) any
	convertNumbers = func(value any) any {
		switch value := value.(type) {
		case float64:
			return int64(value)
		case []any:
			for index, element := range value {
				value[index] = convertNumbers(element)
			}
		case map[string]any:
			for name, member := range value {
				value[name] = convertNumbers(member)
			}
		}
		return value
	}
	var document any
	if err := json.Unmarshal([]byte(line), &document); err != nil {
		t.Fatal(err)
	}
	packed, err := msgp.AppendIntf(nil, convertNumbers(document))
	if err != nil {
		t.Fatal(err)
	}
	return packed
}

func makeCallPayload(item []byte) []byte {
	payload, _, _ := callframe.CutFrame(callframe.AppendCall(nil, callframe.CallOptions{}, item))
	return payload
}

func encodeRelayedCall(request *protocol.Request) []byte {
	item, _ := new(MakeStreamCall(request)).MarshalMsg(nil)
	return makeCallPayload(item)
}

func TestFramesHaveTheRequestsAndErrorsOfJSON(t *testing.T) {
	for _, line := range sampleLines {
		expected, _, expectedErr := new(bodyDecoder).parseStreamCall([]byte(line))
		actual, _, err := new(bodyDecoder).parseCallFrame(makeCallPayload(packLine(t, line)))
		if fmt.Sprint(err) != fmt.Sprint(expectedErr) || err == nil && !reflect.DeepEqual(actual, expected) {
			t.Errorf("line=%s gave request=%+v and error=%v, expected %+v and %v", line, actual, err, expected, expectedErr)
		}
	}
}

func FuzzParseCallFrame(f *testing.F) {
	for _, line := range sampleLines {
		f.Add(makeCallPayload(packLine(f, line)))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		(&stream{conn: linestream.NewFrameConn(nil, nil, ws.StateServerSide)}).scanClass(payload)
		request, _, err := new(bodyDecoder).parseCallFrame(payload)
		_, item, _ := callframe.ParseCall(payload)
		if err != nil || callframe.IsJSON(item) {
			return
		}
		var line bytes.Buffer
		if _, err := msgp.UnmarshalAsJSON(&line, item); err != nil || !utf8.ValidString(request.ID) {
			t.Fatalf("item=%x was accepted, and its conversion has error=%v", item, err)
		}
		if expected, _, err := new(bodyDecoder).parseStreamCall(line.Bytes()); err != nil || !reflect.DeepEqual(request, expected) {
			t.Errorf("item=%x gave request=%+v, but line=%s gives %+v and error=%v", item, request, line.Bytes(), expected, err)
		}
	})
}

func (fixture *fixture) openFrameStream() net.Conn {
	dialer := ws.Dialer{Protocols: []string{callframe.Subprotocol}}
	socket, _, negotiated, err := dialer.Dial(fixture.t.Context(), strings.Replace(fixture.baseURL, "http", "ws", 1)+linestream.Path)
	if err != nil || negotiated.Protocol != callframe.Subprotocol {
		fixture.t.Fatalf("got subprotocol=%q and error=%v", negotiated.Protocol, err)
	}
	fixture.t.Cleanup(func() { socket.Close() })
	_ = socket.SetDeadline(time.Now().Add(20 * time.Second))
	return socket
}

// exchangeFrames returns the results of message by the index of their first call.
func exchangeFrames(t *testing.T, socket net.Conn, message []byte, callCount int64) map[int64]callframe.Result {
	t.Helper()
	if err := wsutil.WriteClientBinary(socket, message); err != nil {
		t.Fatal(err)
	}
	results := map[int64]callframe.Result{}
	for callCount > 0 {
		frames, err := wsutil.ReadServerBinary(socket)
		for err == nil && len(frames) > 0 {
			var payload []byte
			var result callframe.Result
			payload, frames, _ = callframe.CutFrame(frames)
			err = callframe.ParseResult(payload, &result)
			results[result.Index], callCount = result, callCount-result.Count
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return results
}

func TestInvalidFrameFailsOnlyItsCall(t *testing.T) {
	grant := packLine(t, grantLine)
	message := callframe.AppendCall(nil, callframe.CallOptions{}, grant)
	message = callframe.AppendCall(message, callframe.CallOptions{}, grant[:len(grant)-1])
	message = append(message, 0, 0) // An empty frame.
	message = callframe.AppendCall(message, callframe.CallOptions{NeedsJSONBody: true}, grant)
	results := exchangeFrames(t, startFixture(t, respondWithSuccess).openFrameStream(), message, 4)
	if typed := results[0]; typed.Status != 201 || string(typed.Pool) != "show" || typed.Quantity != 1 || len(typed.Body) > 0 {
		t.Errorf("got result=%+v, expected a grant without a body", typed)
	}
	if results[1].Status != 400 || !bytes.Contains(results[1].Body, []byte("not valid MessagePack")) || results[2].Status != 400 {
		t.Errorf("got results=%+v and %+v, expected status 400", results[1], results[2])
	}
	if body := string(results[3].Body); body != `{"id":"a","pool":"show","quantity":1,"outcome":"granted"}` {
		t.Errorf("got body=%s, expected that of the HTTP call", body)
	}
}

func TestOverloadShedsFramesByClass(t *testing.T) {
	fixture := startFixture(t, respondWithSuccess)
	fixture.server.backend.(*apitest.Backend).ShedClass.Store(new(admission.ClassOrder))
	var message []byte
	for _, line := range []string{grantLine, grantLine, cancelLine} {
		message = callframe.AppendCall(message, callframe.CallOptions{}, packLine(t, line))
	}
	if results := exchangeFrames(t, fixture.openFrameStream(), message, 3); results[0].Status != 503 || results[0].Count != 2 || results[2].Status != 200 {
		t.Errorf("got results=%+v, expected one 503 for both grants and 200 for the cancel", results)
	}
}

func TestUnusableFrameClosesTheStream(t *testing.T) {
	for expected, message := range map[ws.StatusCode][]byte{
		ws.StatusProtocolError: {9, 0, 0},
		ws.StatusMessageTooBig: callframe.AppendCall(nil, callframe.CallOptions{}, make([]byte, linestream.MaxLineSize)),
	} {
		socket := startFixture(t, respondWithSuccess).openFrameStream()
		if err := wsutil.WriteClientBinary(socket, message); err != nil {
			t.Fatal(err)
		}
		_, err := wsutil.ReadServerBinary(socket)
		if closed, _ := errors.AsType[wsutil.ClosedError](err); closed.Code != expected {
			t.Errorf("got error=%v, expected close status=%d", err, expected)
		}
	}
}
