package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// connectAfterTimeouts returns a client whose first timeoutCount attempts get 503 timeout, and all others response.
func connectAfterTimeouts(t *testing.T, timeoutCount int64, response protocol.Response) *client.Client {
	var attemptCount atomic.Int64
	return startFixture(t, noNode, func(topology.NodeID, protocol.Request) protocol.Response {
		if attemptCount.Add(1) <= timeoutCount {
			return protocol.Response{Code: protocol.CodeTimeout}
		}
		return response
	}).client
}

func callCreatePool(ctx context.Context, connection *client.Client) error {
	_, err := connection.CreatePool(ctx, client.PoolRequest{Name: "show", Limit: 1})
	return err
}

func callDeletePool(ctx context.Context, connection *client.Client) error {
	return connection.DeletePool(ctx, "show", true)
}

func callRelease(ctx context.Context, connection *client.Client) error {
	_, err := connection.Release(ctx, client.ReleaseRequest{GrantID: "a"})
	return err
}

func callExtend(ctx context.Context, connection *client.Client) error {
	_, err := connection.Extend(ctx, client.ExtendRequest{GrantID: "a", ID: "e", TTL: time.Minute})
	return err
}

func TestRefusalAfterAnUndecidedAttemptIsUnknownUnlessPermanent(t *testing.T) {
	for name, test := range map[string]struct {
		call                callFunc
		code                protocol.Code
		first, afterTimeout error
	}{
		"Grant without a pool":        {callGrant, protocol.CodePoolNotFound, client.ErrPoolNotFound, client.ErrUnavailable},
		"Grant with a conflict":       {callGrant, protocol.CodeIDConflict, client.ErrIDConflict, client.ErrIDConflict},
		"Release with a conflict":     {callRelease, protocol.CodeIDConflict, client.ErrIDConflict, client.ErrIDConflict},
		"AdjustPool with a conflict":  {callAdjustPool, protocol.CodeIDConflict, client.ErrIDConflict, client.ErrIDConflict},
		"CreatePool of another limit": {callCreatePool, protocol.CodePoolExists, client.ErrPoolExists, client.ErrPoolExists},
		"CreatePool, since deleted":   {callCreatePool, protocol.CodePoolDeleted, client.ErrPoolDeleted, client.ErrUnavailable},
		"Grant sold out":              {callGrant, protocol.CodeSoldOut, client.ErrSoldOut, client.ErrSoldOut},
		"Release without a grant":     {callRelease, protocol.CodeGrantNotFound, client.ErrGrantNotFound, client.ErrUnavailable},
		"Grant of a closed pool":      {callGrant, protocol.CodePoolClosed, client.ErrPoolClosed, client.ErrUnavailable},
		"Extend without a grant":      {callExtend, protocol.CodeGrantNotFound, client.ErrGrantNotFound, client.ErrUnavailable},
		"Extend after a confirm":      {callExtend, protocol.CodeConfirmed, client.ErrConfirmed, client.ErrConfirmed},
		"Release of too much":         {callRelease, protocol.CodeReleaseExceedsGrant, client.ErrReleaseExceedsGrant, client.ErrReleaseExceedsGrant},
		"GetGrant":                    {callGetGrant, protocol.CodeGrantNotFound, client.ErrGrantNotFound, client.ErrGrantNotFound},
		"AdjustPool without a pool":   {callAdjustPool, protocol.CodePoolNotFound, client.ErrPoolNotFound, client.ErrUnavailable},
		"AdjustPool too large":        {callAdjustPool, protocol.CodeLimitTooLarge, client.ErrInvalidRequest, client.ErrUnavailable},
		"DeletePool in use":           {callDeletePool, protocol.CodePoolInUse, client.ErrPoolInUse, client.ErrPoolInUse},
		"DeletePool without a pool":   {callDeletePool, protocol.CodePoolNotFound, client.ErrPoolNotFound, client.ErrPoolNotFound},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for timeoutCount, expected := range []error{test.first, test.afterTimeout} {
				err := test.call(makeContext(t), connectAfterTimeouts(t, int64(timeoutCount), protocol.Response{Code: test.code}))
				if !errors.Is(err, expected) || !errors.Is(expected, test.first) && errors.Is(err, test.first) {
					t.Errorf("timeoutCount=%d: got err=%v, expected only %v", timeoutCount, err, expected)
				}
			}
		})
	}
}

