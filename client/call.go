package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/escrowd/escrowd/internal/protocol"
	"github.com/escrowd/escrowd/internal/topology"
)

const (
	// minCallTimeout bounds the first attempt of an unbatched call, and doubles up to maxCallTimeout,
	// which outlasts the server's own timeouts.
	minCallTimeout = time.Second
	maxCallTimeout = 16 * time.Second
)

// call is one HTTP request that is not batched.
type call struct {
	method string
	path   string
	// input and output are encoded and decoded as JSON, unless they are nil. Without output, success is 204.
	input  any
	output any
	// selectNode returns the node for the next attempt. The default is any node.
	selectNode func() string
	// minTimeout replaces minCallTimeout for a call that waits for every site.
	minTimeout time.Duration
}

// formatTarget returns the path and query of a call on the pool or grant name. A name that a proxy
// could rewrite in the path goes in the query parameter alias.
func formatTarget(prefix, alias, name, suffix string, parameters ...string) string {
	if !protocol.IsPathSafe(name) {
		name, parameters = protocol.NamePlaceholder, append(parameters, alias+"="+url.QueryEscape(name))
	}
	return strings.TrimSuffix(prefix+url.PathEscape(name)+suffix+"?"+strings.Join(parameters, "&"), "?")
}

// answer holds what a response has besides its body.
type answer struct {
	status   int
	replayed bool
}

func (client *Client) executeCall(ctx context.Context, call call) (result answer, err error) {
	if call.selectNode == nil {
		call.selectNode = client.selectAnyNode
	}
	err = client.retry(ctx, call.method, func(attemptCount int) error {
		timeout := min(max(call.minTimeout, minCallTimeout)<<min(attemptCount, 4), maxCallTimeout)
		attemptContext, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		defer context.AfterFunc(client.lifetime, cancel)()
		url := call.selectNode()
		var err error
		result, err = client.exchangeJSON(attemptContext, url, call)
		if ctx.Err() == nil {
			client.recordResult(url, err)
		}
		return err
	})
	return result, err
}

func (client *Client) selectAnyNode() string {
	siteIndex := 0
	if client.layout != nil {
		siteIndex, _ = client.layout.FindSite(client.site)
	}
	return client.router.selectAnyNode(topology.MakeShardID(siteIndex, 0))
}

// recordResult suspects a node that gave no answer, or that may be cut off from its peers.
func (client *Client) recordResult(url string, err error) {
	problem, isAnswer := errors.AsType[*Error](err)
	if err != nil && (!isAnswer || problem.Is(ErrUnexpectedResponse) || problem.Reason == "home_unreachable" || problem.Reason == "timeout") {
		client.router.addSuspect(url)
	}
}

func (client *Client) exchangeJSON(ctx context.Context, url string, call call) (answer, error) {
	var body []byte
	if call.input != nil {
		var err error
		if body, err = json.Marshal(call.input); err != nil {
			return answer{}, makeInvalidRequestError("%v", err)
		}
	}
	contentType := ""
	if call.output != nil {
		contentType = contentTypeJSON
	}
	response, err := client.sendRequest(ctx, call.method, url+call.path, contentType, body)
	if err != nil {
		return answer{}, err
	}
	defer response.Body.Close()
	if call.output != nil {
		if err := decodeDocument(response, call.output); err != nil {
			return answer{}, err
		}
	}
	return answer{response.StatusCode, isReplayed(response)}, nil
}

// sendRequest returns a response that passes checkResponse, whose body the caller closes, or an error.
func (client *Client) sendRequest(ctx context.Context, method, url, contentType string, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, makeInvalidRequestError("%v", err)
	}
	request.Header.Set("Accept", cmp.Or(contentType, contentTypeJSON))
	if body != nil {
		request.Header.Set("Content-Type", contentTypeJSON)
	}
	if client.token != "" {
		request.Header.Set("Authorization", "Bearer "+client.token)
	}
	response, err := client.http.Do(request)
	if err != nil {
		return nil, err
	}
	if err := checkResponse(response, contentType); err != nil {
		_ = response.Body.Close()
		return nil, err
	}
	return response, nil
}
