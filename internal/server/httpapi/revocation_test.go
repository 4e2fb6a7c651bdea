package httpapi

import (
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

func TestExportEndsWhenItsTokenIsRevoked(t *testing.T) {
	created := apitest.CreateCredentials(t)
	revokeTokens := sync.OnceValue(created.RevokeTokens)
	fixture := startConfiguredFixture(t, func(request protocol.Request) protocol.Response {
		response := respondWithSuccess(request)
		if request.Query.Cursor == "" {
			response.Report.NextCursor = "next"
		} else if response.Report.Grants[0].ID = "after-revocation"; revokeTokens() != nil {
			t.Error(revokeTokens())
		}
		return response
	}, Config{Logger: slog.New(slog.DiscardHandler), Credentials: created.Store})
	fixture.baseURL, fixture.client.Transport.(*http.Transport).TLSClientConfig = "https://"+fixture.address, created.TLS
	response, err := fixture.client.Do(fixture.makeRequest("GET /v1/pools/show/grants", nil, "Authorization: Bearer "+created.ReadToken(t, credentials.RoleRead)))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil || strings.Contains(string(body), "after-revocation") || !strings.Contains(string(body), `"unauthorized"`) {
		t.Errorf("got body=%s and err=%v: expected a truncated stream with a problem line, and no grant from after the revocation", body, err)
	}
}
