package proxy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
	"unicode"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/singleflight"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/base/linestream"
	"github.com/escrowd/escrowd/internal/base/resolver"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/server/httpapi"
	"github.com/escrowd/escrowd/internal/server/rawio"
)

const maxIDsResponseSize = 64 << 10

// upstream sends calls to the cluster with the Go client of one token. It is safe for concurrent use.
type upstream struct {
	proxy *Proxy
	token string
	// The end of lifetime closes the client.
	lifetime    context.Context
	endLifetime context.CancelFunc

	// verifyToken sets client, canSell and isVerified.
	verification        singleflight.Group
	client              atomic.Pointer[client.Client]
	canSell, isVerified atomic.Bool

	readPermit readPermit

	// upstreamSet.mutex guards these.
	referenceCount int
	usedAt         time.Time
}

func newUpstream(proxy *Proxy, token string) *upstream {
	lifetime, endLifetime := context.WithCancel(proxy.lifetime)
	return &upstream{proxy: proxy, token: token, lifetime: lifetime, endLifetime: endLifetime}
}

// ensureVerified asks a node about the token at its first use, and after any node has refused it. Only a refusal
// here closes the streams, because nodes disagree for as long as a tokens file is being distributed.
func (upstream *upstream) ensureVerified() error {
	if upstream.isVerified.Load() {
		return nil
	}
	_, err, _ := upstream.verification.Do("", func() (any, error) { return nil, upstream.verifyToken() })
	return err
}

