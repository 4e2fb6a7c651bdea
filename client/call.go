package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/escrowd/escrowd/internal/base/pathname"
)

const (
	// minCallTimeout bounds the first attempt of an HTTP call, and doubles up to maxCallTimeout,
	// which outlasts the server's own timeouts.
	minCallTimeout = time.Second
	maxCallTimeout = 16 * time.Second
)

// call is one HTTP request that does not use a stream.
type call struct {
	method string
	path   string
	header http.Header
	// input and output are encoded and decoded as JSON, unless they are nil. Without output, success is 204.
	input  any
	output any
	// baseURL names the node to call. The default is any node.
	baseURL string
	// minTimeout replaces minCallTimeout for a call that waits for every site.
	minTimeout time.Duration
	// recordProgress, unless it is nil, is called whenever a part of the response's body has arrived.
	recordProgress func()
}

// formatTarget returns the path and query of a call on the pool or grant name. A name that a proxy
// could rewrite in the path goes in the query parameter alias.
func formatTarget(prefix, alias, name, suffix string, parameters ...string) string {
	if !pathname.IsSafe(name) || strings.Contains(name, "/") { // A proxy that decodes "show%2Faudit" would name the audit of "show".
		name, parameters = pathname.Placeholder, append(parameters, alias+"="+url.QueryEscape(name))
	}
	return strings.TrimSuffix(prefix+url.PathEscape(name)+suffix+"?"+strings.Join(parameters, "&"), "?")
}

// callResult holds what a response has besides its body.
type callResult struct {
	baseURL string
	status  int
	header  http.Header
}

// retryHTTP retries attempt at baseURL, or at one node after another if that is "".
// attempt must send its request with requestContext. It sets isUnavailable if it returns a 503 as its result.
func (client *Client) retryHTTP(ctx context.Context, isRead bool, baseURL, path string,
	attempt func(requestContext context.Context, baseURL string, attemptCount int) (isUnavailable bool, err error),
) error {
	route, queue := httpRoute{client: client}, client.httpRetries
	if strings.HasPrefix(path, eventsPath) {
		queue = client.eventRetries
	}
	return client.retry(ctx, isRead, queue, func(attemptCount int) (sendCount int, err error) {
		requestContext := countSends(ctx, &sendCount)
		if baseURL != "" {
			_, err = attempt(requestContext, baseURL, attemptCount)
			return sendCount, err
		}
		target := route.getCursor().Load()
		isUnavailable, err := attempt(requestContext, target.url, attemptCount)
		if isUnavailable {
			route.recordResult(target, errNodeUnavailable)
		} else if ctx.Err() == nil {
			route.recordResult(target, err)
		}
		return sendCount, err
	})
}

func (client *Client) executeCall(ctx context.Context, call call) (result callResult, err error) {
	err = client.retryHTTP(ctx, call.method == http.MethodGet, call.baseURL, call.path, func(requestContext context.Context, baseURL string, attemptCount int) (_ bool, err error) {
		attemptContext, cancelWithCause := context.WithCancelCause(requestContext)
		cancel := func() { cancelWithCause(nil) }
		defer cancel()
		// Only silence ends an attempt: a large page on a slow link would time out in every one.
		timeout := doubleUpTo(max(call.minTimeout, minCallTimeout), maxCallTimeout, attemptCount)
		timer := time.AfterFunc(getWaitTime(call.path)+timeout, func() { cancelWithCause(context.DeadlineExceeded) })
		defer timer.Stop()
		call.recordProgress = func() { timer.Reset(timeout) }
		defer context.AfterFunc(client.lifetime, cancel)()
		if call.minTimeout > 0 {
			defer client.startProbes(ctx, baseURL, getWaitTime(call.path), attemptCount, cancel)()
		}
		result, err = client.exchangeJSON(attemptContext, baseURL, call)
		return false, err
	})
	return result, err
}

func (client *Client) exchangeJSON(ctx context.Context, baseURL string, call call) (callResult, error) {
	var body []byte
	if call.input != nil {
		var err error
		if body, err = json.Marshal(call.input); err != nil {
			return callResult{}, makeInvalidRequestError("%v", err)
		}
	}
	contentType := ""
	if call.output != nil {
		contentType = contentTypeJSON
	}
	response, err := client.sendChecked(ctx, call.method, baseURL+call.path, contentType, call.header, body)
	if err != nil {
		return callResult{}, err
	}
	defer response.Body.Close()
	if call.recordProgress != nil {
		response.Body = progressBody{response.Body, call.recordProgress}
	}
	if call.output != nil {
		if err := decodeDocument(response, call.output); err != nil {
			return callResult{}, err
		}
	}
	return callResult{baseURL, response.StatusCode, response.Header}, nil
}

// progressBody calls recordProgress after each read.
type progressBody struct {
	io.ReadCloser
	recordProgress func()
}

