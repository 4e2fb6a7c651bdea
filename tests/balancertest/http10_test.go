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
			t.Run(configName+" "+host, func(t *testing.T) {
				checkHTTP10Status(t, configName, host, "GET /v1/pools/show/grants", "", http.StatusHTTPVersionNotSupported)
			})
		}
	}
}

func checkHTTP10Status(t *testing.T, configName, host, target, body string, expectedStatus int) {
	fixture := startNodes(t)
	fixture.startBalancer("../../deploy/"+configName, host)
	fixture.fillPool(1000)
	address := net.JoinHostPort(host, fixture.port)
	conn, err := tls.Dial("tcp", address, fixture.tlsConfig)
	requireNoError(t, err)
	defer conn.Close()
	requireNoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	fmt.Fprintf(conn, "%s HTTP/1.0\r\nHost: %s\r\nAuthorization: Bearer %s\r\n\r\n%s", target, address, fixture.token, body)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	requireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != expectedStatus {
		t.Errorf("status=%d, expected %d", response.StatusCode, expectedStatus)
	}
}

// Without its body, the release would return every unit.
func TestHTTP10ReleaseWithoutLengthIsRefused(t *testing.T) {
	for _, configName := range []string{"nginx.conf", "haproxy.cfg"} {
		t.Run(configName, func(t *testing.T) {
			checkHTTP10Status(t, configName, terminationHost, "POST /v1/grants/order/releases", `{"id":"refund","quantity":1}`, http.StatusBadRequest)
		})
	}
}
