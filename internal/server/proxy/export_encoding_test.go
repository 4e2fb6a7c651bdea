package proxy

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/base/linestream"
	"github.com/escrowd/escrowd/internal/server/httpapi"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

func TestExportSurvivesCompressingBalancer(t *testing.T) {
	var expected strings.Builder
	for index := range 1000 {
		fmt.Fprintf(&expected, "{\"id\":\"@fra:order-%d\"}\n", index*index)
	}
	nodeURL, err := url.Parse(startNode(t, nil, apitest.RespondWithSuccess).baseURL)
	if err != nil {
		t.Fatal(err)
	}
	routes := http.NewServeMux()
	routes.Handle("/", httputil.NewSingleHostReverseProxy(nodeURL))
	routes.HandleFunc("/v1/pools/show/grants", func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", httpapi.ContentTypeJSONLines)
		body := []byte(expected.String() + string(linestream.HeartbeatByte))
		if request.Header.Get("Accept-Encoding") == "gzip" {
			writer.Header().Set("Content-Encoding", "gzip")
			var compressed bytes.Buffer
			compressor := gzip.NewWriter(&compressed)
			_, _ = compressor.Write(body)
			_ = compressor.Close()
			body = compressed.Bytes()
		}
		_, _ = writer.Write(body)
	})
	balancer := httptest.NewServer(routes)
	t.Cleanup(balancer.Close)
	proxy := startProxy(t, Config{Endpoints: []string{balancer.URL}})
	// The transport sends Accept-Encoding: gzip, and decompresses the response.
	response, err := proxy.client.Do(proxy.makeRequest("GET /v1/pools/show/grants", http.NoBody))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); err != nil || string(body) != expected.String() {
		t.Errorf("got status=%d size=%d err=%v, expected the export of size=%d", response.StatusCode, len(body), err, expected.Len())
	}
}
