//go:build balancers

package balancertest

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/client"
)

const (
	loadDuration = 6 * time.Second
	killDelay    = 2 * time.Second
	// These are grants per second.
	httpRate, clientRate, cliRate = 1000, 100, 2
	expectedGrantCount            = (httpRate + clientRate + cliRate) * int(loadDuration/time.Second)
)

func TestSalesContinueThroughBalancerWhenNodeIsKilled(t *testing.T) {
	for _, test := range []struct {
		name, configPath, host string
		// maxInterruptedCount bounds the HTTP requests that fail with their node. Only a balancer that reads them can retry.
		maxInterruptedCount int64
		usesHTTP10          bool
	}{
		{name: "nginx termination", configPath: "../../deploy/nginx.conf", host: terminationHost},
		{name: "nginx passthrough", configPath: "../../deploy/nginx.conf", host: passthroughHost, maxInterruptedCount: 256},
		{name: "haproxy termination", configPath: "../../deploy/haproxy.cfg", host: terminationHost},
		{name: "haproxy passthrough", configPath: "../../deploy/haproxy.cfg", host: passthroughHost, maxInterruptedCount: 256},
		{name: "nginx defaults", configPath: "testdata/nginx-defaults.conf", host: terminationHost, maxInterruptedCount: 256, usesHTTP10: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			fixture := startNodes(t)
			fixture.startBalancer(test.configPath, test.host)
			requireNoError(t, fixture.runCLI(t.Context(), "pool", "create", "show", "1000000"))
			goClient, err := client.Connect(t.Context(), client.Config{Endpoints: []string{fixture.balancerURL}, Token: fixture.token, TLS: fixture.tlsConfig})
			requireNoError(t, err)
			defer goClient.Close()

			var loads sync.WaitGroup
			var interruptedCount atomic.Int64
			loads.Go(func() {
				runLoad(t, "http", httpRate, func(ctx context.Context, id string) error { return fixture.sendGrant(ctx, id, &interruptedCount) })
			})
			loads.Go(func() {
				runLoad(t, "client", clientRate, func(ctx context.Context, _ string) error {
					_, err := goClient.Grant(ctx, client.GrantRequest{ID: goClient.NewID(), Pool: "show", Quantity: 1})
					return err
				})
			})
			loads.Go(func() {
				runLoad(t, "cli", cliRate, func(ctx context.Context, id string) error {
					return fixture.runCLI(ctx, "grant", "create", "show", "1", "--id", id)
				})
			})
			time.Sleep(killDelay)
			nodes := fixture.deployment.ListNodes()
			err = fixture.deployment.KillNode(nodes[0])
			loads.Wait()
			requireNoError(t, err)

			shedCount := fixture.sumMetric(nodes[1:], `escrowd_shed_total`)
			streamReadCount := fixture.sumMetric(nodes[1:], `escrowd_http_request_duration_seconds_count\S*/v1/stream`)
			fullCount := fixture.sumMetric(nodes[1:], `escrowd_tls_handshakes_total{resumed="false"`)
			resumedCount := fixture.sumMetric(nodes[1:], `escrowd_tls_handshakes_total{resumed="true"`)
			t.Logf("interruptedCount=%d", interruptedCount.Load())
			if shedCount != 0 || interruptedCount.Load() > test.maxInterruptedCount {
				t.Errorf("shedCount=%d interruptedCount=%d, expected 0 and at most %d", shedCount, interruptedCount.Load(), test.maxInterruptedCount)
			}
			if test.usesHTTP10 && resumedCount < 4*fullCount {
				t.Errorf("resumedCount=%d fullCount=%d, expected most TLS sessions to be resumed", resumedCount, fullCount)
			}
			if !test.usesHTTP10 && streamReadCount < clientRate {
				t.Errorf("streamReadCount=%d, expected the Go client's calls to use streams", streamReadCount)
			}
			if test.usesHTTP10 {
				if err := fixture.runCLI(t.Context(), "pool", "export", "show"); err == nil || !strings.Contains(err.Error(), "proxy_http_version 1.1") {
					t.Errorf("an export gave error=%v, expected the setting that nginx lacks", err)
				}
				goClient, err = client.Connect(t.Context(), client.Config{Endpoints: []string{nodes[1].URL}, Token: fixture.token, TLS: fixture.tlsConfig})
				requireNoError(t, err)
				defer goClient.Close()
			}
			checkExport(t, goClient)
			fixture.checkIDWithSlash()
			requireNoError(t, fixture.deployment.KillNode(nodes[1]))
			fixture.checkHeartbeatsAreNotBuffered()
		})
	}
}

