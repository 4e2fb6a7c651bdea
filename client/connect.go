package client

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/linestream"
)

// layoutResponse is one endpoint's response to the first read of the layout.
type layoutResponse struct {
	callResult
	cluster Cluster
	// site is that of the responding node.
	site string
	err  error
}

// findFirstLayout returns the layout of the earliest listed endpoint that responds within timeout. If the first does not
// at once, all others are asked concurrently, so the wait does not grow with the number of unresponsive endpoints.
func (client *Client) findFirstLayout(ctx context.Context, timeout time.Duration) layoutResponse {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	hedgeContext, startOthers := context.WithTimeout(ctx, minResponseTimeout)
	defer startOthers()
	responses := make([]chan layoutResponse, len(client.endpoints))
	for index, endpoint := range client.endpoints {
		responses[index] = make(chan layoutResponse, 1)
		go func() {
			if index > 0 {
				<-hedgeContext.Done()
			}
			responses[index] <- client.requestLayout(ctx, endpoint, timeout)
		}()
	}
	var retryableErr, unexpectedErr error
	for _, pending := range responses {
		switch response := <-pending; {
		case isRetryable(response.err):
			retryableErr = cmp.Or(retryableErr, response.err)
		case isEndpointMisconfigured(response.err):
			unexpectedErr = cmp.Or(unexpectedErr, response.err)
		default:
			cancel() // Before the deferred startOthers.
			return response
		}
		startOthers()
	}
	if retryableErr != nil && unexpectedErr != nil {
		return layoutResponse{err: fmt.Errorf("%w; at another endpoint: %s", retryableErr, unexpectedErr.Error())}
	}
	return layoutResponse{err: cmp.Or(retryableErr, unexpectedErr)}
}

func (client *Client) requestLayout(ctx context.Context, endpoint string, timeout time.Duration) (response layoutResponse) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response.callResult, response.err = client.exchangeJSON(ctx, endpoint,
		call{method: http.MethodGet, path: "/v1/cluster", header: http.Header{linestream.SubsetHeader: {"new"}}, output: &response.cluster})
	cluster := &response.cluster
	if index := slices.IndexFunc(cluster.Nodes, func(node Node) bool { return node.Name == cluster.Node }); index >= 0 {
		response.site = cluster.Nodes[index].Site
	} else if response.err == nil {
		response.err = makeUnavailableError("", "node=%q at url=%s has been removed from the cluster", cluster.Node, endpoint)
	}
	return response
}
