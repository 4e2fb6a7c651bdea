package proxy

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/escrowd/escrowd/client"
)

const (
	maxUpstreamCount = 64
	// An upstream is closed after one to two upstreamIdleIntervals without a request.
	upstreamIdleInterval = 5 * time.Minute
	connectLogInterval   = 10 * time.Second
)

var errTooManyTokens = &client.Error{
	Code: client.ErrOverloaded.Code, Reason: client.ErrOverloaded.Reason, Detail: fmt.Sprintf("the proxy has requests in progress for %d other tokens", maxUpstreamCount),
}

// upstreamSet holds one Go client per token, because a stream is authenticated by its handshake.
type upstreamSet struct {
	config     client.Config
	logger     *slog.Logger
	logLimiter rate.Sometimes
	// lifetime ends at closeAll.
	lifetime context.Context
	closeAll context.CancelFunc

	mutex   sync.Mutex
	byToken map[string]*upstream
}

type upstream struct {
	set   *upstreamSet
	token string
	// ensureConnected sets client and canSell.
	ensureConnected func() error
	client          *client.Client
	canSell         bool
	closeClient     context.CancelFunc

	// set.mutex guards these.
	referenceCount int
	usedAt         time.Time
}

func newUpstreamSet(config client.Config, logger *slog.Logger) *upstreamSet {
	set := &upstreamSet{config: config, logger: logger, logLimiter: rate.Sometimes{Interval: connectLogInterval}, byToken: map[string]*upstream{}}
	set.lifetime, set.closeAll = context.WithCancel(context.Background())
	go set.expireUpstreams()
	return set
}

// acquireUpstream returns the connected upstream of token. The caller must call ReleaseReference.
func (set *upstreamSet) acquireUpstream(token []byte) (*upstream, error) {
	found := set.findOrAddUpstream(token)
	if found == nil {
		return nil, errTooManyTokens
	}
	if err := found.ensureConnected(); err != nil {
		found.removeFromSet()
		found.ReleaseReference()
		return nil, err
	}
	return found, nil
}

// findOrAddUpstream adds a reference. It returns nil if the set is full and every upstream is in use.
func (set *upstreamSet) findOrAddUpstream(token []byte) *upstream {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	found := set.byToken[string(token)]
	if found == nil {
		if len(set.byToken) >= maxUpstreamCount && !set.evictOldestUpstream(0) {
			return nil
		}
		lifetime, closeClient := context.WithCancel(set.lifetime)
		added := &upstream{set: set, token: string(token), closeClient: closeClient}
		added.ensureConnected = sync.OnceValue(func() error { return added.connectClient(lifetime) })
		set.byToken[added.token], found = added, added
	}
	found.referenceCount++
	found.usedAt = time.Now()
	return found
}

// evictOldestUpstream closes the least recently used upstream without references, provided that it has been
// unused for minIdleTime. It requires the mutex.
func (set *upstreamSet) evictOldestUpstream(minIdleTime time.Duration) (isEvicted bool) {
	var oldest *upstream
	for _, candidate := range set.byToken {
		if candidate.referenceCount == 0 && (oldest == nil || candidate.usedAt.Before(oldest.usedAt)) {
			oldest = candidate
		}
	}
	if oldest == nil || time.Since(oldest.usedAt) < minIdleTime {
		return false
	}
	delete(set.byToken, oldest.token)
	oldest.closeClient()
	return true
}

// expireUpstreams keeps the client of a retired token from polling the cluster forever.
func (set *upstreamSet) expireUpstreams() {
	for ticks := time.Tick(upstreamIdleInterval); ; {
		select {
		case <-set.lifetime.Done():
			return
		case <-ticks:
		}
		set.mutex.Lock()
		for range len(set.byToken) {
			set.evictOldestUpstream(upstreamIdleInterval)
		}
		set.mutex.Unlock()
	}
}

func (upstream *upstream) connectClient(lifetime context.Context) (err error) {
	ctx, cancel := context.WithTimeout(lifetime, callTimeout)
	defer cancel()
	set, config := upstream.set, upstream.set.config
	config.Token = upstream.token
	if upstream.client, err = client.Connect(ctx, config); err != nil {
		if !errors.Is(err, client.ErrUnauthorized) {
			set.logLimiter.Do(func() { set.logger.Warn("cannot connect to the cluster", "error", err) })
		}
		return err
	}
	context.AfterFunc(lifetime, upstream.client.Close)
	upstream.client.NewID() // This opens the streams.
	// Ids are made without a node, and a batch is split, so neither would get the 403 of a read token.
	response, err := upstream.client.SendRequest(ctx, http.MethodPost, "/v1/ids", nil, nil)
	if err != nil {
		return err
	}
	upstream.canSell = !isTokenRefusal(response.StatusCode)
	return response.Body.Close()
}

func isTokenRefusal(status int) bool {
	return status == http.StatusUnauthorized || status == http.StatusForbidden
}

// removeFromSet makes the token's next request connect again. The caller holds a reference.
func (upstream *upstream) removeFromSet() {
	set := upstream.set
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if set.byToken[upstream.token] == upstream {
		delete(set.byToken, upstream.token)
	}
}

func (upstream *upstream) ReleaseReference() {
	set := upstream.set
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if upstream.referenceCount--; upstream.referenceCount == 0 && set.byToken[upstream.token] != upstream {
		upstream.closeClient()
	}
}
