package proxy

import (
	"net/http"
	"sync"
	"time"
)

// readPermitLifetime is how long after a node has accepted a token's read the proxy serves that token's reads itself.
const readPermitLifetime = time.Second

// readPermit stands in for the nodes' check of one token. It is safe for concurrent use.
type readPermit struct {
	mutex sync.Mutex
	// Both are the start times of relayed reads.
	acceptedAt, relayedAt time.Time
}

// admitLocalRead reports false if the caller must relay its read and call recordStatus. That includes one read after half of
// the lifetime, so that the permit of a busy token never expires.
func (permit *readPermit) admitLocalRead(now time.Time) bool {
	permit.mutex.Lock()
	defer permit.mutex.Unlock()
	if now.Sub(permit.acceptedAt) < readPermitLifetime && now.Sub(permit.relayedAt) < readPermitLifetime/2 {
		return true
	}
	permit.relayedAt = now
	return false
}

// recordStatus takes a node's response to a read that started at startedAt.
func (permit *readPermit) recordStatus(status int, startedAt time.Time) {
	permit.mutex.Lock()
	defer permit.mutex.Unlock()
	switch status {
	case http.StatusOK, http.StatusNotModified:
		if startedAt.After(permit.acceptedAt) {
			permit.acceptedAt = startedAt
		}
	case http.StatusUnauthorized, http.StatusForbidden:
		permit.acceptedAt = time.Time{}
	}
}
