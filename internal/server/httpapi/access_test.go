package httpapi

import (
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

func TestForeignPageCannotDriveNode(t *testing.T) {
	fixture := startFixture(t, respondWithSuccess)
	fixture.server.backend.GetCluster().Sites[1].Nodes[0].ClientAddress = "nyc-0.example.test:7400"
	for _, test := range []struct {
		headers []string
		status  int
	}{
		{[]string{"Origin: http://" + fixture.address, "Sec-Fetch-Site: same-origin"}, 201},
		{[]string{"Host: localhost:7400"}, 201},
		{[]string{"Host: [::ffff:127.0.0.1]:7400"}, 201},
		{[]string{"Host: NYC-0.example.test"}, 201},
		{[]string{"Origin: https://foreign.test"}, 403},
		{[]string{"Origin: null"}, 403},
		{[]string{"Origin: http://127.0.0.1:1"}, 403},
		{[]string{"Sec-Fetch-Site: cross-site"}, 403},
		{[]string{"Host: foreign.test:7400", "Origin: http://foreign.test:7400"}, 403},
		{[]string{"Host: 127.0.0.1.foreign.test"}, 403},
	} {
		response := fixture.sendCall("POST /v1/grants", validGrant, test.headers...)
		if isExecuted := len(fixture.takeRequests()) > 0; response.status != test.status || isExecuted != (test.status == 201) {
			t.Errorf("headers=%q: got status=%d executed=%t", test.headers, response.status, isExecuted)
		}
	}
}

func startSecuredFixture(t *testing.T, logOutput io.Writer) (*fixture, apitest.Credentials) {
	created := apitest.CreateCredentials(t)
	logger := slog.New(slog.NewTextHandler(logOutput, &slog.HandlerOptions{Level: slog.LevelDebug}))
	fixture := startConfiguredFixture(t, respondWithSuccess, Config{Logger: logger, Credentials: created.Store})
	fixture.baseURL = "https://" + fixture.address
	fixture.client.Transport.(*http.Transport).TLSClientConfig = created.TLS
	return fixture, created
}

// The roles are read from the API description, so that they are checked against it.
func TestEachRouteRequiresItsDescribedRole(t *testing.T) {
	fixture, created := startSecuredFixture(t, io.Discard)
	description := loadDescription(t)
	for _, route := range routes {
		requiredRole := rolePublic
		if _, name, found := strings.Cut(description.Paths.Value(route.Pattern).GetOperation(route.Method).Summary, "(role "); found {
			if err := requiredRole.UnmarshalText([]byte(strings.TrimSuffix(name, ")"))); err != nil {
				t.Fatal(err)
			}
		}
		call := route.Method + " " + strings.NewReplacer("{", "", "}", "").Replace(route.Pattern)
		for _, header := range []string{"Accept: */*", "Authorization: Bearer wrong", "Authorization: Basic " + created.ReadToken(t, credentials.RoleAdmin)} {
			if status := fixture.sendCall(call, "", header).status; (status == 401) != (requiredRole != rolePublic) {
				t.Errorf("%s without a valid token: got status=%d", call, status)
			}
		}
		for role := credentials.RoleRead; role <= credentials.RoleAdmin; role++ {
			status := fixture.sendCall(call, "", "Authorization: bearer "+created.ReadToken(t, role)).status
			if status == 401 || (status == 403) != (role < requiredRole) {
				t.Errorf("%s with role=%s: got status=%d", call, role, status)
			}
		}
	}
}

func TestMalformedRequestDoesNotDiscloseToken(t *testing.T) {
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer logFile.Close()
	fixture, created := startSecuredFixture(t, logFile)
	token := created.ReadToken(t, credentials.RoleAdmin)
	var output []byte
	for _, format := range []string{
		"GET /v1/pools HTTP/1.1\r\nHost: a\r\nAuthorization Bearer %s\r\n\r\n",
		"GET /v1/pools HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\x00\r\n\r\n",
		"GET /v1/pools HTTP/1.1\r\nAuthorization: Bearer %s\r\nHost: a\r\nContent-Length: many\r\n\r\n",
		"GET /v1/pools HTTP/1.1\r\nAuthorization: Bearer %s\r\nCookie: " + strings.Repeat("a", maxHeaderSize) + "\r\n\r\n",
		"Authorization: Bearer %s\r\n\r\n",
	} {
		connection, err := tls.Dial("tcp", fixture.address, created.TLS)
		if err != nil {
			t.Fatal(err)
		}
		fmt.Fprintf(connection, format, token)
		response, _ := io.ReadAll(connection) // The server may reset the connection.
		output = append(output, response...)
		connection.Close()
	}
	if err := fixture.server.Shutdown(t.Context()); err != nil {
		t.Fatal(err)
	}
	log, err := os.ReadFile(logFile.Name())
	if err != nil || strings.Contains(string(log)+string(output), token) {
		t.Errorf("got err=%v, log=%s and output=%s", err, log, output)
	}
}
