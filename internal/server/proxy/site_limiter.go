package proxy

import (
	"fmt"
	"strings"
	"sync"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/base/admission"
	"github.com/escrowd/escrowd/internal/base/quota"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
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
	// parkedSlots divides each site's limit between the causes for which its calls wait at a node.
	parkedSlots map[string]*quota.Table[string]
}

// copyWaitKey is no valid pool name.
const copyWaitKey = " copy"

// getWaitKey names what a parked call is likely to wait for: another site's copy, or a pool. A call on an existing grant names no pool.
func getWaitKey(request *protocol.Request) string {
	if request.IsRemote {
		return copyWaitKey
	}
	return request.Pool
}

func newSiteLimiter(localLimit, remoteLimit int) *siteLimiter {
	return &siteLimiter{localLimit: localLimit, remoteLimit: remoteLimit, callCounts: map[string]int{}, parkedSlots: map[string]*quota.Table[string]{}}
}

// acquireSlot returns nil if the caller may send a call to site, and must then call releaseSlot.
func (limiter *siteLimiter) acquireSlot(class admission.Class, site, localSite string, siteCount int) error {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	limit := limiter.localLimit
	if site != localSite {
		limit = limiter.remoteLimit / max(1, siteCount-1)
	}
	if limiter.parkedSlots[site] == nil {
		limiter.parkedSlots[site] = quota.NewTable[string](limit)
	}
	limiter.parkedSlots[site].SetLimit(limit)
	if limit -= limit * int(class) / reserveDivisor; limiter.callCounts[site] >= limit {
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

// watchParking requires a slot of site. It calls cancel if the call is parked while waitKey has no room, because such calls would
// fill the site's limit. The caller must call stopWatching when the call ends.
func (limiter *siteLimiter) watchParking(site, waitKey string, cancel func()) (observeParking, stopWatching func()) {
	var hasSlot, isStopped bool
	return func() {
			limiter.mutex.Lock()
			defer limiter.mutex.Unlock()
			switch slots := limiter.parkedSlots[site]; {
			case hasSlot || isStopped:
			case slots.HasRoom(waitKey):
				waitKey = strings.Clone(waitKey) // The table outlives the request's buffer.
				slots.TakeSlot(waitKey)
				hasSlot = true
			default:
				cancel()
			}
		}, func() {
			limiter.mutex.Lock()
			defer limiter.mutex.Unlock()
			if isStopped = true; hasSlot {
				limiter.parkedSlots[site].ReleaseSlot(waitKey)
			}
		}
}

func makeOverloadError(format string, arguments ...any) error {
	return &client.Error{Code: client.ErrOverloaded.Code, Reason: client.ErrOverloaded.Reason, Detail: fmt.Sprintf(format, arguments...)}
}
