package cli

import (
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/server/httpapi"
	"github.com/escrowd/escrowd/internal/testing/apitest"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

// proxyProcess is the test binary running as "escrowd proxy".
type proxyProcess struct {
	*exec.Cmd
	t            *testing.T
	logPath, url string
}

func startProxyProcess(t *testing.T, arguments ...string) *proxyProcess {
	executable, err := os.Executable()
	requireNoError(t, err)
	log, err := os.Create(filepath.Join(t.TempDir(), "proxy.log"))
	requireNoError(t, err)
	defer log.Close()
	command := exec.CommandContext(t.Context(), executable, append([]string{"proxy", "--listen=127.0.0.1:0"}, arguments...)...)
	command.Stderr = log
	requireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the context has killed it.
	process := &proxyProcess{Cmd: command, t: t, logPath: log.Name()}
	process.url = "http://" + process.waitForLog(`"address":"(.+?)"`)
	return process
}

// waitForLog returns the last group of the first match of pattern.
func (process *proxyProcess) waitForLog(pattern string) string {
	process.t.Helper()
	var groups []string
	apitest.WaitUntil(process.t, "the proxy logs "+pattern, func() bool {
		content, err := os.ReadFile(process.logPath)
		requireNoError(process.t, err)
		groups = regexp.MustCompile(pattern).FindStringSubmatch(string(content))
		return groups != nil
	})
	return groups[len(groups)-1]
}

func sendHTTPCall(t *testing.T, baseURL, call string, headers ...string) apitest.Response {
	t.Helper()
	return apitest.SendRequest(t, http.DefaultClient, apitest.MakeRequest(t, baseURL, call, nil, append(headers, "Connection: close")...))
}

func TestProxyRejectsBadArguments(t *testing.T) {
	for line, expected := range map[string]string{
		"proxy --listen :0":              "is not a loopback address",
		"proxy --listen 0.0.0.0:0":       "is not a loopback address",
		"proxy --listen 7399":            `--listen="7399"`,
		"proxy --url 127.0.0.1:1":        "must be an http or https URL",
		"proxy --url http://a,https://b": "must have the same scheme",
		"proxy --shutdown-delay -1s":     "must not be negative",
		"proxy --listen 127.0.0.1:0 --listen-monitor 7398 --url " + startScriptedNode(t, nil): `--listen-monitor="7398"`,
		"proxy --ca-file missing.pem": "missing.pem",
	} {
		checkCommandLine(t, line, true, expected)
	}
}

func TestProxyServesDuringShutdownDelay(t *testing.T) {
	nodeURL := startScriptedNode(t, apitest.RespondWithSuccess)
	process := startProxyProcess(t, "--url", nodeURL, "--listen-monitor=127.0.0.1:0", "--shutdown-delay=1h")
	monitorURL := "http://" + process.waitForLog(`"monitor_address":"(.+?)"`)
	process.waitForLog(`"ready"`)
	sendHTTPCall(t, monitorURL, "GET /readyz").AssertContains(t, http.StatusOK, "ok")
	sendHTTPCall(t, monitorURL, "POST /v1/ids").AssertContains(t, http.StatusNotFound, "")

	requireNoError(t, process.Process.Signal(syscall.SIGTERM))
	process.waitForLog("stopping")
	time.Sleep(200 * time.Millisecond)
	sendHTTPCall(t, monitorURL, "GET /readyz").AssertContains(t, http.StatusServiceUnavailable, "is stopping")
	sendHTTPCall(t, process.url, "POST /v1/grants/a/confirm").AssertContains(t, http.StatusOK, "confirmed")
	requireNoError(t, process.Process.Signal(syscall.SIGTERM))
	requireNoError(t, process.Wait())

	process = startProxyProcess(t, "--url", nodeURL, "--shutdown-delay=10ms")
	requireNoError(t, process.Process.Signal(syscall.SIGTERM))
	requireNoError(t, process.Wait())
}

func TestProxyIsNotReadyWhileItsSiteHasNoQuorum(t *testing.T) {
	longtest.SkipByDefault(t)
	sale := startSale(t, 0, 0)
	process := startProxyProcess(t, "--url", sale.getNode(0).URL)
	process.waitForLog(`"ready"`)
	for _, index := range []int{1, 2} {
		requireNoError(t, sale.cluster.KillNode(sale.getNode(index).Name))
	}
	process.waitForLog(`"not ready"`)
	sendHTTPCall(t, process.url, "GET /readyz").AssertContains(t, http.StatusServiceUnavailable, "not_ready")
}

func TestProxyFollowsCARotation(t *testing.T) {
	t.Chdir(t.TempDir())
	checkCommandLine(t, "init --dir . fra=127.0.0.1,127.0.0.2,127.0.0.3", false, "")
	cluster := apitest.NewCluster(1, "fra")
	startNode := func(listener net.Listener) *httpapi.Server {
		server := httpapi.NewServer(httpapi.Config{
			Backend: &apitest.Backend{Cluster: cluster, Respond: apitest.RespondWithSuccess}, Logger: slog.New(slog.DiscardHandler), Credentials: openNodeCredentials(t, "fra-0"),
		})
		apitest.Serve(t, server, listener)
		return server
	}
	listener := apitest.Listen(t, cluster.GetNode(0))
	node, address := startNode(listener), listener.Addr().String()
	token, err := os.ReadFile("private/sell.token")
	requireNoError(t, err)
	process := startProxyProcess(t, "--url=https://"+address, "--ca-file=credentials/ca.pem")
	assertServing := func() {
		t.Helper()
		for _, call := range []string{"POST /v1/grants/a/confirm", "GET /v1/pools/show"} {
			sendHTTPCall(t, process.url, call, "Authorization: Bearer "+strings.TrimSpace(string(token))).AssertContains(t, http.StatusOK, "show")
		}
	}

	requireNoError(t, os.Rename("credentials/ca.pem", "saved.pem"))
	process.waitForLog("CA file rejected")
	assertServing()

	requireNoError(t, os.Rename("saved.pem", "credentials/ca.pem"))
	for _, line := range []string{"cert new-ca", "cert issue", "cert retire-ca"} {
		checkCommandLine(t, line, false, "")
	}
	process.waitForLog("(?s)CA file rejected.*CA file loaded")
	requireNoError(t, node.Shutdown(t.Context()))
	listener, err = net.Listen("tcp", address)
	requireNoError(t, err)
	startNode(listener)
	assertServing()
}

func TestPromisesHoldThroughProxies(t *testing.T) {
	longtest.SkipByDefault(t)
	writeWorkload(t, 3, `{"at_s": 1, "for_s": 1, "action": "kill", "site": 0, "nodes": [0]}`)
	checkCommandLine(t, "bench workload.json --work-dir . --driver proxy --clients 2", false, "µs of CPU per answer, ids included")
}
