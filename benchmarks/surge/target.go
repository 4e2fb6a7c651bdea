package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/valyala/fasthttp"
)

const (
	// avoidancePeriod is how long callers prefer other nodes after a try without a response.
	avoidancePeriod = time.Second
	// ipBindAddressNoPort is Linux's IP_BIND_ADDRESS_NO_PORT. Without it, bind searches all ports of the address.
	ipBindAddressNoPort = 24
)

var errNotConnected = errors.New("the dial or the handshake failed")

// access is empty for a cluster without credentials.
type access struct{ CAFile, TokenFile string }

func (access access) loadCredentials() (config *tls.Config, token string, err error) {
	if access.CAFile == "" {
		return nil, "", nil
	}
	authority, authorityErr := os.ReadFile(access.CAFile)
	tokenText, tokenErr := os.ReadFile(access.TokenFile)
	config = &tls.Config{RootCAs: x509.NewCertPool(), ClientSessionCache: tls.NewLRUClientSessionCache(0)}
	config.RootCAs.AppendCertsFromPEM(authority)
	return config, strings.TrimSpace(string(tokenText)), errors.Join(authorityErr, tokenErr)
}

// target is a pool of connections to one address. Calls queue in order for its slots, and dial if no connection is idle.
type target struct {
	address, authorization string
	dialer                 net.Dialer
	tlsConfig              *tls.Config

	mutex           sync.Mutex
	freeSlotCount   int
	idleConnections []*connection
	queuedCalls     []call
	failedAt        time.Time
}

type connection struct {
	net.Conn
	socket        *net.TCPConn
	reader        *bufio.Reader
	request, body []byte
}

func newTarget(address string, plan plan) (*target, error) {
	config, token, err := plan.Access.loadCredentials()
	// Each worker has its own source address, and thus its own ephemeral ports.
	target := &target{address: address, tlsConfig: config, freeSlotCount: plan.MaxConnectionCount, dialer: net.Dialer{
		Timeout: plan.TryTimeout, KeepAlive: -1, LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 18, byte(1+plan.WorkerIndex))},
		Control: func(_, _ string, raw syscall.RawConn) error {
			return raw.Control(func(descriptor uintptr) {
				_ = syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_IP, ipBindAddressNoPort, 1)
			})
		},
	}}
	if config != nil {
		config.ServerName, _, _ = net.SplitHostPort(address)
		target.authorization = "Authorization: Bearer " + token + "\r\n"
	}
	return target, err
}

func (target *target) isPreferred() bool {
	target.mutex.Lock()
	defer target.mutex.Unlock()
	return target.freeSlotCount > 0 && time.Since(target.failedAt) > avoidancePeriod
}

func (target *target) takeSlotOrQueue(next call) (hasSlot bool) {
	target.mutex.Lock()
	defer target.mutex.Unlock()
	if target.freeSlotCount == 0 {
		target.queuedCalls = append(target.queuedCalls, next)
		return false
	}
	target.freeSlotCount--
	return true
}

func (target *target) takeQueuedCallOrReleaseSlot() (next call, hasCall bool) {
	target.mutex.Lock()
	defer target.mutex.Unlock()
	if len(target.queuedCalls) == 0 {
		target.freeSlotCount++
		return call{}, false
	}
	next, target.queuedCalls = target.queuedCalls[0], target.queuedCalls[1:]
	return next, true
}

// openConnections ignores failures, since a call dials when it finds no connection.
func (target *target) openConnections(count int) {
	for range count {
		if conn, err := target.dialConnection(); err == nil {
			target.idleConnections = append(target.idleConnections, conn)
		}
	}
}

func (target *target) takeConnection() (*connection, error) {
	target.mutex.Lock()
	lastIndex := len(target.idleConnections) - 1
	if lastIndex < 0 {
		target.mutex.Unlock()
		return target.dialConnection()
	}
	defer target.mutex.Unlock()
	conn := target.idleConnections[lastIndex]
	target.idleConnections = target.idleConnections[:lastIndex]
	return conn, nil
}

func (target *target) dialConnection() (*connection, error) {
	ctx, cancel := context.WithTimeout(context.Background(), target.dialer.Timeout)
	defer cancel()
	dialed, err := target.dialer.DialContext(ctx, "tcp", target.address)
	if err != nil {
		return nil, errNotConnected
	}
	conn := &connection{Conn: dialed, socket: dialed.(*net.TCPConn)}
	_ = conn.socket.SetLinger(0) // Sockets in TIME_WAIT would exhaust the ephemeral ports.
	if target.tlsConfig != nil {
		secured := tls.Client(dialed, target.tlsConfig)
		if conn.Conn = secured; secured.HandshakeContext(ctx) != nil {
			_ = dialed.Close()
			return nil, errNotConnected
		}
	}
	conn.reader = bufio.NewReaderSize(conn, 1024)
	return conn, nil
}

func (target *target) sendRequest(current *call, isHold bool) (status int, err error) {
	response := fasthttp.AcquireResponse()
	defer fasthttp.ReleaseResponse(response)
	conn, err := target.takeConnection()
	if err == nil {
		current.wasSent = true
		conn.formatRequest(current, isHold, target.authorization)
		_ = conn.SetDeadline(time.Now().Add(target.dialer.Timeout)) // A failure shows in the write.
		if _, err = conn.Write(conn.request); err == nil {
			err = response.Read(conn.reader)
		}
		if err != nil || response.ConnectionClose() {
			_ = conn.socket.Close()
		}
	}
	target.mutex.Lock()
	defer target.mutex.Unlock()
	if err != nil {
		target.failedAt = time.Now()
	} else if !response.ConnectionClose() {
		target.idleConnections = append(target.idleConnections, conn)
	}
	return response.StatusCode(), err
}

func (conn *connection) formatRequest(current *call, isHold bool, authorization string) {
	conn.body = conn.body[:0]
	switch current.kind {
	case kindRead:
		conn.request = fmt.Appendf(conn.request[:0], "GET /v1/pools/%s", formatPoolName(current.poolIndex))
	case kindConfirm:
		conn.request = fmt.Appendf(conn.request[:0], "POST /v1/grants/@fra:%036x/confirm", current.id)
	default:
		conn.request = append(conn.request[:0], "POST /v1/grants"...)
		conn.body = fmt.Appendf(conn.body, `{"id":"@fra:%036x","pool":"%s","quantity":1`, current.id, formatPoolName(current.poolIndex))
		if isHold {
			conn.body = append(conn.body, `,"ttl_ms":600000`...)
		}
		conn.body = append(conn.body, '}')
	}
	conn.request = fmt.Appendf(conn.request, " HTTP/1.1\r\nHost: localhost\r\n%sContent-Length: %d\r\n\r\n%s", authorization, len(conn.body), conn.body)
}

func formatTryResult(status int, err error) string {
	switch {
	case err == nil:
		return strconv.Itoa(status)
	case errors.Is(err, errNotConnected):
		return resultNotConnected
	}
	return "no_response"
}
