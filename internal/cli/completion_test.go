package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"testing"
)

func TestCompletionOffersOnlyNamesThatShellsReadLiterally(t *testing.T) {
	expected := []string{"show-1", "a/b.c_d:e", "münchen", "東京", "tour@2027+vip"}
	names := slices.Concat(expected, []string{"--url=http://other", "-h", "@splat", "a\u2018b", "a\u00a0b", "a\u202eb"})
	for _, character := range "`$;&|<>(){}[]*?!#~^%=,'\"\\ \t\n\x1b" {
		names = append(names, "a"+string(character)+"b")
	}
	var pools []map[string]string
	for _, name := range names {
		pools = append(pools, map[string]string{"name": name})
	}
	nodeURL, err := url.Parse(startScriptedNode(t, nil))
	requireNoError(t, err)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/v1/pools" {
			httputil.NewSingleHostReverseProxy(nodeURL).ServeHTTP(writer, request)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(map[string]any{"pools": pools, "complete": true})
	}))
	defer server.Close()
	var output strings.Builder
	root := NewRootCommand()
	root.SetArgs([]string{"__complete", "pool", "get", "--url", server.URL, ""})
	root.SetOut(&output)
	root.SetErr(&strings.Builder{})
	requireNoError(t, root.ExecuteContext(t.Context()))
	if expectedOutput := strings.Join(expected, "\n") + "\n:4\n"; output.String() != expectedOutput {
		t.Errorf("output=%q, expected %q", &output, expectedOutput)
	}
}
