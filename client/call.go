package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/escrowd/escrowd/internal/topology"
)

const (
	// minCallTimeout bounds the first attempt of an unbatched call, and doubles up to maxCallTimeout,
	// which outlasts the server's own timeouts.
	minCallTimeout = time.Second
	maxCallTimeout = 16 * time.Second
	maxProblemSize = 64 << 10
)

// call is one HTTP request that is not batched.
type call struct {
	method string
	path   string
	// input and output are encoded and decoded as JSON, unless they are nil.
	input  any
	output any
	// selectNode returns the node for the next attempt. The default is any node.
	selectNode func() string
	// minTimeout replaces minCallTimeout for a call that waits for every site.
	minTimeout time.Duration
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
	if err != nil && (!isAnswer || problem.Reason == "home_unreachable" || problem.Reason == "timeout") {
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
	response, err := client.sendRequest(ctx, call.method, url+call.path, "application/json", body)
	if err != nil {
		return answer{}, err
	}
	defer response.Body.Close()
	if call.output != nil {
		err = json.UnmarshalRead(response.Body, call.output)
	} else {
		_, err = io.Copy(io.Discard, response.Body)
	}
	if err != nil {
		return answer{}, fmt.Errorf("escrowd: read the response of %s %s: %w", call.method, url+call.path, err)
	}
	return answer{response.StatusCode, isReplayed(response)}, nil
}

// sendRequest returns a successful response, whose body the caller closes, or an error.
func (client *Client) sendRequest(ctx context.Context, method, url, accept string, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, makeInvalidRequestError("%v", err)
	}
	request.Header.Set("Accept", accept)
	if body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	if client.token != "" {
		request.Header.Set("Authorization", "Bearer "+client.token)
	}
	response, err := client.http.Do(request)
	if err != nil || response.StatusCode < http.StatusMultipleChoices {
		return response, err
	}
	defer response.Body.Close()
	problem := &Error{Replayed: isReplayed(response)}
	if json.UnmarshalRead(io.LimitReader(response.Body, maxProblemSize), problem) != nil || problem.Code == "" {
		problem.Code, problem.Detail = "http_error", fmt.Sprintf("%s %s returned status=%d", method, url, response.StatusCode)
	}
	problem.Status = response.StatusCode
	return nil, problem
}

func isReplayed(response *http.Response) bool {
	return response.Header.Get("Idempotent-Replayed") == "true"
}
