package httpapi

import (
	"log/slog"
	"net/http"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

type blockedBackend struct{ *apitest.Backend }

func (blockedBackend) SurveyNodes() map[topology.NodeID]*protocol.NodeReport { return nil }

func TestBlockedNodeDoesNotReportOtherNodesAsDown(t *testing.T) {
	backend, listener := blockedBackend{&apitest.Backend{Cluster: apitest.NewCluster(3, "fra")}}, apitest.Listen(t, &topology.Node{})
	apitest.Serve(t, NewServer(Config{Backend: backend, Logger: slog.New(slog.DiscardHandler)}), listener)
	request := apitest.MakeRequest(t, "http://"+listener.Addr().String(), "GET /v1/cluster/status", nil)
	apitest.SendRequest(t, http.DefaultClient, request).AssertContains(t, http.StatusServiceUnavailable, "ask another node")
}
