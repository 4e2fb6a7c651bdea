//go:build balancers

package balancertest

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"
)

// An HTTP/1.0 caller could not tell a truncated export from a whole one.
func TestHTTP10ExportIsRefusedInEveryMode(t *testing.T) {
	for _, configName := range []string{"nginx.conf", "haproxy.cfg"} {
		for _, host := range []string{terminationHost, passthroughHost} {
			t.Run(configName+" "+host, func(t *testing.T) { checkHTTP10ExportIsRefused(t, configName, host) })
		}
	}
}

func checkHTTP10ExportIsRefused(t *testing.T, configName, host string) {
	fixture := startNodes(t)
	fixture.startBalancer("../../deploy/"+configName, host)
	fixture.fillPool(1000)
	address := net.JoinHostPort(host, fixture.port)
	conn, err := tls.Dial("tcp", address, fixture.tlsConfig)
	requireNoError(t, err)
	defer conn.Close()
	requireNoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	fmt.Fprintf(conn, "GET /v1/pools/show/grants HTTP/1.0\r\nHost: %s\r\nAuthorization: Bearer %s\r\n\r\n", address, fixture.token)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	requireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusHTTPVersionNotSupported {
		t.Errorf("status=%d, expected 505", response.StatusCode)
	}
}