// verifyToken uses the proxy's shared connections, so an invalid token causes no handshake.
func (upstream *upstream) verifyToken() error {
	ctx, cancel := context.WithTimeout(upstream.lifetime, timing.ProxyCallTimeout)
	defer cancel()
	connected, err := upstream.ensureClient(ctx)
	if err != nil {
		return err
	}
	// Ids are made without a node, and a batch is split, so neither would get the 403 of a read token.
	response, err := connected.SendRequest(ctx, http.MethodPost, "/v1/ids", nil, nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if err = checkIDsResponse(response); err != nil && !errors.Is(err, client.ErrForbidden) {
		return err
	}
	if upstream.canSell.Store(err == nil); err == nil {
		connected.NewIDForPool("any") // This opens the streams.
	}
	upstream.isVerified.Store(true)
	return nil
}

// checkIDsResponse returns nil only if a node has made an id. A node can respond with 503 before it has read the token.
func checkIDsResponse(response *http.Response) error {
	body, err := io.ReadAll(io.LimitReader(response.Body, maxIDsResponseSize))
	if err != nil {
		return err
	}
	var success struct {
		IDs []string `json:"ids"`
	}
	if response.StatusCode == http.StatusOK && json.Unmarshal(body, &success) == nil && len(success.IDs) > 0 {
		return nil
	}
	if problem := (&client.Error{}); json.Unmarshal(body, problem) == nil && problem.Status == response.StatusCode && problem.Code != "" {
		return problem
	}
	return fmt.Errorf("POST /v1/ids returned status=%d and body=%.80q: %w", response.StatusCode, body, client.ErrUnexpectedResponse)
}

func (upstream *upstream) ensureClient(ctx context.Context) (*client.Client, error) {
	if connected := upstream.client.Load(); connected != nil {
		return connected, nil
	}
	proxy, token := upstream.proxy, upstream.token
	// The client would trim or reject such a token, but only a node can say whether it needs one.
	if strings.TrimSpace(token) != token || strings.ContainsFunc(token, unicode.IsControl) {
		token = strconv.QuoteToASCII(token)
	}
	connected, err := client.Connect(ctx, client.Config{
		Endpoints: extendEndpoints(proxy.endpoints, proxy.upstreams.listSiteURLs(), learnedEndpointCount),
		Token:     token, Connections: proxy.connections, DialStream: dialRawSocket, ReturnOverload: true,
	})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(upstream.lifetime, connected.Close)
	proxy.idSite.CompareAndSwap(nil, connected.GetSite())
	upstream.client.Store(connected)
	upstream.findPreferredSite() // A later token's client may find the first endpoint down.
	return connected, nil
}

// waitForPreferredSite returns the site of the proxy's first endpoint, which is the same for every token.
func (upstream *upstream) waitForPreferredSite(ctx context.Context) (string, error) {
	if site := upstream.proxy.preferredSite.Load(); site != nil {
		return *site, nil
	}
	site, err := upstream.client.Load().WaitForPreferredSite(ctx)
	if err != nil {
		return "", err
	}
	upstream.proxy.preferredSite.CompareAndSwap(nil, &site)
	return *upstream.proxy.preferredSite.Load(), nil
}

// findPreferredSite is waitForPreferredSite without the wait. It returns "" while the site is unknown.
func (upstream *upstream) findPreferredSite() string {
	ctx, cancel := context.WithCancel(upstream.lifetime)
	cancel()
	site, _ := upstream.waitForPreferredSite(ctx)
	return site
}

func dialRawSocket(ctx context.Context, network, address string) (net.Conn, error) {
	socket, err := (&resolver.Dialer{}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return rawio.NewConn(socket.(*net.TCPConn)), nil
}

// CanSell reports whether the token has the role sell, or a higher one.
func (upstream *upstream) CanSell() bool { return upstream.canSell.Load() }

func (upstream *upstream) NewID(pool string) string {
	connected := upstream.client.Load()
	id := connected.NewIDForPool(pool)
	site, _ := connected.GetHomeSite(id) // The id is valid.
	upstream.proxy.idSite.Store(site)
	upstream.proxy.metrics.ids.WithLabelValues(site).Inc()
	return id
}

// AdmitItem does not block. Unless it fails, the caller must call the sender once.
func (upstream *upstream) AdmitItem(item streamItem) (itemSender, error) {
	proxy, connected := upstream.proxy, upstream.client.Load()
	limiter := proxy.callLimiter
	if item.IsInBatch {
		limiter = proxy.batchLimiter
	}
	// Items whose home is not in the known layout share the limit of the site "" while they wait for a read of it.
	site, isKnown := connected.FindKnownHomeSite(item.GrantID)
	if err := limiter.acquireSlot(item.Class, site, connected.GetPreferredSite(), connected.GetSiteCount()); err != nil {
		proxy.recordResult(item.Operation, site, err)
		return nil, convertClientError(err)
	}
	return func() (httpapi.Result, error) {
		if !isKnown {
			return upstream.sendItemWithUnknownHome(item, limiter)
		}
		defer limiter.releaseSlot(site)
		return upstream.sendItem(item, site, limiter)
	}, nil
}

func (upstream *upstream) sendItemWithUnknownHome(item streamItem, limiter *siteLimiter) (httpapi.Result, error) {
	_, err := upstream.client.Load().GetHomeSite(item.GrantID)
	if limiter.releaseSlot(""); err != nil {
		upstream.proxy.recordResult(item.Operation, "", err)
		return httpapi.Result{}, convertClientError(err)
	}
	sendItem, err := upstream.AdmitItem(item) // The layout only grows, so it now has the home.
	if err != nil {
		return httpapi.Result{}, err
	}
	return sendItem()
}

func (upstream *upstream) sendItem(item streamItem, site string, limiter *siteLimiter) (httpapi.Result, error) {
	inProgress := upstream.proxy.metrics.callsInProgress.WithLabelValues(site)
	inProgress.Inc()
	defer inProgress.Dec()
	ctx, cancel := context.WithTimeout(context.Background(), upstream.proxy.itemTimeout)
	defer cancel()
	observeParking, stopWatching := limiter.watchParking(site, item.WaitKey, cancel)
	defer stopWatching()
	response, err := upstream.client.Load().RelayCall(linestream.WithParkingObserver(ctx, observeParking), &item.Call)
	if err != nil && errors.Is(ctx.Err(), context.Canceled) { // Not an overload, because the node may still decide the call.
		response, err = client.Response{}, &client.Error{Code: client.ErrUnavailable.Code, Reason: "timeout", Detail: "too many calls for site=" + site + " wait for the same pool or copy"}
	}
	upstream.proxy.recordResult(item.Operation, site, err)
	if errors.Is(err, client.ErrUnauthorized) || errors.Is(err, client.ErrForbidden) {
		upstream.isVerified.Store(false)
	}
	if response.Status == 0 {
		return httpapi.Result{}, convertClientError(err)
	}
	return httpapi.Result{
		Status: response.Status, Replayed: response.Replayed, GrantState: string(response.GrantState),
		GrantVersion: response.GrantVersion, HasGrantVersion: response.HasGrantVersion, Body: response.Body,
	}, nil
}

// SendRequest returns a node's response of any status, or else an error. target is the path and query.
func (upstream *upstream) SendRequest(ctx context.Context, method, target string, header http.Header, body []byte) (*http.Response, error) {
	response, err := upstream.client.Load().SendRequest(ctx, method, target, header, body)
	failure := err
	switch {
	case err != nil:
	case response.StatusCode == http.StatusServiceUnavailable:
		failure = &client.Error{Status: response.StatusCode, Code: client.ErrUnavailable.Code, Detail: method + " " + target}
	case response.StatusCode == http.StatusUnauthorized:
		failure = &client.Error{Status: response.StatusCode, Code: client.ErrUnauthorized.Code, Detail: method + " " + target}
		upstream.isVerified.Store(false)
	}
	upstream.proxy.recordResult("request", "", failure)
	return response, convertClientError(err)
}

// convertClientError marks the errors whose problem the caller gets unchanged.
func convertClientError(err error) error {
	if cause, isProblem := errors.AsType[*client.Error](err); isProblem {
		return &relayError{Code: cause.Code, Reason: cause.Reason, Detail: cause.Detail}
	}
	return err
}
