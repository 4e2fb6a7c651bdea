package httpapi

import (
	"log/slog"
	"net/http"
	"testing"

	"github.com/escrowd/escrowd/internal/base/admission"
)

func TestLivenessProbeSucceedsWhileEveryClassIsShed(t *testing.T) {
	fixture := startConfiguredFixture(t, respondWithSuccess, Config{Logger: slog.New(slog.DiscardHandler)}, func(server *Server) {
		server.queue = admission.NewQueue(func(admission.Class) int { return 0 }, func() {})
	})
	fixture.sendCall("GET /healthz", "").assertContains(t, http.StatusOK, `"status":"ok"`)
	fixture.sendCall("GET /readyz", "").assertContains(t, http.StatusServiceUnavailable, "overloaded")
}
