//go:build balancers

package balancertest

import (
	"errors"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// startNginxWithStub replaces every node with handleRequest.
func startNginxWithStub(t *testing.T, handleRequest http.HandlerFunc) *fixture {
	fixture := startNodes(t)
	fixture.startBalancer("../../deploy/nginx.conf", terminationHost)
	stub := &http.Server{ReadHeaderTimeout: time.Minute, Handler: handleRequest}
	t.Cleanup(func() { stub.Close() })
	certificatePath := filepath.Join(fixture.directory, "credentials/nodes/fra-0.pem")
	for _, node := range fixture.deployment.ListNodes() {
		requireNoError(t, fixture.deployment.KillNode(node))
		listener, err := net.Listen("tcp", strings.TrimPrefix(node.URL, "https://"))
		requireNoError(t, err)
		go func() { _ = stub.ServeTLS(listener, certificatePath, certificatePath) }()
	}
	return fixture
}

// The stub's export exceeds every socket buffer, and ends without the last chunk, like that of a node that dies.
func TestNginxDrainsExportAndReportsItsTruncation(t *testing.T) {
	const exportSize = 64 << 20
	writeErrors := make(chan error, 1)
	fixture := startNginxWithStub(t, func(output http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Escrowd-Buffers-Exports") == "" {
			output.Header().Set("X-Accel-Buffering", "no")
		}
		_, err := output.Write(make([]byte, exportSize))
		writeErrors <- errors.Join(err, http.NewResponseController(output).Flush())
		panic(http.ErrAbortHandler)
	})
	fixture.http.Timeout = 2 * startTimeout
	response, err := fixture.openResponse(http.MethodGet, fixture.balancerURL+"/v1/pools/show/grants", "")
	requireNoError(t, err)
	defer response.Body.Close()
	select {
	case err := <-writeErrors:
		requireNoError(t, err)
	case <-time.After(startTimeout):
		t.Fatal("the node's write waits for the caller, whose progress nginx's receive buffer hides")
	}
	if size, err := io.Copy(io.Discard, response.Body); err == nil || size < exportSize/2 {
		t.Errorf("got size=%d and err=%v, expected most of exportSize=%d and then an error", size, err, exportSize)
	}
}
