package api

import "time"

// Window is an interval in which a pool is on sale. A zero time leaves that end unbounded.
type Window struct {
	// Channel restricts the window to the grant requests that name it. If it is "", every request can buy.
	Channel  string    `json:"channel,omitempty"`
	OpensAt  time.Time `json:"opens_at,omitzero"`
	ClosesAt time.Time `json:"closes_at,omitzero"`
}
