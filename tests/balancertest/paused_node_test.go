//go:build balancers

package balancertest

import (
	"errors"
	"net/http"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/client"
)

// openStreams opens streamCount streams through the balancer, which stay open until the test ends.
func (fixture *fixture) openStreams(streamCount int) {
	t := fixture.t
	for range streamCount {
		goClient, err := client.Connect(t.Context(), client.Config{Endpoints: []string{fixture.balancerURL}, Token: fixture.token, TLS: fixture.tlsConfig})
		requireNoError(t, err)
		t.Cleanup(goClient.Close)
		if _, err = goClient.GetGrant(t.Context(), "unknown"); !errors.Is(err, client.ErrGrantNotFound) {
			t.Fatalf("got error=%v, expected ErrGrantNotFound", err)
		}
	}
}

// A paused node's kernel accepts connections, and callers leave before nginx's timeouts, so nginx never marks it as failed.
func TestNewCallersGetPastAPausedNode(t *testing.T) {
	for _, host := range []string{terminationHost, passthroughHost} {
		t.Run(host, func(t *testing.T) {
			fixture := startNodes(t)
			fixture.startBalancer("../../deploy/nginx.conf", host)
			requireNoError(t, fixture.runCLI(t.Context(), "pool", "create", "show", "1000000"))
			// After a restart, a node has the fewest connections.
			node := fixture.deployment.ListNodes()[0]
			requireNoError(t, fixture.deployment.KillNode(node))
			fixture.openStreams(40)
			requireNoError(t, fixture.deployment.StartNode(node))
			fixture.waitUntilReady(node.URL)
			time.Sleep(3 * time.Second) // nginx counts its fail_timeout of 2 s in whole seconds.
			for range 6 {               // A success clears the node's failures.
				fixture.http.CloseIdleConnections()
				fixture.waitUntilReady(fixture.balancerURL)
			}
			// Bursts leave idle connections to it in nginx's pool, which need no handshake that could time out.
			for burstIndex := 0; host == terminationHost && burstIndex < 20; burstIndex++ {
				var calls sync.WaitGroup
				for index := range 400 {
					calls.Go(func() {
						_, _, _ = fixture.sendRequest(http.MethodPost, fixture.balancerURL+"/v1/batch", formatLargeBatch(index, 8<<10))
					})
				}
				if calls.Wait(); fixture.sumMetric(fixture.deployment.ListNodes()[:1], "escrowd_tls_handshakes_total") >= 100 {
					break
				}
			}
			fixture.http.CloseIdleConnections()
			requireNoError(t, fixture.deployment.PauseNode(node))
			for range 3 {
				requireNoError(t, fixture.runCLI(t.Context(), "grant", "create", "show", "1"))
			}
			// Concurrent commands interleave their attempts, so round robin can send one to the paused node repeatedly.
			var commands errgroup.Group
			for range 24 {
				commands.Go(func() error { return fixture.runCLI(t.Context(), "grant", "create", "show", "1") })
			}
			requireNoError(t, commands.Wait())
		})
	}
}
