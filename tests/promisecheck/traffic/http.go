package traffic

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"reflect"
	"strconv"
	"strings"
	"time"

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
	header := http.Header{}
	if request.Operation == record.DeletePool && request.ID != "" {
		header.Set("Idempotency-Key", request.ID)
	}
	return driver.sendHTTPWithHeader(ctx, method, endpoint.URL+path, header, body)
}

// requestBody is the union of the members of request bodies and batch items.
type requestBody struct {
	Operation  record.Operation `json:"op,omitempty"`
	GrantID    string           `json:"grant_id,omitempty"`
	ID         string           `json:"id,omitempty"`
	Pool       string           `json:"pool,omitempty"`
	Quantity   int64            `json:"quantity,omitempty"`
	TTLMillis  int64            `json:"ttl_ms,omitempty"`
	Limit      int64            `json:"limit,omitempty"`
	Delta      int64            `json:"delta,omitempty"`
	Items      []record.Item    `json:"items,omitempty"`
	IfState    string           `json:"if_state,omitempty"`
	Reference  string           `json:"reference,omitempty"`
	OpensAt    time.Time        `json:"opens_at,omitzero"`
	Requests   []requestBody    `json:"requests,omitempty"`
	Durability string           `json:"durability,omitempty"`

	Parent      string          `json:"parent,omitempty"`
	AnyOf       []string        `json:"any_of,omitempty"`
	MinQuantity int64           `json:"min_quantity,omitempty"`
	Channel     string          `json:"channel,omitempty"`
	Add         []record.Item   `json:"add,omitempty"`
	Remove      []record.Item   `json:"remove,omitempty"`
	Windows     []record.Window `json:"windows,omitempty"`
}

func encodeRequest(request record.Request) (method, path string, body *requestBody) {
	poolPath := "/v1/pools/" + url.PathEscape(request.Pool)
	grantPath := "/v1/grants/" + url.PathEscape(request.GrantID)
	switch request.Operation {
	case record.CreatePool:
		body = &requestBody{Limit: request.Quantity, Parent: request.Parent}
		if request.OpensAt != 0 {
			body.OpensAt = time.Unix(0, int64(request.OpensAt))
		}
		return http.MethodPut, poolPath, body
	case record.OpenPool, record.ClosePool:
		return http.MethodPost, poolPath + "/" + string(request.Operation), &requestBody{ID: request.ID}
	case record.DeletePool:
		if request.IsForced {
			poolPath += "?force=true"
		}
		return http.MethodDelete, poolPath, nil
	case record.Adjust:
		return http.MethodPost, poolPath + "/adjustments", &requestBody{ID: request.ID, Delta: request.Quantity}
	case record.Grant:
		return http.MethodPost, "/v1/grants", &requestBody{
			ID: request.GrantID, Pool: request.Pool, Quantity: request.Quantity, TTLMillis: request.TTLMillis, Items: ShuffleItems(request),
			AnyOf: request.ListOptions(), MinQuantity: request.MinQuantity, Channel: request.Channel, Reference: request.Reference, Durability: request.Durability,
		}
	case record.ReuseID:
		return http.MethodPost, "/v1/grants", &requestBody{ID: request.ID, Pool: request.Pool, Quantity: request.Quantity}
	case record.Amend:
		body = &requestBody{ID: request.ID, IfState: request.IfState, Durability: request.Durability}
		body.Add, body.Remove = request.SplitChanges()
		return http.MethodPost, grantPath + "/amendments", body
	case record.Schedule:
		return http.MethodPut, poolPath + "/schedule", &requestBody{ID: request.ID, Windows: request.Windows[:]}
	case record.Extend:
		return http.MethodPost, grantPath + "/extensions", &requestBody{ID: request.ID, TTLMillis: request.TTLMillis}
	case record.CancelIfHeld:
		return http.MethodPost, grantPath + "/cancel", &requestBody{IfState: "held"}
	case record.Confirm:
		return http.MethodPost, grantPath + "/confirm", &requestBody{Durability: request.Durability}
	case record.Release:
		return http.MethodPost, grantPath + "/releases", &requestBody{ID: request.ID, Pool: request.Pool, Quantity: request.Quantity, Durability: request.Durability}
	case record.Cancel:
		return http.MethodPost, grantPath + "/cancel", &requestBody{}
	case record.GetGrant:
		return http.MethodGet, grantPath, nil
	case record.GetPool:
		return http.MethodGet, poolPath, nil
	case record.Audit:
		return http.MethodGet, poolPath + "/audit", nil
	case record.Export:
		return http.MethodGet, poolPath + "/grants" + encodeQuery(map[string]string{"state": request.StateFilter}), nil
	case record.ListPools:
		return http.MethodGet, "/v1/pools" + encodeQuery(map[string]string{
			"prefix": request.Pool, "cursor": request.Cursor, "limit": fmt.Sprint(request.Quantity),
		}), nil
	case record.ReadFeed:
		return http.MethodGet, "/v1/events" + encodeQuery(map[string]string{
			"site": request.Site, "cursor": request.Cursor, "limit": fmt.Sprint(request.Quantity), "wait_ms": fmt.Sprint(feedWaitTime.Milliseconds()),
		}), nil
	}
	panic("unknown operation=" + request.Operation)
}

// encodeQuery omits empty parameters.
func encodeQuery(parameters map[string]string) string {
	query := url.Values{}
	for name, value := range parameters {
		if value != "" {
			query.Set(name, value)
		}
	}
	return strings.TrimSuffix("?"+query.Encode(), "?")
}

// ShuffleItems returns a cart's items in a new order for each attempt, which must make no difference.
func ShuffleItems(request record.Request) []record.Item {
	items := request.Items.ListItems()
	rand.Shuffle(len(items), reflect.Swapper(items))
	return items
}

func (driver *HTTPDriver) sendHTTP(ctx context.Context, method, address string, body *requestBody) record.Response {
	return driver.sendHTTPWithHeader(ctx, method, address, http.Header{}, body)
}

func (driver *HTTPDriver) sendHTTPWithHeader(ctx context.Context, method, address string, header http.Header, body *requestBody) record.Response {
	var encoded []byte
	if body != nil {
		encoded, _ = json.Marshal(body)
	}
	request, err := http.NewRequestWithContext(ctx, method, address, bytes.NewReader(encoded))
	if err != nil {
		return record.Response{Error: err.Error()}
	}
	if request.Header = header; driver.token != "" {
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
	version, _ := strconv.ParseUint(response.Header.Get("Escrowd-Grant-Version"), 10, 64) // The checks report a missing one.
	return record.Response{
		Status: response.StatusCode,
		// A body inside a batch result has no final newline.
		Body:         strings.TrimSuffix(string(content), "\n"),
		IsReplayed:   response.Header.Get("Idempotent-Replayed") == "true",
		GrantState:   response.Header.Get("Escrowd-Grant-State"),
		GrantVersion: version,
	}
}
