package proxy

import (
	"errors"
	"sync"
	"time"

	"github.com/escrowd/escrowd/client"
)

const (
	maxUpstreamCount = 1000
	// An upstream is closed after one to two upstreamIdleTimeouts without a request.
	upstreamIdleTimeout = 5 * time.Minute
	// minEvictionIdleTime keeps more than maxUpstreamCount active tokens from evicting each other, which would
	// open new streams for every call.
	minEvictionIdleTime = time.Minute
)

// upstreamSet holds one upstream per token, because a stream is authenticated by its handshake.
type upstreamSet struct {
	proxy *Proxy

	mutex   sync.Mutex
	byToken map[string]*upstream
	// siteURLs outlasts the client that learned it.
	siteURLs []string
}

func newUpstreamSet(proxy *Proxy) *upstreamSet {
	return &upstreamSet{proxy: proxy, byToken: map[string]*upstream{}}
}

// acquireUpstream returns the upstream of a token that a node has accepted. The caller must call ReleaseReference.
func (set *upstreamSet) acquireUpstream(token []byte) (*upstream, error) {
	found := set.findOrAddUpstream(token)
	if found == nil {
		return nil, makeOverloadError("the proxy has served limit=%d other tokens in the last %s", maxUpstreamCount, minEvictionIdleTime)
	}
	if err := found.ensureVerified(); err != nil {
		// After any other failure, a new client would only add handshakes to the nodes' load.
		if errors.Is(err, client.ErrUnauthorized) || found.client.Load() == nil {
			found.removeFromSet()
		}
		found.ReleaseReference()
		return nil, err
	}
	return found, nil
}

// findOrAddUpstream adds a reference. It returns nil if the set is full.
func (set *upstreamSet) findOrAddUpstream(token []byte) *upstream {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	found := set.byToken[string(token)]
	if found == nil {
		if len(set.byToken) >= maxUpstreamCount && set.evictUpstreams(minEvictionIdleTime) == 0 {
			return nil
		}
		found = newUpstream(set.proxy, string(token))
		set.byToken[found.token] = found
	}
	found.referenceCount++
	found.usedAt = time.Now()
	return found
}

// evictUpstreams requires the mutex.
func (set *upstreamSet) evictUpstreams(minIdleTime time.Duration) (evictedCount int) {
	cutoff := time.Now().Add(-minIdleTime)
	for token, candidate := range set.byToken {
		if candidate.referenceCount == 0 && candidate.usedAt.Before(cutoff) {
			delete(set.byToken, token)
			candidate.endLifetime()
			evictedCount++
		}
	}
	return evictedCount
}

// expireUpstreams keeps the client of a retired token from polling the cluster forever.
func (set *upstreamSet) expireUpstreams() {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.evictUpstreams(upstreamIdleTimeout)
}

func (set *upstreamSet) countUpstreams() int {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	return len(set.byToken)
}

// listSiteURLs returns the nodes of the proxy's site, as a client last knew them. The caller must not modify them.
func (set *upstreamSet) listSiteURLs() []string {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	for _, candidate := range set.byToken {
		if connected := candidate.client.Load(); connected != nil {
			set.siteURLs = connected.ListSiteURLs()
			break
		}
	}
	return set.siteURLs
}

// removeFromSet makes the token's next request connect again. The caller holds a reference.
func (upstream *upstream) removeFromSet() {
	set := upstream.proxy.upstreams
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if set.byToken[upstream.token] == upstream {
		delete(set.byToken, upstream.token)
	}
}

// ReleaseReference is called once, when the response has ended or its connection has failed.
func (upstream *upstream) ReleaseReference() {
	set := upstream.proxy.upstreams
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if upstream.referenceCount--; upstream.referenceCount == 0 && set.byToken[upstream.token] != upstream {
		upstream.endLifetime()
	}
}
