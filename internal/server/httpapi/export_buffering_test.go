package httpapi

import (
	"log/slog"
	"net/http"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

func TestOnlyUnfilteredExportAllowsBuffering(t *testing.T) {
	created := apitest.CreateCredentials(t)
	restrictedToken := created.IssueChannelToken(t, "fan-club")
	fixture := startConfiguredFixture(t, respondWithSuccess, Config{Logger: slog.New(slog.DiscardHandler), Credentials: created.Store})
	fixture.baseURL, fixture.client.Transport.(*http.Transport).TLSClientConfig = "https://"+fixture.address, created.TLS
	readToken := created.ReadToken(t, credentials.RoleRead)
	for name, test := range map[string]struct{ query, token, expected string }{
		"unfiltered":       {"", readToken, ""},
		"state filter":     {"?state=held", readToken, "no"},
		"restricted token": {"", restrictedToken, "no"},
	} {
		response := fixture.sendCall("GET /v1/pools/show/grants"+test.query, "", "Authorization: Bearer "+test.token, buffersExportsHeader+": true")
		if value := response.header.Get(bufferingHeader); response.header.Get("Content-Type") != ContentTypeJSONLines || value != test.expected {
			t.Errorf("%s: got header=%v, expected an export with %s=%q", name, response.header, bufferingHeader, test.expected)
		}
	}
}
