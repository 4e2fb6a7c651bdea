package main

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startUnsettledRelay reports a confirmed grant's state as a node does between a recovery and its settlement.
func startUnsettledRelay(t *testing.T, nodeURL string) string {
	target, err := url.Parse(nodeURL)
	requireNoError(t, err)
	relay := httputil.NewSingleHostReverseProxy(target)
	relay.ModifyResponse = func(response *http.Response) error {
		if response.StatusCode == http.StatusSwitchingProtocols {
			return errors.New("the relay has no streams")
		}
		if response.Header.Get("Escrowd-Grant-State") != "" {
			response.Header.Set("Escrowd-Grant-State", "unknown")
		}
		body, err := io.ReadAll(response.Body)
		err = errors.Join(err, response.Body.Close())
		response.Body = io.NopCloser(strings.NewReader(strings.ReplaceAll(string(body), `"grant_state":"confirmed"`, `"grant_state":  "unknown"`)))
		return err
	}
	server := httptest.NewServer(relay)
	t.Cleanup(server.Close)
	return server.URL
}

func TestChargeMatchesTheGrant(t *testing.T) {
	longtest.SkipByDefault(t)
	nodeURL := startCluster(t)
	holdCart := func(t *testing.T, endpoint string) (*shop, *order) {
		escrow, err := client.Connect(t.Context(), client.Config{Endpoints: []string{endpoint}})
		requireNoError(t, err)
		t.Cleanup(func() { escrow.Close() })
		_, err = escrow.CreatePool(t.Context(), client.PoolRequest{Name: "seats", Limit: 100})
		requireNoError(t, err)
		shop := &shop{escrow, directoryDatabase(t.TempDir())}
		order, err := shop.holdCart(t.Context(), []client.Item{{Pool: "seats", Quantity: 1}})
		requireNoError(t, err)
		return shop, order
	}
	checkOrder := func(t *testing.T, shop *shop, number, expectedState string, expectsCharge bool) {
		t.Helper()
		var saved order
		var isCharged bool
		requireNoError(t, errors.Join(shop.database.readRow("orders", number, &saved), shop.database.readRow("charges", number, &isCharged)))
		if saved.State != expectedState || isCharged != expectsCharge {
			t.Errorf("got state=%s and isCharged=%t, expected %s and %t", saved.State, isCharged, expectedState, expectsCharge)
		}
	}
	t.Run("sweep before the charge", func(t *testing.T) {
		shop, order := holdCart(t, nodeURL)
		requireNoError(t, errors.Join(shop.sweepOrder(t.Context(), order), shop.saveState(order, statePaying), shop.completePayment(t.Context(), order)))
		checkOrder(t, shop, order.Number, stateEnded, false)
	})
	t.Run("sweep overwrites the state of a crashed payment", func(t *testing.T) {
		shop, order := holdCart(t, nodeURL)
		requireNoError(t, errors.Join(shop.setCharge(order, true), shop.sweepOrder(t.Context(), order), shop.finishOrders(t.Context())))
		checkOrder(t, shop, order.Number, stateEnded, false)
	})
	t.Run("unknown state", func(t *testing.T) {
		shop, order := holdCart(t, startUnsettledRelay(t, nodeURL))
		requireNoError(t, errors.Join(shop.payOrder(t.Context(), order), shop.saveState(order, statePaying)))
		if err := shop.finishOrders(t.Context()); err == nil {
			t.Error("got no error, expected one that names the settlement")
		}
		checkOrder(t, shop, order.Number, statePaying, true)
	})
}