func TestSavedRefusalOfARaiseIsFinalAfterAnUndecidedAttempt(t *testing.T) {
	connected := connectAfterTimeouts(t, 1, protocol.Response{Code: protocol.CodeLimitTooLarge, Replayed: true})
	if err := callAdjustPool(makeContext(t), connected); !errors.Is(err, client.ErrInvalidRequest) {
		t.Errorf("got err=%v, expected ErrInvalidRequest", err)
	}
}

// The origin replays its success only for the key that has deleted the pool.
func TestDeletePoolSucceedsIfItsRetryFindsThePoolDeleted(t *testing.T) {
	var firstKey atomic.Pointer[string]
	connected := startFixture(t, noNode, func(_ topology.NodeID, request protocol.Request) protocol.Response {
		switch {
		case request.Operation != protocol.OperationDeletePool:
		case firstKey.CompareAndSwap(nil, new(strings.Clone(request.Query.DeletionKey))):
			return protocol.Response{Code: protocol.CodeTimeout}
		case *firstKey.Load() == request.Query.DeletionKey:
			return protocol.Response{Code: protocol.CodeOK, Replayed: true}
		}
		return protocol.Response{Code: protocol.CodePoolNotFound}
	}).client
	for index, expected := range []error{nil, client.ErrPoolNotFound} {
		if err := callDeletePool(makeContext(t), connected); !errors.Is(err, expected) {
			t.Errorf("call index=%d: got err=%v, expected %v", index, err, expected)
		}
	}
}

func TestSendRequestRelaysARefusalOnlyWithoutAnUndecidedAttempt(t *testing.T) {
	sendDeletion := func(timeoutCount int64) (*http.Response, error) {
		connected := connectAfterTimeouts(t, timeoutCount, protocol.Response{Code: protocol.CodePoolNotFound})
		return connected.SendRequest(makeContext(t), http.MethodDelete, "/v1/pools/show?force=true", nil, nil)
	}
	response, err := sendDeletion(0)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusNotFound || !strings.Contains(string(body), "pool_not_found") {
		t.Errorf("got status=%d and body=%s, expected 404 pool_not_found", response.StatusCode, body)
	}
	if _, err := sendDeletion(1); !errors.Is(err, client.ErrUnavailable) { //nolint:bodyclose // There is no response.
		t.Errorf("got err=%v, expected ErrUnavailable", err)
	}
}

// A vouch that has succeeded refuses its own repeat.
func TestRefusalOfARepeatedVouchIsUnknown(t *testing.T) {
	fixture := startFixture(t, noNode, respondWithSuccess)
	for lostResponseCount, expected := range []error{&client.Error{Code: "vouch_refused"}, client.ErrUnavailable} {
		var attemptCount atomic.Int64
		var isConnected atomic.Bool
		connected := connectToURLs(t, startIntermediary(t, fixture.getURL(0), func(writer http.ResponseWriter, request *http.Request) bool {
			if request.URL.Path == "/v1/cluster" && isConnected.Load() { // A vouch goes to the node's own URL.
				cluster, _ := fixture.client.GetCluster(request.Context())
				cluster.Nodes = []client.Node{{Name: "fra-0", Site: "fra", URL: "http://" + request.Host}}
				writer.Header().Set("Content-Type", "application/json")
				_ = json.NewEncoder(writer).Encode(cluster)
				return true
			}
			if !strings.HasSuffix(request.URL.Path, "/vouch") {
				return false
			}
			if attemptCount.Add(1) <= int64(lostResponseCount) {
				writer.WriteHeader(http.StatusGatewayTimeout)
				return true
			}
			writer.Header().Set("Content-Type", "application/problem+json")
			writer.WriteHeader(http.StatusConflict)
			_, _ = io.WriteString(writer, `{"status":409,"code":"vouch_refused"}`)
			return true
		}))
		isConnected.Store(true)
		if err := connected.Vouch(makeContext(t), "fra-0", "fra/0"); !errors.Is(err, expected) {
			t.Errorf("lostResponseCount=%d: got err=%v, expected %v", lostResponseCount, err, expected)
		}
	}
}
