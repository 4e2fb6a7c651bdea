package cli

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/testing/apitest"
	"github.com/escrowd/escrowd/internal/testing/longtest"
	"github.com/escrowd/escrowd/internal/tools/devcluster"
)

// startSecuredCluster starts three nodes with TLS, and returns the tokens that tokenOptions describe, by name.
func startSecuredCluster(t *testing.T, tokenOptions map[string]string) (tokens map[string]string) {
	t.Chdir(t.TempDir())
	basePort, err := devcluster.FindFreePorts(t.Context(), 2)
	requireNoError(t, err)
	checkCommandLine(t, fmt.Sprintf("init --dir . --base-port %d fra=127.0.0.1,127.0.0.2,127.0.0.3", basePort), false, "")
	tokens = map[string]string{}
	for name, options := range tokenOptions {
		tokens[name] = strings.TrimSpace(checkCommandLine(t, "token issue "+name+" "+options, false, "escrowd_"))
	}
	executable, err := os.Executable()
	requireNoError(t, err)
	for index := range 3 {
		line := fmt.Sprintf("serve --config cluster.toml --node fra-%d --data-dir data-%[1]d --watermark-dir %s", index, t.TempDir())
		command := exec.CommandContext(t.Context(), executable, strings.Fields(line)...)
		requireNoError(t, command.Start())
		t.Cleanup(func() { _ = command.Wait() }) // The end of the context has killed it.
	}
	t.Setenv("ESCROWD_URL", fmt.Sprint("https://127.0.0.1:", basePort))
	t.Setenv("ESCROWD_CA_FILE", caPath)
	t.Setenv("ESCROWD_TOKEN", strings.TrimSpace(string(readTestFile(t, "private/admin.token"))))
	checkCommandLine(t, "cluster bootstrap", false, "")
	return tokens
}

func TestRestrictedTokenReachesOnlyItsScope(t *testing.T) {
	longtest.SkipByDefault(t)
	tokens := startSecuredCluster(t, map[string]string{
		"partner":  "--role sell --pool-prefix tour- --channel partner --id-prefix p-",
		"promoter": "--role admin --pool-prefix tour-",
		"reseller": "--role admin --id-prefix r-",
	})
	adminToken := os.Getenv("ESCROWD_TOKEN")
	runRemoteSteps(t, []remoteStep{
		{line: "pool create tour-a 100"},
		{line: "pool create secret 100"},
		{line: "grant create tour-a 1 --id secret-id --channel partner"},
		{line: "grant create tour-a 1 --id p-secret-channel"},
		{line: "grant create tour-a 1 secret 1 --id p-cart --channel partner --ttl 1h"},
		{line: "pool list", expected: "tour-a 100 3"},
	})
	proxyURL := startProxyProcess(t).url
	sendCall := func(token, call, body string) apitest.Response {
		return apitest.SendRequest(t, http.DefaultClient, apitest.MakeRequest(t, proxyURL, call, strings.NewReader(body), "Authorization: Bearer "+token))
	}
	// From then on the proxy has every pool in its table.
	for range 3 {
		sendCall(adminToken, "GET /v1/pools", "").AssertContains(t, http.StatusOK, "secret")
	}

	t.Setenv("ESCROWD_TOKEN", tokens["partner"])
	steps := []remoteStep{
		{line: "grant create tour-a 2 --json", expected: `:p-`},
		{line: "grant create tour-a 2 --id p-own --ttl 1h"},
		{line: "grant get p-own --json", expected: `"channel":"partner"`},
		{line: "grant confirm p-own"},
		{line: "grant release p-own --quantity 1"},
	}
	for _, line := range []string{
		"grant create secret 1", "grant create tour-a 1 secret 1", "grant create tour-a 1 --channel fans", "grant create tour-a 1 --id other",
		"grant create tour-a 1 --id p-secret-channel", "grant cancel unused", "grant cancel @fra:secret-p-", "pool get secret", "pool audit secret",
		"pool export secret", "pool list --prefix sec", "pool audit-all --prefix sec", "cluster status",
	} {
		steps = append(steps, remoteStep{line, exitDenied, "forbidden"})
	}
	for _, id := range []string{"secret-id", "p-secret-channel", "p-cart"} {
		for _, command := range []string{"get", "confirm", "release", "cancel", "extend --ttl 2h"} {
			steps = append(steps, remoteStep{"grant " + command + " " + id, exitDenied, "forbidden"})
		}
		sendCall(tokens["partner"], "POST /v1/grants/"+id+"/cancel", "").AssertContains(t, http.StatusForbidden, "scope")
		sendCall(tokens["partner"], "POST /v1/batch", `{"requests":[{"op":"cancel","grant_id":"`+id+`"}]}`).AssertContains(t, http.StatusOK, `"status":403`)
	}
	runRemoteSteps(t, steps)
	sendCall(tokens["partner"], "POST /v1/ids", "").AssertContains(t, http.StatusOK, ":p-")
	sendCall(tokens["partner"], "POST /v1/grants", `{"id":"p-proxy","pool":"tour-a","quantity":1}`).AssertContains(t, http.StatusCreated, "granted")
	sendCall(tokens["partner"], "GET /v1/pools/secret", "").AssertContains(t, http.StatusForbidden, "scope")

	outputs := map[string]string{}
	for _, line := range []string{"pool list", "pool list --name secret --name tour-a", "pool audit-all", "pool export tour-a", "events"} {
		outputs[line] = checkCommandLine(t, line, false, "tour-a")
	}
	for _, path := range []string{"/v1/pools", "/v1/pools?name=secret&name=tour-a", "/v1/audits", "/v1/pools/tour-a/grants", "/v1/events"} {
		response := sendCall(tokens["partner"], "GET "+path, "")
		response.AssertContains(t, http.StatusOK, "tour-a")
		outputs[path] = response.Body
	}
	for call, output := range outputs {
		if strings.Contains(output, "secret") {
			t.Errorf("call=%q has output=%s, expected nothing outside the scope", call, output)
		}
	}

	t.Setenv("ESCROWD_TOKEN", tokens["promoter"])
	runRemoteSteps(t, []remoteStep{
		{line: "pool create tour-b 5"},
		{line: "pool adjust tour-b --delta 1"},
		{line: "pool schedule --prefix tour- --window fans=..", expected: " 2"},
		{line: "grant cancel secret-id"},
		{"grant cancel p-cart", exitDenied, "forbidden"},
		{"pool create other 5", exitDenied, "forbidden"},
		{"pool close secret", exitDenied, "forbidden"},
		{"pool adjust secret --delta 1", exitDenied, "forbidden"},
		{"pool delete secret --force", exitDenied, "forbidden"},
		{"cluster finalize-upgrade", exitDenied, "forbidden"},
		{line: "pool delete tour-b"},
	})
	sendCall(tokens["reseller"], "DELETE /v1/pools/tour-a?force=true", "").AssertContains(t, http.StatusForbidden, "scope")
}
