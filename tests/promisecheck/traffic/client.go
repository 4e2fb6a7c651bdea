package traffic

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

const (
	// AttemptTimeout also bounds the time until an attempt is recorded.
	AttemptTimeout = 8 * time.Second
	// hedgeDelay is the wait before the next attempt. The earlier one stays open, so late responses are checked too.
	// It doubles with each open attempt, so that a slow cluster does not get a multiple of its load.
	hedgeDelay = 500 * time.Millisecond
	minBackoff = 20 * time.Millisecond
	maxBackoff = 400 * time.Millisecond
)

// Client sends requests through its drivers, and records every attempt.
type Client struct {
	recorder      *record.Recorder
	drivers       []Driver
	httpDriver    *HTTPDriver
	proxyURLs     map[string]string
	endpoints     []Endpoint
	siteEndpoints map[string][]Endpoint
	idPrefix      string
	idCount       atomic.Int64
	openAttempts  sync.WaitGroup
}

// Route selects the driver of a request, and the node of its first attempt.
type Route struct {
	Endpoint Endpoint
	// DriverIndex counts, cyclically, the drivers that support the operation.
	DriverIndex int
	// HasFixedEndpoint sends the retries to Endpoint too.
	HasFixedEndpoint bool
}

// NewClient returns a client that owns an HTTP driver, a batch driver and extraDrivers.
func NewClient(recorder *record.Recorder, endpoints []Endpoint, credentials Credentials, extraDrivers ...Driver) *Client {
	httpDriver := NewHTTPDriver(credentials)
	client := &Client{
		httpDriver:    httpDriver,
		recorder:      recorder,
		drivers:       append([]Driver{httpDriver, NewBatchDriver(credentials)}, extraDrivers...),
		endpoints:     endpoints,
		siteEndpoints: map[string][]Endpoint{},
		idPrefix:      rand.Text()[:8],
	}
	for _, endpoint := range endpoints {
		client.siteEndpoints[endpoint.Site] = append(client.siteEndpoints[endpoint.Site], endpoint)
	}
	return client
}

// Close waits until every attempt is recorded, and closes the drivers.
func (client *Client) Close() {
	client.openAttempts.Wait()
	for _, driver := range client.drivers {
		driver.Close()
	}
}

// NewID returns an id that no other client uses. It is homed in site, or bare if site is "".
func (client *Client) NewID(site string) string {
	id := fmt.Sprintf("%s-%d", client.idPrefix, client.idCount.Add(1))
	if site == "" {
		return id
	}
	return "@" + site + ":" + id
}

// GetRoute enumerates, cyclically, all pairs of an endpoint and a driver.
func (client *Client) GetRoute(index int) Route {
	return Route{Endpoint: client.endpoints[index%len(client.endpoints)], DriverIndex: index / len(client.endpoints)}
}

// SendOnce makes a single attempt, to which the progress check does not apply.
func (client *Client) SendOnce(ctx context.Context, route Route, request record.Request) record.Response {
	return client.sendAttempt(ctx, route, request, 0)
}

// SendUntilDecided repeats a request at the nodes of the route's site, until it is decided or ctx ends.
func (client *Client) SendUntilDecided(ctx context.Context, route Route, request record.Request) (record.Response, error) {
	start := record.GetTime()
	endpoints := client.siteEndpoints[route.Endpoint.Site]
	if route.HasFixedEndpoint {
		endpoints = []Endpoint{route.Endpoint}
	}
	decided := make(chan record.Response, 1)
	var lastFailure atomic.Value
	var openCount atomic.Int64
	backoff := minBackoff
	for index := slices.Index(endpoints, route.Endpoint); ctx.Err() == nil; index++ {
		retryTimer, retryDelay := time.NewTimer(hedgeDelay<<(openCount.Add(1)-1)), backoff
		attemptRoute := Route{Endpoint: endpoints[index%len(endpoints)], DriverIndex: route.DriverIndex}
		client.openAttempts.Go(func() {
			response := client.sendAttempt(ctx, attemptRoute, request, start)
			openCount.Add(-1)
			if !response.IsDecided() {
				lastFailure.Store(response)
				retryTimer.Reset(retryDelay)
				return
			}
			select {
			case decided <- response:
			default:
			}
		})
		select {
		case response := <-decided:
			return response, nil
		case <-retryTimer.C:
		case <-ctx.Done():
		}
		backoff = min(2*backoff, maxBackoff)
	}
	return record.Response{}, fmt.Errorf("request=%+v through node=%s is undecided, last_response=%+v: %w",
		request, route.Endpoint.Name, lastFailure.Load(), ctx.Err())
}

func (client *Client) sendAttempt(ctx context.Context, route Route, request record.Request, retryLoopStart record.Time) record.Response {
	ctx, cancel := context.WithTimeout(ctx, AttemptTimeout)
	defer cancel()
	drivers := slices.DeleteFunc(slices.Clone(client.drivers), func(driver Driver) bool {
		return !driver.SupportsOperation(request.Operation)
	})
	driver := drivers[route.DriverIndex%len(drivers)]
	call := record.Call{Request: request, Driver: driver.GetName(), Node: route.Endpoint.Name, RetryLoopStart: retryLoopStart}
	return client.recorder.RecordCall(call, func() record.Response { return driver.SendRequest(ctx, route.Endpoint, request) })
}

// Sleep waits for the duration, and returns an error if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err()
}
