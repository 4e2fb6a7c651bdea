package credentials

import (
	"encoding/pem"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

func TestBundleOfFilesWithByteOrderMarksKeepsEveryCertificate(t *testing.T) {
	path := filepath.Join(t.TempDir(), "ca.pem")
	content := append([]byte("\ufeff"), encodePEM(&pem.Block{Type: "CERTIFICATE", Bytes: []byte{1}})...)
	if err := os.WriteFile(path, slices.Repeat(content, 2), 0o600); err != nil {
		t.Fatal(err)
	}
	if blocks, err := readPEMBlocks(path); err != nil || len(blocks) != 2 {
		t.Errorf("blockCount=%d err=%v, expected 2", len(blocks), err)
	}
}

func TestKnownBugBundleOfMixedEncodingsHidesACertificate(t *testing.T) {
	knownbug.ExpectFailure(t, "blockCount=1, expected 2 or an error", func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "ca.pem")
		first := encodePEM(&pem.Block{Type: "CERTIFICATE", Bytes: []byte{1}})
		second, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(first) // Cannot fail for ASCII.
		if err := os.WriteFile(path, slices.Concat(first, second), 0o600); err != nil {
			t.Fatal(err)
		}
		if blocks, err := readPEMBlocks(path); err == nil && len(blocks) != 2 {
			t.Errorf("blockCount=%d, expected 2 or an error", len(blocks))
		}
	})
}
