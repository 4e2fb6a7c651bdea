package client_test

import (
	"errors"
	"testing"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

func TestResultsHaveTheGrantVersionOnStreamsAndBatches(t *testing.T) {
	const version = 7
	fixture := startFixture(t, noNode, func(_ topology.NodeID, request protocol.Request) protocol.Response {
		response := responseOK
		if request.Operation == protocol.OperationConfirm {
			response.Code = protocol.CodeExpired
		}
		response.Grant.Version = version
		return response
	})
	for _, supportsUpgrade := range []bool{true, false} {
		connected, ctx := startBalancer(t, fixture, supportsUpgrade).connectClient(t), makeContext(t)
		granted, _ := connected.Grant(ctx, client.GrantRequest{ID: "a", Pool: "show", Quantity: 1, AnyOf: []string{}})
		read, _ := connected.GetGrant(ctx, "a")
		release, _ := connected.Release(ctx, client.ReleaseRequest{GrantID: "a"})
		if granted.Version != version || read.Version != version || release.Version != version {
			t.Errorf("supportsUpgrade=%t: granted=%+v read=%+v release=%+v, expected version=%d", supportsUpgrade, granted, read, release, version)
		}
		_, err := connected.Confirm(ctx, "a")
		if problem, isProblem := errors.AsType[*client.Error](err); !isProblem || problem.GrantVersion != version {
			t.Errorf("supportsUpgrade=%t: err=%#v, expected GrantVersion=%d", supportsUpgrade, err, version)
		}
	}
}
