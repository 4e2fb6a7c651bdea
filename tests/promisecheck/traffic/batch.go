package traffic

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

const (
	batchDelay   = 20 * time.Millisecond
	maxBatchSize = 1000
)

// BatchDriver sends the requests that arrive for one node within batchDelay as one POST /v1/batch.
type BatchDriver struct {
	*HTTPDriver
	mutex  sync.Mutex
	queues map[Endpoint][]batchItem
}

type batchItem struct {
	body     requestBody
	response chan record.Response
}

type itemResult struct {
	Status       int
	Replayed     bool
	GrantState   string `json:"grant_state"`
	GrantVersion uint64 `json:"grant_version"`
	Body         json.RawMessage
}

func (result itemResult) getResponse() record.Response {
	return record.Response{Status: result.Status, Body: string(result.Body), IsReplayed: result.Replayed, GrantState: result.GrantState, GrantVersion: result.GrantVersion}
}

// NewBatchDriver returns a driver with its own connections.
func NewBatchDriver(credentials Credentials) *BatchDriver {
	return &BatchDriver{HTTPDriver: NewHTTPDriver(credentials), queues: map[Endpoint][]batchItem{}}
}

// GetName implements Driver.
func (*BatchDriver) GetName() string { return "batch" }

// SupportsOperation implements Driver.
func (*BatchDriver) SupportsOperation(operation record.Operation) bool { return isItem(operation) }

func isItem(operation record.Operation) bool {
	return slices.Contains([]record.Operation{record.Grant, record.Confirm, record.Release, record.Cancel, record.Extend, record.CancelIfHeld, record.Amend}, operation)
}

func encodeItem(request record.Request) requestBody {
	_, _, body := encodeRequest(request)
	body.Operation = request.Operation
	if request.Operation == record.CancelIfHeld {
		body.Operation = record.Cancel
	}
	if request.Operation != record.Grant {
		body.GrantID = request.GrantID
	}
	return *body
}

// SendRequest implements Driver.
func (driver *BatchDriver) SendRequest(ctx context.Context, endpoint Endpoint, request record.Request) record.Response {
	item := batchItem{encodeItem(request), make(chan record.Response, 1)}
	driver.mutex.Lock()
	if len(driver.queues[endpoint]) == 0 {
		time.AfterFunc(batchDelay, func() { driver.flushQueue(endpoint) })
	}
	driver.queues[endpoint] = append(driver.queues[endpoint], item)
	driver.mutex.Unlock()
	return waitForResponse(ctx, item.response)
}

func waitForResponse(ctx context.Context, responses <-chan record.Response) record.Response {
	select {
	case response := <-responses:
		return response
	case <-ctx.Done():
		return record.Response{Error: ctx.Err().Error()}
	}
}

func (driver *BatchDriver) flushQueue(endpoint Endpoint) {
	driver.mutex.Lock()
	defer driver.mutex.Unlock()
	for items := range slices.Chunk(driver.queues[endpoint], maxBatchSize) {
		go driver.sendBatch(endpoint, items)
	}
	delete(driver.queues, endpoint)
}

func (driver *BatchDriver) sendBatch(endpoint Endpoint, items []batchItem) {
	ctx, cancel := context.WithTimeout(context.Background(), AttemptTimeout)
	defer cancel()
	var batch requestBody
	for _, item := range items {
		batch.Requests = append(batch.Requests, item.body)
	}
	response := driver.sendHTTP(ctx, http.MethodPost, endpoint.URL+"/v1/batch", &batch)
	var decoded struct {
		Results []itemResult
	}
	hasResults := json.Unmarshal([]byte(response.Body), &decoded) == nil && len(decoded.Results) == len(items)
	if response.IsSuccess() && !hasResults {
		// The checks reject a success without a body.
		response = record.Response{Status: response.Status, Error: "malformed batch response: " + response.Body}
	}
	for index, item := range items {
		if hasResults {
			response = decoded.Results[index].getResponse()
		}
		item.response <- response
	}
}
