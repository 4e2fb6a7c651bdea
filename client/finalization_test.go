package client_test

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/server/httpapi"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

// slowSurveyBackend waits for a node that does not respond, for longer than the timeout of a call's first attempt.
type slowSurveyBackend struct{ *apitest.Backend }

func (backend slowSurveyBackend) SurveyNodes() map[topology.NodeID]*protocol.NodeReport {
	time.Sleep(1200 * time.Millisecond)
	return map[topology.NodeID]*protocol.NodeReport{}
}

func TestFinalizationReportsARefusalAfterASlowSurvey(t *testing.T) {
	t.Parallel()
	cluster := apitest.NewCluster(1, "fra")
	backend := slowSurveyBackend{&apitest.Backend{Cluster: cluster, Respond: apitest.RespondWithSuccess}}
	listener := apitest.Listen(t, cluster.GetNode(0))
	apitest.Serve(t, httpapi.NewServer(httpapi.Config{Backend: backend, Logger: slog.New(slog.DiscardHandler)}), listener)
	_, err := (&fixture{cluster: cluster}).connectClient(t, "", 0).FinalizeUpgrade(makeContext(t))
	if err == nil || errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), "nodes=fra-0 are unreachable") {
		t.Errorf("err=%v: expected a final refusal that names fra-0", err)
	}
}
