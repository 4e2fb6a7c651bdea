package httpapi

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func isDeletion(request protocol.Request) bool {
	return request.Operation == protocol.OperationDeletePool
}

// The caller gives up while the node is delayed, as it does at a paused one.
func TestAbandonedDeletionIsNotSubmitted(t *testing.T) {
	callerLeft := make(chan struct{})
	fixture := startFixture(t, func(request protocol.Request) protocol.Response {
		<-callerLeft
		return answerSuccess(request)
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
	fixture := startFixture(t, answerSuccess)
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
			return protocol.Response{Code: protocol.CodeOK, Claim: fence.Add(1)}
		case request.Query.Claim == 2:
			return protocol.Response{Code: protocol.CodeOK}
		}
		return protocol.Response{Code: protocol.CodeCancelled}
	})
	fixture.sendCall("DELETE /v1/pools/show?force=true", "").assertContains(t, http.StatusNoContent, "")
}
