//go:build upgrade

package upgradetest

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

const (
	repositoryDirectory = "../.."
	// newRowLogLine is printed when the next release loads its new kind of row.
	newRowLogLine = "loaded a row of the next format"
	// newRowError is this build's error for that row, as its JSON log has it.
	newRowError = `prefix=\"~\" is unknown`
)

var nextVersion = protocol.SupportedVersions.Max + 1

// extendedStructs lists the structs to which the next release appends a field, by package under internal.
var extendedStructs = map[string][]string{
	"cluster/protocol":     {"Packet", "Request", "Response", "Envelope", "Transfer", "LeaseGrant", "NodeReport"},
	"replication/shard":    {"envelope", "raftMessage", "logRecord", "checkpoint", "watermark", "witnessMessage"},
	"replication/raftnode": {"Entry"},
	"replication/recovery": {"PollResponse"},
	"escrow/ledger":        {"PoolRow", "LinkRow", "Record"},
}

// sourceOverlay holds edited copies of source files, by the absolute path of the original.
type sourceOverlay struct {
	t     *testing.T
	paths map[string]string
}

// buildNextRelease builds this tree with a further cluster version, further fields, and a new kind of row, which each
// grant writes once the cluster version reaches gateVersion.
func buildNextRelease(t *testing.T, gateVersion protocol.Version) (binary string) {
	overlay := sourceOverlay{t, map[string]string{}}
	overlay.editPackage("cluster/protocol", `(SupportedVersions = .*Max: )\d+`, fmt.Sprint("${1}", nextVersion))
	for directory, names := range extendedStructs {
		for _, name := range names {
			overlay.editPackage(directory, `(?s)(\ntype `+name+` struct \{.*?)\n\}`, "$1\nNextHints [2]string\n}")
		}
	}
	overlay.editPackage("engine", `engine.config.Send\(to, packet\)`, `packet.NextHints = [2]string{"a", "b"}; $0`)
	overlay.editPackage("engine", `leader.Execute\(engine.now, caller, request\)`, fmt.Sprintf(
		`if engine.GetClusterVersion() >= %d && request.Operation == protocol.OperationGrant { leader.leadership.PutRow("~", []byte{1}) }; $0`, gateVersion))
	overlay.editPackage("escrow/ledger", `(?s)func \(ledger \*Ledger\) loadRow\(.*?switch [^\n]*`, fmt.Sprintf(`$0 case "~": println(%q)`, newRowLogLine))
	return overlay.buildBinary()
}

// editPackage replaces the matches of pattern in the first file of a package that has any.
func (overlay sourceOverlay) editPackage(directory, pattern, replacement string) {
	t, expression := overlay.t, regexp.MustCompile(pattern)
	glob, err := filepath.Abs(filepath.Join(repositoryDirectory, "internal", directory, "*.go"))
	requireNoError(t, err)
	paths, err := filepath.Glob(glob)
	requireNoError(t, err)
	for _, path := range paths {
		if strings.HasSuffix(path, "_test.go") || !expression.MatchString(readFile(t, path)) {
			continue
		}
		if overlay.paths[path] == "" {
			overlay.paths[path] = filepath.Join(t.TempDir(), filepath.Base(path))
			writeFile(t, overlay.paths[path], readFile(t, path))
		}
		writeFile(t, overlay.paths[path], expression.ReplaceAllString(readFile(t, overlay.paths[path]), replacement))
		return
	}
	t.Fatalf("no file in directory=%s matches pattern=%q", directory, pattern)
}

// buildBinary regenerates the codecs of the edited files first.
func (overlay sourceOverlay) buildBinary() (binary string) {
	t, replacements := overlay.t, map[string]string{}
	getCodecPath := func(path string) string { return strings.TrimSuffix(path, ".go") + "_gen.go" }
	for original, edited := range overlay.paths {
		replacements[original] = edited
		if strings.Contains(readFile(t, edited), "//go:generate go tool msgp") {
			runGoCommand(t, "tool", "msgp", "-file", edited, "-io=false", "-tests=false", "-unexported")
			replacements[getCodecPath(original)] = getCodecPath(edited)
		}
	}
	description, err := json.Marshal(map[string]any{"Replace": replacements})
	requireNoError(t, err)
	binary = filepath.Join(t.TempDir(), "escrowd")
	writeFile(t, binary+".json", string(description))
	runGoCommand(t, "build", "-overlay", binary+".json", "-o", binary, "./cmd/escrowd")
	return binary
}

func runGoCommand(t *testing.T, arguments ...string) {
	command := exec.CommandContext(t.Context(), "go", arguments...)
	command.Dir = repositoryDirectory
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", command, err, output)
	}
}

func readFile(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	return string(content)
}

func writeFile(t *testing.T, path, content string) {
	requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
