package proxy

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/escrowd/escrowd/internal/server/httpapi"
)

const (
	// readPermitLifetime is how long after a node has accepted a token the proxy serves that token's reads itself. A node
	// reloads its tokens within 1.2 s, so a revocation still takes effect within the documented 2 s.
	readPermitLifetime      = 600 * time.Millisecond
	readPermitCheckInterval = 200 * time.Millisecond
)

// readPermit is a node's confirmation that one token may read all pools. It is safe for concurrent use.
type readPermit struct {
	mutex sync.Mutex
	// Both are the send times of checks.
	acceptedAt, checkedAt time.Time
	isChecking            bool
}

// admitLocalRead reports whether the permit is valid, and whether the caller must check the token and call finishCheck.
func (permit *readPermit) admitLocalRead(now time.Time) (isValid, needsCheck bool) {
	permit.mutex.Lock()
	defer permit.mutex.Unlock()
	if needsCheck = !permit.isChecking && now.Sub(permit.checkedAt) >= readPermitCheckInterval; needsCheck {
		permit.isChecking, permit.checkedAt = true, now
	}
	return now.Sub(permit.acceptedAt) < readPermitLifetime, needsCheck
}

// finishCheck takes the HTTP status of a node's response, or 0.
func (permit *readPermit) finishCheck(status int) {
	permit.mutex.Lock()
	defer permit.mutex.Unlock()
	switch permit.isChecking = false; status {
	case http.StatusNoContent:
		permit.acceptedAt = permit.checkedAt
	case http.StatusUnauthorized, http.StatusForbidden:
		permit.acceptedAt = time.Time{}
	}
}

// mayReadLocally renews the permit in the background, so that no read of a busy token waits for a node.
func (upstream *upstream) mayReadLocally() bool {
	isValid, needsCheck := upstream.readPermit.admitLocalRead(time.Now())
	if needsCheck {
		go func() { upstream.readPermit.finishCheck(upstream.checkReadAccess()) }()
	}
	return isValid
}

func (upstream *upstream) checkReadAccess() (status int) {
	ctx, cancel := context.WithTimeout(upstream.lifetime, changesTimeout)
	defer cancel()
	response, err := upstream.client.Load().SendRequest(ctx, http.MethodGet, httpapi.PoolChangesPath, nil, nil)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}
