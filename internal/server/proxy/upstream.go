package proxy

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/server/httpapi"
)

// callTimeout exceeds a node's own timeout, whose response names the cause better.
const callTimeout = 5 * time.Second

func (upstream *upstream) CanSell() bool { return upstream.canSell }

func (upstream *upstream) NewID(pool string) string { return upstream.client.NewIDForPool(pool) }

func (upstream *upstream) SendItem(item httpapi.Item) (httpapi.Result, error) {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	response, err := upstream.client.SendItem(ctx, item.GrantID, item.Line)
	if isTokenRefusal(response.Status) || errors.Is(err, client.ErrUnauthorized) {
		upstream.removeFromSet()
	}
	if response.Status == 0 {
		return httpapi.Result{}, convertClientError(err)
	}
	return httpapi.Result(response), nil
}

func (upstream *upstream) SendRequest(ctx context.Context, method, target string, header http.Header, body []byte) (*http.Response, error) {
	response, err := upstream.client.SendRequest(ctx, method, target, header, body)
	if err == nil && response.StatusCode == http.StatusUnauthorized {
		upstream.removeFromSet()
	}
	return response, convertClientError(err)
}

// convertClientError marks the errors whose problem the caller gets unchanged.
func convertClientError(err error) error {
	if cause, isProblem := errors.AsType[*client.Error](err); isProblem {
		return &httpapi.RelayError{Code: cause.Code, Reason: cause.Reason, Detail: cause.Detail}
	}
	return err
}
