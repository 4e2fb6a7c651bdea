package httpapi

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

const longPollRequest = "GET /v1/events?wait_ms=60000 HTTP/1.1\r\nHost: localhost\r\n\r\n"

// startFeedFixture serves one shard, whose feed is empty until hasEvents is set.
func startFeedFixture(t *testing.T, connectionLimit int) (started *fixture, hasEvents *atomic.Bool) {
	cluster, hasEvents := apitest.NewCluster(1, "fra"), &atomic.Bool{}
	server := NewServer(Config{Logger: slog.New(slog.DiscardHandler), Backend: &apitest.Backend{Cluster: cluster, Respond: func(request protocol.Request) protocol.Response {
		response := respondWithSuccess(request)
		if request.Operation == protocol.OperationReadEvents && !hasEvents.Load() {
			response.Report.Events = &protocol.EventPage{}
		}
		return response
	}}})
	server.connectionLimit = connectionLimit
	listener := apitest.Listen(t, &cluster.Sites[0].Nodes[0])
	apitest.Serve(t, server, listener)
	address, client := listener.Addr().String(), &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	return &fixture{t: t, server: server, address: address, baseURL: "http://" + address, client: client}, hasEvents
}

func TestAbandonedLongPollsReleaseTheirConnections(t *testing.T) {
	const pollCount = 8
	fixture, _ := startFeedFixture(t, 4*pollCount)
	var connections []net.Conn
	for range pollCount {
		connections = append(connections, dialAndSend(t, fixture.address, longPollRequest))
	}
	waitUntil(t, "every poll waits", func() bool { return fixture.server.longPollCount.Load() == pollCount })
	for _, connection := range connections {
		connection.Close()
	}
	waitUntil(t, "no poll has a socket or a slot", func() bool {
		return fixture.server.socketCount.Load() == 0 && fixture.server.longPollCount.Load() == 0
	})
}

func TestWaitingLongPollsExcludeNeitherWritersNorOtherReaders(t *testing.T) {
	const waitingCount = maxLargeReads + 1
	fixture, hasEvents := startFeedFixture(t, 4*waitingCount)
	var waiting []net.Conn
	for index := range 4 * waitingCount {
		connection := dialAndSend(t, fixture.address, longPollRequest)
		if index >= waitingCount {
			requireStatusLine(t, connection, "HTTP/1.1 503")
		} else if waiting = append(waiting, connection); index%(maxLargeReads/2) == 0 {
			waitUntil(t, "every poll waits", func() bool { return int(fixture.server.longPollCount.Load()) == len(waiting) })
		}
	}
	waitUntil(t, "half of the connections are free", func() bool { return fixture.server.socketCount.Load() <= 2*waitingCount })
	fixture.sendCall("POST /v1/grants", validGrant).assertContains(t, 201, "granted")
	fixture.sendCall("GET /v1/events", "").assertContains(t, 200, `"events":[]`)
	hasEvents.Store(true)
	fixture.sendCall("GET /v1/events?wait_ms=60000", "").assertContains(t, 200, "event_id")
	for _, connection := range waiting {
		requireStatusLine(t, connection, "HTTP/1.1 200")
	}
}

func TestUnreadEventPageKeepsItsSlot(t *testing.T) {
	event := protocol.Event{Type: protocol.EventGranted, Pool: strings.Repeat("a", 16<<20)} // It exceeds the buffers of a socket.
	encoded, _ := event.MarshalMsg(nil)
	fixture := startFixture(t, func(request protocol.Request) protocol.Response {
		page := &protocol.EventPage{}
		if request.Query.Shard == 0 {
			page.Encoded, page.NextPosition = encoded, 1
		}
		return protocol.Response{Code: protocol.CodeOK, Report: &protocol.Report{Events: page}}
	})
	for index := range routes {
		fixture.server.largeReadCounts[index].Store(maxLargeReads - 1)
	}
	connection := dialAndSend(t, fixture.address, longPollRequest)
	requireStatusLine(t, connection, "HTTP/1.1 200")
	fixture.sendCall("GET /v1/events?site=nyc", "").assertContains(t, 503, `"reason":"overloaded"`)
	connection.Close()
	waitUntil(t, "a page is admitted again", func() bool { return fixture.sendCall("GET /v1/events?site=nyc", "").status == http.StatusOK })
}

func TestTokenRevokedDuringALongPollGetsNoEvents(t *testing.T) {
	created := apitest.CreateCredentials(t)
	revokeTokens := sync.OnceValue(created.RevokeTokens)
	fixture := startConfiguredFixture(t, func(request protocol.Request) protocol.Response {
		if err := revokeTokens(); err != nil {
			t.Error(err)
		}
		return respondWithSuccess(request)
	}, Config{Logger: slog.New(slog.DiscardHandler), Credentials: created.Store})
	fixture.baseURL, fixture.client.Transport.(*http.Transport).TLSClientConfig = "https://"+fixture.address, created.TLS
	header := "Authorization: Bearer " + created.ReadToken(t, credentials.RoleRead)
	fixture.sendCall("GET /v1/events?wait_ms=60000", "", header).assertContains(t, 401, "unauthorized")
}

func requireStatusLine(t *testing.T, connection net.Conn, expectedPrefix string) {
	t.Helper()
	if prefix, err := io.ReadAll(io.LimitReader(connection, int64(len(expectedPrefix)))); string(prefix) != expectedPrefix {
		t.Fatalf("got prefix=%q err=%v, expected %q", prefix, err, expectedPrefix)
	}
}
