package main

import (
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"
)

// Code shared with the server could make the check repeat the server's mistakes.
func TestOnlyTheGoClientDriverImportsTheProduct(t *testing.T) {
	clientImportCount := 0
	err := filepath.WalkDir(".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".go" {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		for _, spec := range file.Imports {
			switch imported, isInModule := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), "github.com/escrowd/escrowd/"); {
			case imported == "client" && filepath.Dir(path) == "goclient":
				clientImportCount++
			case isInModule && !strings.HasPrefix(imported, "tests/promisecheck/"):
				t.Errorf("file=%s imports package=%s", path, imported)
			}
		}
		return nil
	})
	if err != nil || clientImportCount == 0 {
		t.Fatalf("error=%v clientImportCount=%d, expected at least 1", err, clientImportCount)
	}
}
