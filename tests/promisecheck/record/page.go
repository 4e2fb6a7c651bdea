package record

import (
	"encoding/json"
	"time"
)

// Page is the response to ReadFeed or ListPools.
type Page struct {
	Events     []FeedEvent `json:"events"`
	Pools      []Body      `json:"pools"`
	NextCursor string      `json:"next_cursor"`
	Complete   bool        `json:"complete"`
}

// FeedEvent is one entry of a site's event feed.
type FeedEvent struct {
	EventID       string    `json:"event_id"`
	Type          string    `json:"type"`
	Time          time.Time `json:"time"`
	Pool          string    `json:"pool"`
	Quantity      int64     `json:"quantity"`
	GrantID       string    `json:"grant_id"`
	ID            string    `json:"id"`
	ChangeID      string    `json:"change_id"`
	Reference     string    `json:"reference"`
	Channel       string    `json:"channel"`
	PreviousState string    `json:"previous_state"`
	Version       uint64    `json:"version"`
}

// ParsePage decodes a response body.
func ParsePage(text string) (Page, error) {
	var page Page
	err := json.Unmarshal([]byte(text), &page)
	return page, err
}

// IsEndOfFeed reports whether every shard responded, and none had a further event.
func (page Page) IsEndOfFeed() bool { return page.Complete && len(page.Events) == 0 }
