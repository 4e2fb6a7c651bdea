package proxy

import (
	"net/http"
	"sort"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/testing/apitest"
)

// The proxy's own headers are longer than the caller's. See journal/bug-proxy-expands-relayed-query.md.
func TestProxyHasTheHeaderLimitOfANode(t *testing.T) {
	node := startNode(t, nil, apitest.RespondWithSuccess)
	proxy := startProxy(t, Config{Endpoints: []string{node.baseURL}})
	node.client = proxy.client
	makeCall := func(length int) string { return "GET /v1/events?cursor=" + strings.Repeat("a", length) }
	sendCall := func(target caller, length int) int {
		return target.sendCall(makeCall(length), "", "User-Agent: a", "Accept-Encoding: *").Status
	}
	maxLength := sort.Search(32<<10, func(length int) bool { return sendCall(node.caller, length) == http.StatusRequestHeaderFieldsTooLarge }) - 1
	if status, expected := sendCall(proxy.caller, maxLength), sendCall(node.caller, maxLength); status != expected {
		t.Errorf("the proxy responded with status=%d to a cursor of length=%d, expected the node's status=%d", status, maxLength, expected)
	}
	if status := sendCall(proxy.caller, maxLength+1); status != http.StatusRequestHeaderFieldsTooLarge || maxLength > 16<<10 || maxLength < 16<<10-200 {
		t.Errorf("the proxy responded with status=%d beyond maxLength=%d, expected 431 just below 16 KiB", status, maxLength)
	}
}
