//go:build balancers

package balancertest

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// HAProxy interleaves all handshakes, so none ends before its caller's timeout, and each is started again.
func TestKnownBugOneThreadOfHAProxyServesNoBurstOfCallers(t *testing.T) {
	knownbug.ExpectFailure(t, "callers got a grant", func(t *testing.T) {
		const callerCount, attemptTimeout, duration = 3000, time.Second, 12 * time.Second
		fixture := startNodes(t)
		path := filepath.Join(t.TempDir(), "haproxy.cfg")
		requireNoError(t, os.WriteFile(path, []byte(strings.Replace(readFile(t, "../../deploy/haproxy.cfg"), "\nglobal\n", "\nglobal\nnbthread 1\n", 1)), 0o600))
		fixture.startBalancer(path, terminationHost)
		requireNoError(t, fixture.runCLI(t.Context(), "pool", "create", "show", "1000000"))
		fixture.http = &http.Client{Timeout: attemptTimeout, Transport: &http.Transport{
			TLSClientConfig: fixture.tlsConfig, TLSHandshakeTimeout: attemptTimeout, DisableKeepAlives: true,
		}}
		var callers sync.WaitGroup
		var grantCount atomic.Int64
		deadline := time.Now().Add(duration)
		for index := range callerCount {
			callers.Go(func() {
				body := fmt.Sprintf(`{"id":"@fra:%d","pool":"show","quantity":1}`, index)
				for ; time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
					if status, _, _ := fixture.sendRequest(http.MethodPost, fixture.balancerURL+"/v1/grants", body); status == http.StatusCreated {
						grantCount.Add(1)
						return
					}
				}
			})
		}
		if callers.Wait(); grantCount.Load() < callerCount*9/10 {
			t.Errorf("grantCount=%d of %d callers got a grant", grantCount.Load(), callerCount)
		}
	})
}
