// Package resolver dials and looks up DNS names without waiting for a dead name server. The system's resolver asks one server
// at a time and gives each 5 s, which outlasts the timeout of a connection attempt, and the next attempt starts at the same server.
package resolver

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// hedgeDelay is the time after which a pending lookup is repeated at every name server.
	hedgeDelay = 200 * time.Millisecond
	// maxNameServerCount is the number of resolv.conf's servers that a resolver uses.
	maxNameServerCount = 3
)

var errSuperseded = errors.New("another lookup is responsible")

// Dialer is a net.Dialer with hedged lookups. It ignores Resolver and ControlContext.
type Dialer net.Dialer

// DialContext opens one connection, to the addresses of the first lookup that finds any.
func (dialer *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if _, err := netip.ParseAddrPort(address); err == nil {
		return (*net.Dialer)(dialer).DialContext(ctx, network, address)
	}
	return raceLookups(ctx, func(ctx context.Context, resolver *net.Resolver, claimResult func() bool) (net.Conn, error) {
		attempt := net.Dialer(*dialer)
		attempt.Resolver = resolver
		attempt.ControlContext = func(_ context.Context, network, address string, socket syscall.RawConn) error {
			if !claimResult() {
				return errSuperseded
			}
			if dialer.Control == nil {
				return nil
			}
			return dialer.Control(network, address, socket)
		}
		return attempt.DialContext(ctx, network, address)
	})
}

// DialTLS adds a handshake within the same Timeout, unless config is nil.
func (dialer *Dialer) DialTLS(ctx context.Context, network, address string, config *tls.Config) (net.Conn, error) {
	if dialer.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, dialer.Timeout)
		defer cancel()
	}
	socket, err := dialer.DialContext(ctx, network, address)
	if err != nil || config == nil {
		return socket, err
	}
	if config.ServerName == "" {
		config = config.Clone()
		config.ServerName, _, _ = net.SplitHostPort(address) // The dial has validated address.
	}
	conn := tls.Client(socket, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = socket.Close()
		return nil, err
	}
	return conn, nil
}

// LookupHost returns the addresses of the first lookup that finds any.
func LookupHost(ctx context.Context, host string) ([]string, error) {
	return raceLookups(ctx, func(ctx context.Context, resolver *net.Resolver, claimResult func() bool) ([]string, error) {
		addresses, err := resolver.LookupHost(ctx, host)
		if err == nil {
			claimResult()
		}
		return addresses, err
	})
}

// raceLookups returns the result of the first attempt that calls claimResult, which reports whether it was the first.
// Only the default resolver's failure is a result, since a further name server may not know a private name.
func raceLookups[Value any](ctx context.Context, attempt func(ctx context.Context, resolver *net.Resolver, claimResult func() bool) (Value, error)) (Value, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		value Value
		err   error
	}
	var winner atomic.Pointer[net.Resolver]
	results, defaultResolver := make(chan result, 1), net.DefaultResolver
	runAttempt := func(resolver *net.Resolver) {
		claimResult := func() bool { return winner.CompareAndSwap(nil, resolver) || winner.Load() == resolver }
		value, err := attempt(ctx, resolver, claimResult)
		if winner.Load() == resolver || resolver == defaultResolver && claimResult() {
			results <- result{value, err}
		}
	}
	go runAttempt(defaultResolver)
	hedge := time.AfterFunc(hedgeDelay, func() {
		if winner.Load() == nil {
			for _, resolver := range newSingleServerResolvers(defaultResolver) {
				go runAttempt(resolver)
			}
		}
	})
	defer hedge.Stop()
	first := <-results
	return first.value, first.err
}

// newSingleServerResolvers returns resolvers that each ask a different one of the system's name servers, and skip the others.
func newSingleServerResolvers(base *net.Resolver) (resolvers []*net.Resolver) {
	dialServer := base.Dial
	if dialServer == nil {
		dialServer = new(net.Dialer).DialContext
	}
	var mutex sync.Mutex
	var servers []string
	getServerIndex := func(address string) int {
		mutex.Lock()
		defer mutex.Unlock()
		if !slices.Contains(servers, address) {
			servers = append(servers, address)
		}
		return slices.Index(servers, address)
	}
	for index := range maxNameServerCount {
		resolvers = append(resolvers, &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			if getServerIndex(address) != index {
				return nil, errSuperseded
			}
			return dialServer(ctx, network, address)
		}})
	}
	return resolvers
}
