package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http/httptrace"
	"testing"
	"testing/synctest"
	"time"
)

func TestProbeTimesOutEachRoundTripOfANewConnection(t *testing.T) {
	for roundTrip, expectsTimeout := range map[time.Duration]bool{minProbeTimeout * 4 / 5: false, minProbeTimeout * 6 / 5: true} {
		synctest.Test(t, func(t *testing.T) {
			client := newClient(Config{}, nil)
			defer client.Close()
			client.connections.current.Load().probes.DialContext = func(ctx context.Context, _, _ string) (net.Conn, error) {
				trace := httptrace.ContextClientTrace(ctx)
				if time.Sleep(roundTrip); trace != nil {
					trace.ConnectDone("tcp", "", nil)
				}
				if time.Sleep(roundTrip); trace != nil {
					trace.TLSHandshakeDone(tls.ConnectionState{}, nil)
				}
				time.Sleep(roundTrip)
				return nil, net.ErrClosed
			}
			if err := client.probeNode(t.Context(), "https://127.0.0.1", minProbeTimeout); errors.Is(err, context.DeadlineExceeded) != expectsTimeout {
				t.Errorf("roundTrip=%v: got err=%v, expectsTimeout=%t", roundTrip, err, expectsTimeout)
			}
			time.Sleep(3 * roundTrip)
		})
	}
}