// runLoad calls sendGrant in an open loop, and fails the test unless every call succeeds within callTimeout.
func runLoad(t *testing.T, driver string, rate int, sendGrant func(ctx context.Context, id string) error) {
	var calls errgroup.Group
	var failureCount atomic.Int64
	start, interval := time.Now(), time.Second/time.Duration(rate)
	for offset := time.Duration(0); offset < loadDuration; offset += interval {
		time.Sleep(time.Until(start.Add(offset)))
		calls.Go(func() error {
			ctx, cancel := context.WithDeadline(t.Context(), start.Add(offset+callTimeout))
			defer cancel()
			err := sendGrant(ctx, fmt.Sprintf("@fra:%s-%d", driver, offset/interval))
			if err != nil {
				failureCount.Add(1)
			}
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		t.Errorf("driver=%s failureCount=%d, the first with error=%v", driver, failureCount.Load(), err)
	}
}

// sendGrant retries until ctx ends. It counts each failure except a node's own 503 during an election.
func (fixture *fixture) sendGrant(ctx context.Context, id string, interruptedCount *atomic.Int64) error {
	for ; ; time.Sleep(250 * time.Millisecond) {
		status, body, err := fixture.sendRequest(http.MethodPost, fixture.balancerURL+"/v1/grants", fmt.Sprintf(`{"id":%q,"pool":"show","quantity":1}`, id))
		switch {
		case ctx.Err() != nil:
			return fmt.Errorf("id=%s status=%d body=%s: %w", id, status, body, errors.Join(err, ctx.Err()))
		case status == http.StatusCreated:
			return nil
		case status != http.StatusServiceUnavailable || !json.Valid([]byte(body)):
			interruptedCount.Add(1)
		}
	}
}

func checkExport(t *testing.T, goClient *client.Client) {
	ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
	defer cancel()
	grantCount := 0
	for _, err := range goClient.ExportGrants(ctx, "show") {
		requireNoError(t, err)
		grantCount++
	}
	if grantCount != expectedGrantCount {
		t.Errorf("the export has grantCount=%d, expected %d", grantCount, expectedGrantCount)
	}
}

func (fixture *fixture) checkIDWithSlash() {
	const id = "@fra/1:a//b c%"
	requireNoError(fixture.t, fixture.runCLI(fixture.t.Context(), "grant", "create", "show", "1", "--id", id))
	status, body, err := fixture.sendRequest(http.MethodGet, fixture.balancerURL+"/v1/grants/"+url.PathEscape(id), "")
	if status != http.StatusOK || !strings.Contains(body, id) {
		fixture.t.Errorf("reading id=%q gave status=%d body=%s error=%v", id, status, body, err)
	}
}

// checkHeartbeatsAreNotBuffered needs a site without a quorum, where a batch gets only heartbeats until its timeout.
func (fixture *fixture) checkHeartbeatsAreNotBuffered() {
	const minLeadTime = 250 * time.Millisecond
	fixture.http.CloseIdleConnections()
	response, err := fixture.openResponse(http.MethodPost, fixture.balancerURL+"/v1/batch", `{"requests":[{"op":"grant","id":"a","pool":"show","quantity":1}]}`)
	requireNoError(fixture.t, err)
	defer response.Body.Close()
	_, err = io.CopyN(io.Discard, response.Body, 1)
	requireNoError(fixture.t, err)
	firstByteAt := time.Now()
	body, err := io.ReadAll(response.Body)
	if leadTime := time.Since(firstByteAt); err != nil || leadTime < minLeadTime {
		fixture.t.Errorf("the first heartbeat had leadTime=%v before body=%q error=%v, expected at least %v", leadTime, body, err, minLeadTime)
	}
}
