package traffic

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

const (
	feedWaitTime = 200 * time.Millisecond
	// feedTimeout keeps a paused node from stopping a consumer for a whole fault.
	feedTimeout     = 1500 * time.Millisecond
	maxFeedPageSize = 10_000
)

// feedPageSizes includes sizes that end a page between the events of one cart.
var feedPageSizes = []int64{1, 2, 7, 50, 1000}

// makeConsumer returns the first request of a new consumer of the site's feed.
func (client *Client) makeConsumer(site string) record.Request {
	return record.Request{Operation: record.ReadFeed, ID: client.NewID(""), Site: site}
}

// readFeedPage makes one attempt, and advances the consumer's cursor if that succeeds.
func (client *Client) readFeedPage(ctx context.Context, route Route, consumer *record.Request, pageSize int64) record.Page {
	consumer.Quantity = pageSize
	response := client.SendOnce(ctx, route, *consumer)
	page := getPage(response)
	if response.IsSuccess() {
		consumer.Cursor = page.NextCursor
	}
	return page
}

// followFeed reads each page of the site's feed through a random node or proxy, until ctx ends.
func (client *Client) followFeed(ctx context.Context, site string, random *rand.Rand) {
	for consumer := client.makeConsumer(site); Sleep(ctx, pollInterval/2) == nil; {
		pageContext, cancel := context.WithTimeout(ctx, feedTimeout)
		client.readFeedPage(pageContext, client.GetRoute(random.Int()), &consumer, feedPageSizes[random.IntN(len(feedPageSizes))])
		cancel()
	}
}

// listConsumers returns each consumer of calls with its stored cursor, and a new one for each site of the cluster.
func (client *Client) listConsumers(ctx context.Context, calls []record.Call) ([]record.Request, error) {
	lastPages := map[string]record.Call{}
	for _, call := range calls {
		if call.Operation == record.ReadFeed && call.IsSuccess() && call.End > lastPages[call.ID].End {
			lastPages[call.ID] = call
		}
	}
	var consumers []record.Request
	for _, call := range lastPages {
		call.Cursor = getPage(call.Response).NextCursor
		consumers = append(consumers, call.Request)
	}
	sites, err := client.listSites(ctx)
	for _, site := range sites {
		consumers = append(consumers, client.makeConsumer(site))
	}
	return consumers, err
}

func (reader readBack) drainFeed(ctx context.Context, _ Route, consumer record.Request) error {
	for routeIndex := 0; !reader.client.readFeedPage(ctx, reader.client.GetRoute(routeIndex), &consumer, maxFeedPageSize).IsEndOfFeed(); routeIndex++ {
		if err := Sleep(ctx, minBackoff); err != nil {
			return fmt.Errorf("request=%+v has not reached the end of the feed: %w", consumer, err)
		}
	}
	return nil
}

// getPage ignores a malformed body, like getBody.
func getPage(response record.Response) record.Page {
	page, _ := record.ParsePage(response.Body)
	return page
}
