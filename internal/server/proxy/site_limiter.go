package proxy

import (
	"fmt"
	"sync"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/base/admission"
)

// maxBatchItems is the limit of the proxy's own site, and also that of all other sites together.
const maxBatchItems = 16_000

// reserveDivisor makes each admission class leave that fraction of a limit to the more urgent ones.
const reserveDivisor = 16

// siteLimiter bounds the calls in progress by home site. Calls for an unreachable site last a thousand times longer
// than the others, so they would fill any shared limit. Each site therefore has a fixed share.
type siteLimiter struct {
	// remoteLimit is divided equally between the other sites.
	localLimit, remoteLimit int

	mutex      sync.Mutex
	callCounts map[string]int
}

func newSiteLimiter(localLimit, remoteLimit int) *siteLimiter {
	return &siteLimiter{localLimit: localLimit, remoteLimit: remoteLimit, callCounts: map[string]int{}}
}

// acquireSlot returns nil if the caller may send a call to site, and must then call releaseSlot.
func (limiter *siteLimiter) acquireSlot(class admission.Class, site, localSite string, siteCount int) error {
	limit := limiter.localLimit
	if site != localSite {
		limit = limiter.remoteLimit / max(1, siteCount-1)
	}
	limit -= limit * int(class) / reserveDivisor
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	if limiter.callCounts[site] >= limit {
		return makeOverloadError("the proxy has reached limit=%d of calls in progress for site=%s", limit, site)
	}
	limiter.callCounts[site]++
	return nil
}

func (limiter *siteLimiter) releaseSlot(site string) {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	limiter.callCounts[site]--
}

func makeOverloadError(format string, arguments ...any) error {
	return &client.Error{Code: client.ErrOverloaded.Code, Reason: client.ErrOverloaded.Reason, Detail: fmt.Sprintf(format, arguments...)}
}
