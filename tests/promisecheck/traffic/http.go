package traffic

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

const maxConnectionsPerNode = 256

// HTTPDriver sends each request as one HTTP call.
type HTTPDriver struct {
	client *http.Client
	token  string
}

// NewHTTPDriver returns a driver with its own connections.
func NewHTTPDriver(credentials Credentials) *HTTPDriver {
	return &HTTPDriver{token: credentials.Token, client: &http.Client{
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport: &http.Transport{
			TLSClientConfig:     credentials.TLS.Clone(),
			MaxConnsPerHost:     maxConnectionsPerNode,
			MaxIdleConnsPerHost: maxConnectionsPerNode,
		},
	}}
}

// GetName implements Driver.
func (*HTTPDriver) GetName() string { return "http" }

// SupportsOperation implements Driver.
func (*HTTPDriver) SupportsOperation(record.Operation) bool { return true }

// Close implements Driver.
func (driver *HTTPDriver) Close() { driver.client.CloseIdleConnections() }

// SendRequest implements Driver.
func (driver *HTTPDriver) SendRequest(ctx context.Context, endpoint Endpoint, request record.Request) record.Response {
	method, path, body := encodeRequest(request)
	return driver.sendHTTP(ctx, method, endpoint.URL+path, body)
}

// requestBody is the union of the members of request bodies and batch items.
type requestBody struct {
	Operation record.Operation `json:"op,omitempty"`
	GrantID   string           `json:"grant_id,omitempty"`
	ID        string           `json:"id,omitempty"`
	Pool      string           `json:"pool,omitempty"`
	Quantity  int64            `json:"quantity,omitempty"`
	TTLMillis int64            `json:"ttl_ms,omitempty"`
	Limit     int64            `json:"limit,omitempty"`
	Delta     int64            `json:"delta,omitempty"`
	Requests  []requestBody    `json:"requests,omitempty"`
}

func encodeRequest(request record.Request) (method, path string, body *requestBody) {
	poolPath := "/v1/pools/" + url.PathEscape(request.Pool)
	grantPath := "/v1/grants/" + url.PathEscape(request.GrantID)
	switch request.Operation {
	case record.CreatePool:
		return http.MethodPut, poolPath, &requestBody{Limit: request.Quantity}
	case record.DeletePool:
		return http.MethodDelete, poolPath + "?force=" + strconv.FormatBool(request.IsForced), nil
	case record.Adjust:
		return http.MethodPost, poolPath + "/adjustments", &requestBody{ID: request.ID, Delta: request.Quantity}
	case record.Grant:
		return http.MethodPost, "/v1/grants",
			&requestBody{ID: request.GrantID, Pool: request.Pool, Quantity: request.Quantity, TTLMillis: request.TTLMillis}
	case record.Confirm:
		return http.MethodPost, grantPath + "/confirm", &requestBody{}
	case record.Release:
		return http.MethodPost, grantPath + "/releases", &requestBody{ID: request.ID, Quantity: request.Quantity}
	case record.Cancel:
		return http.MethodPost, grantPath + "/cancel", &requestBody{}
	case record.GetGrant:
		return http.MethodGet, grantPath, nil
	case record.GetPool:
		return http.MethodGet, poolPath, nil
	case record.Audit:
		return http.MethodGet, poolPath + "/audit", nil
	case record.Export:
		return http.MethodGet, poolPath + "/grants", nil
	}
	panic("unknown operation=" + request.Operation)
}

func (driver *HTTPDriver) sendHTTP(ctx context.Context, method, address string, body *requestBody) record.Response {
	var encoded []byte
	if body != nil {
		encoded, _ = json.Marshal(body)
	}
	request, err := http.NewRequestWithContext(ctx, method, address, bytes.NewReader(encoded))
	if err != nil {
		return record.Response{Error: err.Error()}
	}
	if driver.token != "" {
		request.Header.Set("Authorization", "Bearer "+driver.token)
	}
	response, err := driver.client.Do(request)
	if err != nil {
		return record.Response{Error: err.Error()}
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return record.Response{Error: err.Error()}
	}
	return record.Response{
		Status: response.StatusCode,
		// A body inside a batch result has no final newline.
		Body:       strings.TrimSuffix(string(content), "\n"),
		IsReplayed: response.Header.Get("Idempotent-Replayed") == "true",
	}
}
