package httpapi

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

func isDeletion(request protocol.Request) bool {
	return request.Operation == protocol.OperationDeletePool
}

// The caller gives up while the node is delayed, as it does at a paused one.
func TestAbandonedDeletionIsNotSubmitted(t *testing.T) {
	callerLeft := make(chan struct{})
	fixture := startFixture(t, func(request protocol.Request) protocol.Response {
		<-callerLeft
		return respondWithSuccess(request)
	})
	conn, err := net.Dial("tcp", fixture.address)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	fmt.Fprint(conn, "DELETE /v1/pools/show?force=true HTTP/1.1\r\nHost: localhost\r\n\r\n")
	err = conn.(*net.TCPConn).CloseWrite()
	time.Sleep(200 * time.Millisecond) // A busy kernel can defer the delivery of the FIN.
	close(callerLeft)
	if response, _ := io.ReadAll(conn); err != nil || !strings.HasPrefix(string(response), "HTTP/1.1 408") || slices.ContainsFunc(fixture.takeRequests(), isDeletion) {
		t.Errorf("got err=%v and response=%q, expected 408 and no deletion", err, response)
	}
}

func TestRefusalOfADeletionReachesTheOrigin(t *testing.T) {
	fixture := startFixture(t, respondWithSuccess)
	fixture.sendCall("DELETE /v1/pools/show", "").assertContains(t, http.StatusConflict, "pool_in_use")
	if !slices.ContainsFunc(fixture.takeRequests(), func(request protocol.Request) bool {
		return request.Operation == protocol.OperationFenceDeletion && request.Query.Rejection == protocol.CodePoolInUse
	}) {
		t.Error("the node responded with pool_in_use without advancing the fence")
	}
}

func TestDeletionIsRepeatedWithANewFence(t *testing.T) {
	var fence atomic.Uint32
	fixture := startFixture(t, func(request protocol.Request) protocol.Response {
		switch {
		case !isDeletion(request):
			return protocol.Response{Code: protocol.CodeOK, Claim: fence.Add(1), Report: &protocol.Report{AgeMillis: time.Hour.Milliseconds()}}
		case request.Query.Claim == 2:
			return protocol.Response{Code: protocol.CodeOK}
		}
		return protocol.Response{Code: protocol.CodeCancelled}
	})
	fixture.sendCall("DELETE /v1/pools/show?force=true", "").assertContains(t, http.StatusNoContent, "")
}

// fencingOrigin follows "Delayed deletions" in spec/adjustments.md for a pool that is missing until isCreated is set.
type fencingOrigin struct {
	mutex        sync.Mutex
	refusalCount uint32
	refusedAt    time.Time
	isCreated    bool
	isDeleted    atomic.Bool
}

func (origin *fencingOrigin) respond(request protocol.Request) protocol.Response {
	origin.mutex.Lock()
	defer origin.mutex.Unlock()
	switch {
	case request.Operation == protocol.OperationGetGrant:
		return respondWithSuccess(request)
	case !isDeletion(request):
		if request.Query.Rejection != 0 {
			origin.refusalCount, origin.refusedAt = origin.refusalCount+1, time.Now()
		}
		return protocol.Response{Code: protocol.CodeOK, Claim: origin.refusalCount + 1, Report: &protocol.Report{AgeMillis: time.Since(origin.refusedAt).Milliseconds()}}
	case !origin.isCreated:
		origin.refusalCount++
		return protocol.Response{Code: protocol.CodePoolNotFound}
	case request.Query.Claim != origin.refusalCount+1:
		return protocol.Response{Code: protocol.CodeCancelled}
	}
	origin.isDeleted.Store(true)
	return protocol.Response{Code: protocol.CodeOK}
}

