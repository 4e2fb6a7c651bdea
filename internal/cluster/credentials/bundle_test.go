package credentials

import (
	"encoding/pem"
	"os"
	"path/filepath"
	"slices"
	"testing"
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
