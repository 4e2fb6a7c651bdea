package client

import (
	"context"
	"crypto/tls"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/escrowd/escrowd/internal/base/resolver"
)

const (
	// maxHTTPConnections is per node, for the calls that do not use a stream.
	maxHTTPConnections      = 96
	maxIdleEventConnections = 256
	httpIdleTimeout         = 50 * time.Second
	// exportReceiveBufferSize keeps a slow reader's progress visible to the node. The kernel would grow the buffer to
	// megabytes, and reopen the TCP window only in steps that outlast the node's write timeout.
	exportReceiveBufferSize = 32 << 10
)

// ConnectionPool holds a replaceable TLS configuration, and the connections of the calls that do not use a stream.
// Clients with different tokens can share one. It is safe for concurrent use.
type ConnectionPool struct {
	current atomic.Pointer[transportSet]
	// handshakeDuration is that of the latest TLS handshake of a call.
	handshakeDuration atomic.Int64
	// roundTrip is the shortest time from a request to its response, or 0 before the first. That reads the layout, which waits for nothing.
	roundTrip atomic.Int64
	// hostRoundTrips has a roundTrip, as an *atomic.Int64, for the host of each URL.
	hostRoundTrips sync.Map
}

// transportSet is immutable.
type transportSet struct {
	tlsConfig *tls.Config
	// exports has its own connections, because their readers may keep them for minutes.
	calls, exports *http.Transport
	// events has no limit, since each long poll keeps a connection, and one that waited for another would get its events late.
	events *http.Transport
	// batches has no limit beyond maxBatchesPerLink, or the blocked batches of several classes would take every connection.
	batches *http.Transport
	// probes has its own connections, so that a probe never waits for a call to free one.
	probes *http.Transport
}

// NewConnectionPool returns an empty pool. A nil config trusts the system's authorities.
func NewConnectionPool(config *tls.Config) *ConnectionPool {
	pool := &ConnectionPool{}
	pool.current.Store(newTransportSet(config))
	return pool
}

func newTransportSet(config *tls.Config) *transportSet {
	config = cloneTLSConfig(config)
	transport := &http.Transport{
		DialContext: (&resolver.Dialer{Timeout: nodeConnectionTimeout}).DialContext, TLSClientConfig: config, TLSHandshakeTimeout: nodeConnectionTimeout,
		MaxConnsPerHost: maxHTTPConnections, MaxIdleConnsPerHost: maxHTTPConnections, IdleConnTimeout: httpIdleTimeout, DisableCompression: true,
	}
	events := transport.Clone()
	events.MaxConnsPerHost, events.MaxIdleConnsPerHost = 0, maxIdleEventConnections
	exports := transport.Clone()
	exports.DialContext = (&resolver.Dialer{Timeout: nodeConnectionTimeout, Control: limitReceiveBuffer}).DialContext
	return &transportSet{tlsConfig: config, calls: transport, events: events, batches: events.Clone(), exports: exports, probes: transport.Clone()}
}

// limitReceiveBuffer must precede the TCP handshake, or the kernel drops data inside the window that it has advertised.
func limitReceiveBuffer(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) { setReceiveBuffer(syscall.SetsockoptInt, descriptor) })
}

// setReceiveBuffer is generic because the type of a descriptor differs on Windows.
func setReceiveBuffer[Descriptor ~int | ~uintptr](setOption func(Descriptor, int, int, int) error, descriptor uintptr) {
	_ = setOption(Descriptor(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, exportReceiveBufferSize) // The default size suits all but slow readers.
}

func (pool *ConnectionPool) sendRequest(request *http.Request) (*http.Response, error) {
	transports := pool.current.Load()
	// Following a redirect would turn a write into a GET, whose success says nothing about the write.
	sender := http.Client{Transport: transports.calls, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	switch path := request.URL.EscapedPath(); {
	case request.Method == http.MethodGet && strings.HasSuffix(path, exportSuffix):
		sender.Transport = transports.exports
	case strings.HasSuffix(path, eventsPath):
		sender.Transport = transports.events
	case strings.HasSuffix(path, batchPath):
		sender.Transport = transports.batches
	}
	return sender.Do(request.WithContext(pool.measureRoundTrip(pool.measureHandshakes(request.Context()), request.URL.Host)))
}

func (pool *ConnectionPool) measureHandshakes(ctx context.Context) context.Context {
	var startedAt atomic.Pointer[time.Time] // The dials of one request can overlap.
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		TLSHandshakeStart: func() { startedAt.Store(new(time.Now())) },
		TLSHandshakeDone: func(_ tls.ConnectionState, err error) {
			if err == nil && ctx.Err() == nil { // An abandoned dial may have waited for a paused node.
				pool.handshakeDuration.Store(int64(time.Since(*startedAt.Load())))
			}
		},
	})
}

func (pool *ConnectionPool) measureRoundTrip(ctx context.Context, host string) context.Context {
	var connectedAt atomic.Int64
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(httptrace.GotConnInfo) { connectedAt.Store(int64(readClock())) },
		GotFirstResponseByte: func() {
			// A concurrent sample can overwrite a shorter one, which the next response corrects.
			sample := int64(readClock()) - connectedAt.Load()
			for _, roundTrip := range []*atomic.Int64{&pool.roundTrip, pool.getHostRoundTrip(host)} {
				if shortest := roundTrip.Load(); shortest == 0 || sample < shortest {
					roundTrip.Store(max(sample, 1))
				}
			}
		},
	})
}

func (pool *ConnectionPool) getHostRoundTrip(host string) *atomic.Int64 {
	roundTrip, _ := pool.hostRoundTrips.LoadOrStore(host, new(atomic.Int64))
	return roundTrip.(*atomic.Int64) //nolint:forcetypeassert // No other type is stored.
}

// scaleTimeout raises timeout to twice the round trip. A shorter one would fail the first attempt of every call to a distant
// node, which masks a refusal of the second.
func (pool *ConnectionPool) scaleTimeout(timeout time.Duration) time.Duration {
	return scaleByRoundTrip(timeout, &pool.roundTrip)
}

func scaleByRoundTrip(timeout time.Duration, roundTrip *atomic.Int64) time.Duration {
	return max(timeout, min(2*time.Duration(roundTrip.Load()), maxResponseTimeout))
}

// SetTLS applies config to every later connection, streams included. Open streams and calls in progress continue.
func (pool *ConnectionPool) SetTLS(config *tls.Config) {
	pool.current.Swap(newTransportSet(config)).closeIdleConnections()
}

// CloseIdleConnections closes the connections that no call is using.
func (pool *ConnectionPool) CloseIdleConnections() { pool.current.Load().closeIdleConnections() }

func (transports *transportSet) closeIdleConnections() {
	transports.calls.CloseIdleConnections()
	transports.exports.CloseIdleConnections()
	transports.events.CloseIdleConnections()
	transports.batches.CloseIdleConnections()
	transports.probes.CloseIdleConnections()
}

// CheckReadiness returns nil if the node at baseURL is ready. It needs no token, and does not retry.
func (pool *ConnectionPool) CheckReadiness(ctx context.Context, baseURL string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(baseURL, "/")+"/readyz", nil)
	if err != nil {
		return err
	}
	response, err := pool.current.Load().probes.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if err := checkResponse(response, contentTypeJSON); err != nil {
		return err
	}
	return decodeDocument(response, &struct{}{})
}
