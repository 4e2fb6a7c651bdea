package apitest

import (
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"sync/atomic"
	"testing"
)

// ProxyResponse is a response that a proxy sends without asking a node.
type ProxyResponse struct {
	Status            int
	ContentType, Body string
}

// ProxyResponses lists responses that a caller could mistake for a node's.
var ProxyResponses = map[string]ProxyResponse{
	"permanent redirect": {Status: http.StatusMovedPermanently},
	"temporary redirect": {Status: http.StatusTemporaryRedirect},
	"page":               {http.StatusOK, "text/html", "<html>Sign in</html>"},
	"empty body":         {Status: http.StatusOK},
	"empty object":       {http.StatusCreated, "application/json", "{}"},
	"other document":     {http.StatusOK, "application/json", `{"id":"a","status":200}` + "\n"},
	"no content":         {Status: http.StatusNoContent},
	"other error":        {http.StatusNotFound, "application/json", `{"code":"NotFound"}`},
}

// Proxy terminates TLS in front of a node. Like nginx, it decodes and normalises each path.
type Proxy struct {
	*httptest.Server
	// CAPath is a file with the proxy's certificate.
	CAPath string
	// Response, unless it is nil, replaces every response but that of /v1/cluster, where its Location points.
	Response atomic.Pointer[ProxyResponse]
}

// StartProxy runs a proxy for the node at nodeURL until the test ends.
func StartProxy(t testing.TB, nodeURL string) *Proxy {
	t.Helper()
	target, err := url.Parse(nodeURL)
	if err != nil {
		t.Fatal(err)
	}
	proxy, forwarder := &Proxy{CAPath: filepath.Join(t.TempDir(), "ca.pem")}, httputil.NewSingleHostReverseProxy(target)
	proxy.Server = httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request.URL.Path, request.URL.RawPath = path.Clean(request.URL.Path), ""
		response := proxy.Response.Load()
		if response == nil || request.URL.Path == "/v1/cluster" {
			// Otherwise a streamed response closes the request body while the forwarder still reads it.
			_ = http.NewResponseController(writer).EnableFullDuplex()
			forwarder.ServeHTTP(writer, request)
			return
		}
		writer.Header().Set("Location", "/v1/cluster")
		writer.Header().Set("Content-Type", response.ContentType)
		writer.WriteHeader(response.Status)
		_, _ = io.WriteString(writer, response.Body)
	}))
	t.Cleanup(proxy.Close)
	if err := os.WriteFile(proxy.CAPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: proxy.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	return proxy
}
