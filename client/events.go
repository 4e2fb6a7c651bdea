package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/escrowd/escrowd/api"
)

const eventsPath = "/v1/events"

// EventQuery selects a page of one site's event feed.
type EventQuery struct {
	// Site defaults to that of the first endpoint: see WaitForPreferredSite.
	Site string
	// Cursor is the NextCursor of the previous page, or "" for the beginning.
	Cursor string
	// Limit is at most 10,000. The default is 1,000.
	Limit int
	// WaitTime is the longest wait for a first event, up to a minute.
	WaitTime time.Duration
}

// ReadEvents returns the events that follow query.Cursor. A consumer that stores NextCursor in the same transaction
// as the page's effects sees each event exactly once.
func (client *Client) ReadEvents(ctx context.Context, query EventQuery) (EventPage, error) {
	if query.Site == "" {
		var err error
		if query.Site, err = client.WaitForPreferredSite(ctx); err != nil {
			return EventPage{NextCursor: query.Cursor}, err
		}
	}
	if query.Cursor != api.CursorNow || query.WaitTime == 0 {
		return client.readEventPage(ctx, query)
	}
	// A long poll that moves to another node must not start at a later end.
	page, err := client.readEventPage(ctx, EventQuery{Site: query.Site, Cursor: query.Cursor, Limit: query.Limit})
	if err != nil || len(page.Events) > 0 {
		return page, err
	}
	query.Cursor = page.NextCursor
	return client.readEventPage(ctx, query)
}

func (client *Client) readEventPage(ctx context.Context, query EventQuery) (EventPage, error) {
	parameters := url.Values{"site": {query.Site}, "wait_ms": {strconv.FormatInt(query.WaitTime.Milliseconds(), 10)}}
	if query.Cursor != "" {
		parameters.Set("cursor", query.Cursor)
	}
	if query.Limit != 0 {
		parameters.Set("limit", strconv.Itoa(query.Limit))
	}
	var page EventPage
	_, err := client.executeCall(ctx, call{method: http.MethodGet, path: eventsPath + "?" + parameters.Encode(), output: &page, minTimeout: clusterWideTimeout})
	if err != nil {
		return EventPage{NextCursor: query.Cursor}, err
	}
	return page, nil
}

// getWaitTime returns the time for which a path and query ask the node to delay its response.
func getWaitTime(target string) time.Duration {
	_, encoded, _ := strings.Cut(target, "?")
	query, _ := url.ParseQuery(encoded)
	waitMillis, _ := strconv.ParseUint(query.Get("wait_ms"), 10, 16) // The node rejects an invalid value.
	return time.Duration(waitMillis) * time.Millisecond
}
