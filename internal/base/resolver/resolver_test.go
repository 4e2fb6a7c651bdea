package resolver

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// testHost is a name of httptest's certificate.
const testHost = "example.com."

// mockNameServer replaces every name server with a pipe. getBehavior receives the time since the first query.
func mockNameServer(t *testing.T, getBehavior func(elapsed time.Duration) (delay time.Duration, isKnown bool)) context.Context {
	original, startedAt := net.DefaultResolver, time.Now()
	t.Cleanup(func() { net.DefaultResolver = original })
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		clientEnd, serverEnd := net.Pipe()
		delay, isKnown := getBehavior(time.Since(startedAt))
		go serveQuery(t.Context(), serverEnd, delay, isKnown)
		return clientEnd, nil
	}}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	t.Cleanup(cancel)
	return ctx
}

func serveQuery(ctx context.Context, conn net.Conn, delay time.Duration, isKnown bool) {
	const headerSize, typeA, nameError = 12, 1, 3
	defer conn.Close()
	var size uint16
	if binary.Read(conn, binary.BigEndian, &size) != nil {
		return
	}
	query := make([]byte, size)
	if _, err := io.ReadFull(conn, query); err != nil {
		return
	}
	select {
	case <-time.After(delay):
	case <-ctx.Done():
	}
	nameEnd := headerSize + slices.Index(query[headerSize:], 0)
	response := slices.Concat(query[:2], []byte{0x85, 0x80, 0, 1, 0, 0, 0, 0, 0, 0}, query[headerSize:nameEnd+5])
	if !isKnown {
		response[3] |= nameError
	} else if query[nameEnd+2] == typeA {
		response[7] = 1
		response = append(response, 0xc0, headerSize, 0, typeA, 0, 1, 0, 0, 0, 5, 0, 4, 127, 0, 0, 1)
	}
	_, _ = conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(response))), response...))
}

func dropFirstQueries(elapsed time.Duration) (delay time.Duration, isKnown bool) {
	if elapsed < hedgeDelay {
		return time.Hour, true
	}
	return 0, true
}

func TestDialWaitsForNoDeadNameServer(t *testing.T) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	_, port, _ := net.SplitHostPort(server.Listener.Addr().String())
	var socketCount atomic.Int32
	dialer := Dialer{Control: func(string, string, syscall.RawConn) error {
		socketCount.Add(1)
		return nil
	}}
	config := server.Client().Transport.(*http.Transport).TLSClientConfig
	conn, err := dialer.DialTLS(mockNameServer(t, dropFirstQueries), "tcp", net.JoinHostPort(testHost, port), config)
	if err != nil || socketCount.Load() != 1 {
		t.Fatalf("err=%v socketCount=%d, expected nil and 1", err, socketCount.Load())
	}
	conn.Close()
}

func TestLookupReturnsTheFirstAddressesOrTheDefaultResolversError(t *testing.T) {
	for name, test := range map[string]struct {
		getBehavior func(time.Duration) (time.Duration, bool)
		isFound     bool
	}{
		"dead first server": {dropFirstQueries, true},
		"unknown name":      {func(time.Duration) (time.Duration, bool) { return 0, false }, false},
		"only the slow first server knows the name": {func(elapsed time.Duration) (time.Duration, bool) {
			if elapsed < hedgeDelay {
				return 2 * hedgeDelay, true
			}
			return 0, false
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			addresses, err := LookupHost(mockNameServer(t, test.getBehavior), testHost)
			lookupErr, _ := errors.AsType[*net.DNSError](err)
			if test.isFound && !slices.Equal(addresses, []string{"127.0.0.1"}) || !test.isFound && (lookupErr == nil || !lookupErr.IsNotFound) {
				t.Errorf("addresses=%v err=%v, expected isFound=%t", addresses, err, test.isFound)
			}
		})
	}
}

// With the option rotate, each lookup starts at another server.
func TestEachNameServerIsAskedByOneResolver(t *testing.T) {
	var dialed []string
	servers := []string{"first", "second", "third"}
	base := &net.Resolver{Dial: func(_ context.Context, _, address string) (net.Conn, error) {
		dialed = append(dialed, address)
		return nil, io.EOF
	}}
	for index, resolver := range newSingleServerResolvers(base) {
		for _, address := range slices.Concat(servers[index:], servers[:index]) {
			_, _ = resolver.Dial(t.Context(), "udp", address)
		}
	}
	if !slices.Equal(dialed, servers) {
		t.Errorf("dialed=%v, expected %v", dialed, servers)
	}
}
