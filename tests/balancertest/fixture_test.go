//go:build balancers

package balancertest

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/escrowd/escrowd/tests/promisecheck/cluster"
)

const (
	binaryPath = "../../bin/escrowd"
	// The balancer listens on the nodes' reserved port, at these addresses.
	terminationHost = "127.0.2.1"
	passthroughHost = "127.0.2.2"
	startTimeout    = 30 * time.Second
	// callTimeout is the promised bound on the recovery from a node's failure.
	callTimeout = 10 * time.Second
)

// fixture is one site of three one-core TLS nodes behind a load balancer.
type fixture struct {
	t                        *testing.T
	directory                string
	deployment               *cluster.Deployment
	port, balancerURL        string
	caPath, tokenPath, token string
	tlsConfig                *tls.Config
	http                     *http.Client
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	return string(content)
}

func startNodes(t *testing.T) *fixture {
	t.Setenv("GOMAXPROCS", "1")
	fixture := &fixture{t: t, directory: t.TempDir(), tlsConfig: &tls.Config{RootCAs: x509.NewCertPool()}}
	deployment, err := cluster.CreateDeployment(t.Context(), binaryPath, fixture.directory, []cluster.Site{{Name: "fra", ShardCount: 3}})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, deployment.Close()) })
	requireNoError(t, deployment.EditConfig("cert", "issue", "--shared-name", "escrowd.example.com,"+terminationHost+","+passthroughHost))
	nodeURL, err := url.Parse(deployment.ListNodes()[0].URL)
	requireNoError(t, err)
	fixture.deployment, fixture.port = deployment, nodeURL.Port()
	fixture.caPath, fixture.tokenPath = deployment.GetCredentialPaths("admin")
	fixture.token = strings.TrimSpace(readFile(t, fixture.tokenPath))
	fixture.tlsConfig.RootCAs.AppendCertsFromPEM([]byte(readFile(t, fixture.caPath)))
	fixture.http = &http.Client{Timeout: callTimeout, Transport: &http.Transport{
		TLSClientConfig: fixture.tlsConfig, MaxConnsPerHost: 512, MaxIdleConnsPerHost: 512,
	}}
	t.Cleanup(fixture.http.CloseIdleConnections)
	for _, node := range deployment.ListNodes() {
		requireNoError(t, deployment.StartNode(node))
	}
	requireNoError(t, deployment.Bootstrap())
	for _, node := range deployment.ListNodes() {
		fixture.waitUntilReady(node.URL)
	}
	return fixture
}

// writeLocalConfig copies a configuration, and changes only its addresses and file paths.
func (fixture *fixture) writeLocalConfig(sourcePath string) string {
	nginxPaths := "\nhttp {\naccess_log off;"
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		nginxPaths += fmt.Sprintf("%s_temp_path %s;", kind, filepath.Join(fixture.directory, kind))
	}
	content := strings.NewReplacer(
		":7400", ":"+fixture.port,
		"*:443", net.JoinHostPort(terminationHost, fixture.port),
		"*:8443", net.JoinHostPort(passthroughHost, fixture.port),
		"/etc/escrowd/balancer.pem", filepath.Join(fixture.directory, "credentials/nodes/fra-0.pem"),
		"/etc/escrowd", fixture.directory,
		"\nhttp {", nginxPaths,
	).Replace(readFile(fixture.t, sourcePath))
	for _, address := range regexp.MustCompile(`\S*:\d+`).FindAllString(content, -1) {
		if !strings.HasPrefix(address, "127.0.") || !strings.HasSuffix(address, ":"+fixture.port) {
			fixture.t.Fatalf("file=%s has address=%s, which this test has not reserved", sourcePath, address)
		}
	}
	path := filepath.Join(fixture.directory, filepath.Base(sourcePath))
	requireNoError(fixture.t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func (fixture *fixture) startBalancer(sourcePath, host string) *os.Process {
	t, path := fixture.t, fixture.writeLocalConfig(sourcePath)
	command := exec.CommandContext(t.Context(), "haproxy", "-W", "-db", "-f", path)
	if strings.Contains(sourcePath, "nginx") {
		// Under root, the workers that buffer large bodies run as another user.
		requireNoError(t, errors.Join(os.Chmod(fixture.directory, 0o711), os.Chmod(filepath.Dir(fixture.directory), 0o711)))
		command = exec.CommandContext(t.Context(), "nginx", "-p", fixture.directory, "-c", path, "-e", "stderr", "-g", "daemon off; pid nginx.pid;")
	}
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) } // SIGKILL would leave the workers running.
	var output bytes.Buffer
	command.Stdout, command.Stderr = &output, &output
	requireNoError(t, command.Start())
	t.Cleanup(func() {
		if err := command.Wait(); t.Failed() {
			t.Logf("the balancer ended with error=%v output=%.2000s", err, &output)
		}
	})
	fixture.balancerURL = "https://" + net.JoinHostPort(host, fixture.port)
	fixture.waitUntilReady(fixture.balancerURL)
	return command.Process
}

func (fixture *fixture) waitUntilReady(baseURL string) {
	for deadline := time.Now().Add(startTimeout); ; time.Sleep(20 * time.Millisecond) {
		status, _, err := fixture.sendRequest(http.MethodGet, baseURL+"/readyz", "")
		if status == http.StatusOK {
			return
		}
		if time.Now().After(deadline) {
			fixture.t.Fatalf("url=%s is not ready after timeout=%v: status=%d error=%v", baseURL, startTimeout, status, err)
		}
	}
}

func (fixture *fixture) openResponse(method, target, body string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(fixture.t.Context(), method, target, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = http.Header{"Authorization": {"Bearer " + fixture.token}, "Accept": {"application/x-ndjson, */*"}}
	return fixture.http.Do(request)
}

func (fixture *fixture) sendRequest(method, target, body string) (status int, responseBody string, err error) {
	response, err := fixture.openResponse(method, target, body)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return response.StatusCode, string(content), err
}

func (fixture *fixture) runCLI(ctx context.Context, arguments ...string) error {
	arguments = append(arguments, "--url", fixture.balancerURL, "--ca-file", fixture.caPath, "--token-file", fixture.tokenPath)
	if output, err := exec.CommandContext(ctx, binaryPath, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("arguments=%q output=%s: %w", arguments, output, err)
	}
	return nil
}

// sumMetric adds the samples of nodes whose series matches pattern. At least one must.
func (fixture *fixture) sumMetric(nodes []cluster.Node, pattern string) (sum int) {
	sampleCount := 0
	for _, node := range nodes {
		_, text, err := fixture.sendRequest(http.MethodGet, node.URL+"/metrics", "")
		requireNoError(fixture.t, err)
		for _, match := range regexp.MustCompile(`(?m)^`+pattern+`\S* (\S+)$`).FindAllStringSubmatch(text, -1) {
			value, err := strconv.ParseFloat(match[1], 64)
			requireNoError(fixture.t, err)
			if sum += int(value); value > 0 {
				fixture.t.Log(node.Name, match[0])
			}
			sampleCount++
		}
	}
	if sampleCount == 0 {
		fixture.t.Errorf("no series matches pattern=%s", pattern)
	}
	return sum
}
