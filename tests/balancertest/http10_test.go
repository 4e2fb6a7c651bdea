//go:build balancers

package balancertest

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

func TestTruncatedHTTP10ExportNeverEndsLikeAWholeOne(t *testing.T) {
	for _, configName := range []string{"nginx.conf", "haproxy.cfg"} {
		t.Run(configName, func(t *testing.T) { checkTruncatedHTTP10Export(t, configName, terminationHost) })
	}
}

func TestKnownBugPassthroughHidesTheResetOfAnHTTP10Export(t *testing.T) {
	knownbug.ExpectFailure(t, "ended without a reset", func(t *testing.T) { checkTruncatedHTTP10Export(t, "nginx.conf", passthroughHost) })
}

func checkTruncatedHTTP10Export(t *testing.T, configName, host string) {
	fixture := startNodes(t)
	fixture.startBalancer("../../deploy/"+configName, host)
	fixture.fillPool(40_000) // The export exceeds the buffers on its path.
	address := net.JoinHostPort(host, fixture.port)
	conn, err := tls.DialWithDialer(&net.Dialer{Control: limitReceiveBuffer}, "tcp", address, fixture.tlsConfig)
	requireNoError(t, err)
	defer conn.Close()
	requireNoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	fmt.Fprintf(conn, "GET /v1/pools/show/grants HTTP/1.0\r\nHost: %s\r\nAuthorization: Bearer %s\r\n\r\n", address, fixture.token)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	requireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode == http.StatusHTTPVersionNotSupported {
		return
	}
	for _, node := range fixture.deployment.ListNodes() {
		requireNoError(t, fixture.deployment.KillNode(node))
	}
	if body, err := io.ReadAll(response.Body); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("an export with status=%d ended without a reset: lineCount=%d error=%v", response.StatusCode, strings.Count(string(body), "\n"), err)
	}
}