// The first attempt's connection stays open, as it does for a node that the close has not reached.
func TestDeletionThatArrivedBeforeARefusalHasNoEffect(t *testing.T) {
	const call = "DELETE /v1/pools/show?force=true"
	for _, delay := range []string{"in the socket", "before the fence", "after the fence"} {
		t.Run(delay, func(t *testing.T) {
			if delay == "in the socket" && runtime.GOOS != "linux" {
				t.Skip("only Linux reports a request's wait")
			}
			t.Parallel()
			origin, paused, resumed := &fencingOrigin{}, make(chan struct{}), make(chan struct{})
			pause := sync.OnceFunc(func() { close(paused); <-resumed })
			delayed := startFixture(t, func(request protocol.Request) protocol.Response {
				if isDeletion(request) || delay != "after the fence" {
					pause()
				}
				return origin.respond(request)
			})
			conn := dialAndSend(t, delayed.address, "")
			text := call + " HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n"
			if delay == "in the socket" { // The node reads a connection's next request only after this one.
				text = "GET /v1/grants/order HTTP/1.1\r\nHost: localhost\r\n\r\n" + text
			}
			fmt.Fprint(conn, text)
			<-paused

			other := startFixture(t, origin.respond)
			other.sendCall(call, "").assertContains(t, http.StatusNotFound, "pool_not_found")
			origin.mutex.Lock()
			origin.isCreated = true
			origin.mutex.Unlock()
			close(resumed)
			if response, _ := io.ReadAll(conn); !strings.Contains(string(response), "HTTP/1.1 503") {
				t.Errorf("the delayed attempt got response=%q, expected 503", response)
			}
			if origin.isDeleted.Load() {
				t.Error("the pool was deleted after the retry's 404")
			}
		})
	}
}

func TestSlowDeletionSucceedsAfterAnEarlierRefusal(t *testing.T) {
	origin := &fencingOrigin{refusalCount: 1, refusedAt: time.Now().Add(-time.Minute), isCreated: true}
	fixture := startFixture(t, func(request protocol.Request) protocol.Response {
		time.Sleep(deletionRefusalDelay)
		return origin.respond(request)
	})
	fixture.sendCall("DELETE /v1/pools/show?force=true", "").assertContains(t, http.StatusNoContent, "")
}

func TestAuditThatMayLackAReleaseRefusesNoDeletion(t *testing.T) {
	fixture := startFixture(t, func(request protocol.Request) protocol.Response {
		response := respondWithSuccess(request)
		if request.Operation == protocol.OperationReadPools {
			for index := range response.Report.Pools {
				response.Report.Pools[index].HadDetachedHandoff = true
			}
		}
		return response
	})
	fixture.sendCall("DELETE /v1/pools/show", "").assertContains(t, http.StatusNoContent, "")
}

// The kernel reports only the arrival of a connection's last bytes. See journal/bug-delayed-deletion.md.
func TestKnownBugDeletionKeepsItsArrivalTimeAfterLaterBytes(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the pool was deleted", func(t *testing.T) {
		const call, read = "DELETE /v1/pools/show?force=true", "GET /v1/grants/order HTTP/1.1\r\nHost: localhost\r\n"
		origin, paused, resumed := &fencingOrigin{}, make(chan struct{}), make(chan struct{})
		pause := sync.OnceFunc(func() { close(paused); <-resumed })
		delayed := startFixture(t, func(request protocol.Request) protocol.Response {
			pause()
			return origin.respond(request)
		})
		conn := dialAndSend(t, delayed.address, read+"\r\n"+call+" HTTP/1.1\r\nHost: localhost\r\n\r\n")
		<-paused
		startFixture(t, origin.respond).sendCall(call, "").assertContains(t, http.StatusNotFound, "pool_not_found")
		origin.mutex.Lock()
		origin.isCreated = true
		origin.mutex.Unlock()
		fmt.Fprint(conn, read+"Connection: close\r\n\r\n")
		time.Sleep(200 * time.Millisecond) // A busy kernel can defer the delivery.
		close(resumed)
		if response, _ := io.ReadAll(conn); origin.isDeleted.Load() {
			t.Errorf("the pool was deleted after the retry's 404, with response=%q", response)
		}
	})
}