func (body progressBody) Read(buffer []byte) (int, error) {
	defer body.recordProgress()
	return body.ReadCloser.Read(buffer)
}

// SendRequest sends any call of the HTTP API to a node, with the client's token. target is the path and query.
// It is for relays: it moves to another node while none responds, and once after a 503, since the first node may be
// isolated. It returns a response of any status, except a refusal that an earlier attempt of a write could
// contradict, which is ErrUnavailable. The caller closes its body.
func (client *Client) SendRequest(ctx context.Context, method, target string, header http.Header, body []byte) (*http.Response, error) {
	if !strings.HasPrefix(target, "/") {
		return nil, makeInvalidRequestError("target=%.80q must begin with a slash", target)
	}
	isRead := method == http.MethodGet || target == "/v1/ids"
	var refusal *http.Response
	var refusalErr error
	response, err := client.openResponse(ctx, isRead, target, clusterWideTimeout+minCallTimeout, func(ctx context.Context, baseURL string, attemptCount int) (*http.Response, error) {
		request, err := client.makeRequest(ctx, method, baseURL+target, header, body)
		if err != nil {
			return nil, err
		}
		response, err := client.connections.sendRequest(request)
		if err != nil {
			return nil, err
		}
		if response.StatusCode == http.StatusServiceUnavailable && attemptCount == 0 && hasContentType(response, contentTypeProblem) {
			return nil, errors.Join(fmt.Errorf("escrowd: url=%s %w", baseURL, errNodeUnavailable), response.Body.Close())
		}
		// A load balancer's error page is no response.
		if response.StatusCode >= http.StatusInternalServerError && !hasContentType(response, contentTypeProblem) {
			return nil, errors.Join(checkResponse(response, ""), response.Body.Close())
		}
		if !isRead && response.StatusCode/100 == 4 { // Only retry knows whether the refusal covers the earlier attempts.
			refusal, refusalErr = bufferRefusal(response)
			return nil, refusalErr
		}
		return response, nil
	})
	if refusal != nil && errors.Is(err, refusalErr) {
		return refusal, nil
	}
	return response, err
}

// bufferRefusal returns the error that a response stands for, and the response with its body in memory.
func bufferRefusal(response *http.Response) (*http.Response, error) {
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxProblemSize))
	if err != nil {
		return nil, err
	}
	buffered, decoded := *response, *response
	buffered.Body, decoded.Body = io.NopCloser(bytes.NewReader(body)), io.NopCloser(bytes.NewReader(body))
	return &buffered, checkResponse(&decoded, "")
}

// openResponse retries send, and times out only the wait for the header, because a body may take minutes.
func (client *Client) openResponse(ctx context.Context, isRead bool, path string, minTimeout time.Duration,
	send func(ctx context.Context, baseURL string, attemptCount int) (*http.Response, error),
) (response *http.Response, err error) {
	err = client.retryHTTP(ctx, isRead, "", path, func(requestContext context.Context, baseURL string, attemptCount int) (_ bool, err error) {
		attemptContext, cancel := context.WithCancel(requestContext)
		stopWatching := context.AfterFunc(client.lifetime, cancel)
		release := func() { stopWatching(); cancel() }
		defer time.AfterFunc(getWaitTime(path)+doubleUpTo(minTimeout, maxCallTimeout, attemptCount), cancel).Stop()
		defer client.startProbes(ctx, baseURL, getWaitTime(path), attemptCount, cancel)()
		if response, err = send(attemptContext, baseURL, attemptCount); err != nil { //nolint:bodyclose // The caller closes it.
			release()
			return false, err
		}
		response.Body = releasingBody{response.Body, release}
		return response.StatusCode == http.StatusServiceUnavailable, nil
	})
	return response, err
}

// releasingBody releases its request's context at Close.
type releasingBody struct {
	io.ReadCloser
	release func()
}

func (body releasingBody) Close() error {
	defer body.release()
	return body.ReadCloser.Close()
}

func (client *Client) makeRequest(ctx context.Context, method, url string, header http.Header, body []byte) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, makeInvalidRequestError("%v", err)
	}
	if body != nil {
		request.Header.Set("Content-Type", contentTypeJSON)
	}
	maps.Copy(request.Header, header)
	if client.token != "" {
		request.Header.Set("Authorization", "Bearer "+client.token)
	}
	return request, nil
}

// sendChecked returns a response that passes checkResponse, whose body the caller closes, or an error.
func (client *Client) sendChecked(ctx context.Context, method, url, contentType string, header http.Header, body []byte) (*http.Response, error) {
	request, err := client.makeRequest(ctx, method, url, header, body)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Accept", cmp.Or(contentType, contentTypeJSON))
	response, err := client.connections.sendRequest(request)
	if err != nil {
		return nil, err
	}
	if err := checkResponse(response, contentType); err != nil {
		_ = response.Body.Close()
		return nil, err
	}
	return response, nil
}
