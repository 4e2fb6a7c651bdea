package proxy

import (
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

func TestHTTP10ExportIsRefused(t *testing.T) {
	fixture := startFixture(t, apitest.RespondWithSuccess)
	request := "GET /v1/pools/show/grants HTTP/1.0\r\n" + fixture.formatAuthorization(credentials.RoleRead) + "\r\n\r\n"
	apitest.SendRawRequest(t, strings.TrimPrefix(fixture.baseURL, "http://"), request).AssertContains(t, 505, `"code":"http_version_not_supported"`)
}
