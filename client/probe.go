package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"net/http/httptrace"
	"time"
)

// A node may take seconds over an HTTP call that waits for other sites, so the call's timeout is long. Probes
// tell such a node from a paused one much sooner.
const (
	probeInterval = minResponseTimeout
	// minProbeTimeout doubles with each attempt, so that a call to distant or slow nodes ends too.
	minProbeTimeout = 500 * time.Millisecond
	// maxProbesPerWait keeps many idle long polls from loading their node with probes.
	maxProbesPerWait = 8
)

// startProbes calls cancelAttempt if the node at baseURL leaves a probe without a response, until stop is called.
// waitTime is that of a long poll, or 0.
func (client *Client) startProbes(ctx context.Context, baseURL string, waitTime time.Duration, attemptCount int, cancelAttempt context.CancelFunc) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	go func() {
		for {
			select {
			case <-time.After(max(probeInterval, waitTime/maxProbesPerWait)):
			case <-ctx.Done():
				return
			}
			timeout := client.connections.scaleTimeout(doubleUpTo(minProbeTimeout, maxCallTimeout, attemptCount))
			if err := client.shareProbe(baseURL, timeout); errors.Is(err, context.DeadlineExceeded) && !hasEnded(ctx) {
				cancelAttempt()
			}
		}
	}()
	return stop
}

// verifyRoundTrip takes a second sample if the first would raise the timeouts. One slow response would otherwise delay
// failovers until the next read of the layout.
func (client *Client) verifyRoundTrip() {
	if timeout := client.connections.scaleTimeout(minResponseTimeout); timeout > minResponseTimeout {
		_ = client.probeNode(client.lifetime, client.httpTarget.Load().url, timeout) // The first sample remains.
	}
}

// shareProbe joins the probe in progress, which outlasts its callers. One for each call would need a connection, and close
// it when the call ends. Their TLS handshakes would then slow the calls further.
func (client *Client) shareProbe(baseURL string, timeout time.Duration) error {
	_, err, _ := client.probes.Do(baseURL+" "+timeout.String(), func() (any, error) { return nil, client.probeNode(client.lifetime, baseURL, timeout) })
	return err
}

// probeNode accepts a response of any status. timeout applies to each round trip, of which a new connection needs three.
func (client *Client) probeNode(ctx context.Context, baseURL string, timeout time.Duration) error {
	request, err := client.makeRequest(ctx, http.MethodHead, baseURL+"/healthz", nil, nil)
	if err != nil {
		return err
	}
	// After a failover, the node can be far more distant than the nearest.
	timeout = scaleByRoundTrip(timeout, client.connections.getHostRoundTrip(request.URL.Host))
	ctx, cancel := context.WithCancelCause(client.connections.measureRoundTrip(request.Context(), request.URL.Host))
	defer cancel(nil)
	timer := time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	defer timer.Stop()
	handshakeTimeout := max(timeout, 2*min(timeout, time.Duration(client.connections.handshakeDuration.Load()))) // A TCP proxy adds its own round trip.
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		ConnectDone:      func(string, string, error) { timer.Reset(handshakeTimeout) },
		TLSHandshakeDone: func(tls.ConnectionState, error) { timer.Reset(timeout) },
	})
	response, err := client.connections.current.Load().probes.RoundTrip(request.WithContext(ctx))
	if err != nil {
		return err
	}
	return response.Body.Close()
}
