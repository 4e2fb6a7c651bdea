package client_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/base/pathname"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

func connectThroughProxy(t *testing.T, respond respondFunc) (*client.Client, *apitest.Proxy) {
	proxy := apitest.StartProxy(t, "http://"+startFixture(t, noNode, respond).cluster.GetNode(0).ClientAddress)
	connected, err := client.Connect(makeContext(t), client.Config{
		Endpoints: []string{proxy.URL}, TLS: proxy.Client().Transport.(*http.Transport).TLSClientConfig,
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(connected.Close)
	return connected, proxy
}

// callEveryMethod uses name as the id and as the pool, and returns each method's error.
func callEveryMethod(t *testing.T, connected *client.Client, name string) map[string]error {
	ctx, errs := makeContext(t), map[string]error{"ExportGrants": nil}
	_, errs["CreatePool"] = connected.CreatePool(ctx, client.PoolRequest{Name: name, Limit: 1})
	_, errs["AdjustPool"] = connected.AdjustPool(ctx, client.Adjustment{ID: name, Pool: name, Delta: -1})
	_, errs["GetPool"] = connected.GetPool(ctx, name)
	_, errs["ListPools"] = connected.ListPools(ctx)
	_, errs["AuditPool"] = connected.AuditPool(ctx, name)
	_, errs["Grant"] = connected.Grant(ctx, client.GrantRequest{ID: name, Pool: name, Quantity: 1})
	_, errs["GetGrant"] = connected.GetGrant(ctx, name)
	_, errs["Confirm"] = connected.Confirm(ctx, name)
	_, errs["Release"] = connected.Release(ctx, client.ReleaseRequest{GrantID: name})
	_, errs["Cancel"] = connected.Cancel(ctx, name)
	for _, err := range connected.ExportGrants(ctx, name) {
		errs["ExportGrants"] = err
	}
	errs["DeletePool"] = connected.DeletePool(ctx, name, true)
	return errs
}

func TestProxyResponseIsNeverTakenForANodeResponse(t *testing.T) {
	for name, response := range apitest.ProxyResponses {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			connected, proxy := connectThroughProxy(t, nil)
			proxy.Response.Store(&response)
			for method, err := range callEveryMethod(t, connected, "a") {
				if !errors.Is(err, client.ErrUnexpectedResponse) {
					t.Errorf("%s: got err=%v, expected ErrUnexpectedResponse", method, err)
				}
			}
		})
	}
}

func TestNamesSurviveANormalisingProxy(t *testing.T) {
	for _, name := range []string{"u/../victim", "..", "victim/", "/a+b&c", pathname.Placeholder} {
		var isDeleted atomic.Bool
		connected, _ := connectThroughProxy(t, func(_ topology.NodeID, request protocol.Request) protocol.Response {
			names := []string{request.ID, request.Pool}
			if request.Query != nil {
				names = append(names, request.Query.Pools...)
			}
			if slices.ContainsFunc(names, func(actual string) bool { return actual != "" && actual != name }) {
				t.Errorf("name=%q arrived as names=%q", name, names)
			}
			isDeleted.CompareAndSwap(false, request.Operation == protocol.OperationDeletePool)
			response := responseOK
			response.Report = &protocol.Report{Pools: []protocol.PoolCounters{{Pool: name, Deleted: isDeleted.Load()}}}
			return response
		})
		for method, err := range callEveryMethod(t, connected, name) {
			if err != nil {
				t.Errorf("%s with name=%q: %v", method, name, err)
			}
		}
	}
}

func TestEndpointWithAMaintenancePageIsSkipped(t *testing.T) {
	page := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer page.Close()
	nodeURL := "http://" + startFixture(t, noNode, nil).cluster.GetNode(0).ClientAddress
	connected, err := client.Connect(makeContext(t), client.Config{Endpoints: []string{page.URL, nodeURL}})
	if err != nil {
		t.Fatal(err)
	}
	connected.Close()
}

func TestPoolNamedLikeARouteIsReadThroughAProxyThatDecodesSlashes(t *testing.T) {
	connected, _ := connectThroughProxy(t, func(_ topology.NodeID, request protocol.Request) protocol.Response {
		return apitest.RespondWithSuccess(request)
	})
	for _, name := range []string{"show/audit", "show/grants", "show/2"} {
		if pool, err := connected.GetPool(makeContext(t), name); err != nil || pool.Name != name {
			t.Errorf("name=%q: got pool=%+v and err=%v", name, pool, err)
		}
	}
}

func TestExportThroughAnHTTP10ProxyFailsWithoutARetry(t *testing.T) {
	connected, proxy := connectThroughProxy(t, nil)
	proxy.Response.Store(&apitest.ProxyResponse{
		Status: http.StatusHTTPVersionNotSupported, ContentType: "application/problem+json", Body: `{"status":505,"code":"http_version_not_supported"}`,
	})
	var err error
	ctx := makeContext(t)
	for _, err = range connected.ExportGrants(ctx, "show") {
		break
	}
	if problem, isProblem := errors.AsType[*client.Error](err); !isProblem || problem.Status != http.StatusHTTPVersionNotSupported || ctx.Err() != nil {
		t.Errorf("err=%v, expected status=505 before the context's deadline", err)
	}
}
