package cli

import (
	"bytes"
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/cluster/credentials"
)

// checkCommandLine runs escrowd with the words of line, and returns its standard output. The output,
// or the error if isFailure is set, must contain expected.
func checkCommandLine(t *testing.T, line string, isFailure bool, expected string) string {
	t.Helper()
	var output, diagnostics strings.Builder
	root := NewRootCommand()
	root.SetArgs(strings.Fields(line))
	root.SetOut(&output)
	root.SetErr(&diagnostics)
	err := root.ExecuteContext(t.Context())
	text := output.String()
	if err != nil {
		text = err.Error()
	}
	if (err != nil) != isFailure || !strings.Contains(text, expected) {
		t.Fatalf("escrowd %s: err=%v, output=%q; expected isFailure=%t and %q", line, err, output.String(), isFailure, expected)
	}
	return output.String()
}

func openNodeCredentials(t *testing.T, name string) *credentials.Store {
	t.Helper()
	file, err := config.Load(config.FileName)
	if err != nil {
		t.Fatal(err)
	}
	id, _ := file.Cluster.FindNode(name)
	store, err := credentials.Open(file, id, false)
	if err != nil {
		t.Fatal(err)
	}
	return store
}

func TestRejectedDeploymentCommandWritesNothing(t *testing.T) {
	t.Chdir(t.TempDir())
	for line, expected := range map[string]string{
		"init fra=a,b --nodes-per-host 3":  "distinct hosts",
		"init fra=a,a,b":                   "distinct hosts",
		"init fra=a,b,c fra=d,e,f":         "duplicates",
		"init fra":                         "SITE=HOST",
		"init fra=a,b,c:7400":              `host="c:7400"`,
		"init fra=a,b,c --base-port 65535": "65536",
		"dev --sites 0":                    "--sites=0",
		"fault heal":                       "no dev cluster",
		"fault explode":                    "unknown command",
		"fault rtt fra iad 120":            `rtt="120"`,
	} {
		checkCommandLine(t, line, true, expected)
	}
	if entries, _ := os.ReadDir("."); len(entries) > 0 {
		t.Errorf("rejected commands left entries=%v", entries)
	}
}

func TestServeLogsFatalErrorAsJSON(t *testing.T) {
	t.Chdir(t.TempDir())
	var log bytes.Buffer
	root := NewRootCommand()
	root.SetArgs(strings.Fields("serve --config missing.toml --node fra-0 --data-dir data"))
	root.SetErr(&log)
	exitCode := GetExitCode(root.ExecuteContext(t.Context()))
	var record struct{ Level, Error string }
	if err := json.Unmarshal(log.Bytes(), &record); err != nil || exitCode != exitFailure || record.Level != "ERROR" || !strings.Contains(record.Error, "missing.toml") {
		t.Errorf("got exit_code=%d log=%s and err=%v", exitCode, &log, err)
	}
}

func TestOperatorEditsAnInitializedCluster(t *testing.T) {
	t.Chdir(t.TempDir())
	checkCommandLine(t, "init --dir . --nodes-per-host 2 fra=a,b,c iad=d,e,::1", false, "[::1]:7403")
	checkCommandLine(t, "init --dir . fra=a,b,c", true, "not empty")
	if err := os.Link(config.FileName, "initial.toml"); err != nil {
		t.Fatal(err)
	}

	checkCommandLine(t, "node remove fra-0", true, "not drained")
	checkCommandLine(t, "node drain fra-0", false, "Keep it running")
	checkCommandLine(t, "node drain fra-3", true, "add a node first")
	checkCommandLine(t, "node add fra f", false, "fra-6")
	checkCommandLine(t, "node drain fra-3", false, "fra-3")
	checkCommandLine(t, "node undrain fra-3", false, "fra-3")
	checkCommandLine(t, "node remove fra-0 --url "+serveClusterStatus(t), false, "permanent")
	checkCommandLine(t, "node undrain fra-0", true, "removed=true")
	checkCommandLine(t, "config check --previous initial.toml", false, "spare")
	checkCommandLine(t, "config check --config initial.toml --previous cluster.toml", true, "shrank")

	checkCommandLine(t, "cert new-ca", false, "ca.pem")
	checkCommandLine(t, "cert retire-ca", true, "cert issue")
	checkCommandLine(t, "cert issue", false, "fra-6.pem")
	checkCommandLine(t, "cert retire-ca", false, "ca.pem")

	secret := []byte(strings.TrimSpace(checkCommandLine(t, "token issue shop --role sell", false, "escrowd_")))
	checkCommandLine(t, "token issue shop", true, "exists already")
	checkCommandLine(t, "token list", false, "shop")
	token, _ := openNodeCredentials(t, "fra-6").Authenticate(secret)
	if role := token.Role; role != credentials.RoleSell {
		t.Errorf("role=%s, expected sell", role)
	}
	checkCommandLine(t, "token revoke shop", false, "")
	if _, found := openNodeCredentials(t, "fra-6").Authenticate(secret); found {
		t.Error("the revoked token is accepted")
	}
}
