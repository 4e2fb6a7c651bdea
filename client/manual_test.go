package client_test

import (
	"os"
	"os/exec"
	"regexp"
	"testing"
)

func TestManualNamesOnlyDeclaredIdentifiers(t *testing.T) {
	manual, err := os.ReadFile("../docs/client.md")
	if err != nil {
		t.Fatal(err)
	}
	declarations, err := exec.CommandContext(t.Context(), "go", "doc", "-all", ".").Output()
	if err != nil {
		t.Fatal(err)
	}
	matches := regexp.MustCompile("`(?:Config\\.)?([A-Z][a-z]\\w+)[`({]").FindAllSubmatch(manual, -1)
	if len(matches) == 0 {
		t.Fatal("the pattern matches no identifier")
	}
	for _, match := range matches {
		if name := string(match[1]); !regexp.MustCompile(`(?m)^(\t|type |var |func (\(.*\) )?)` + name + `\b`).Match(declarations) {
			t.Errorf("docs/client.md has name=%s, which the package does not export", name)
		}
	}
}
