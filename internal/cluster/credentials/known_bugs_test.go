package credentials

import (
	"encoding/pem"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// The bundle is the concatenation of two files that each begin with a byte order mark.
func TestKnownBugByteOrderMarkInsideABundleHidesACertificate(t *testing.T) {
	knownbug.ExpectFailure(t, "blockCount=1, expected 2 or an error", func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "ca.pem")
		content := append([]byte("\ufeff"), encodePEM(&pem.Block{Type: "CERTIFICATE", Bytes: []byte{1}})...)
		if err := os.WriteFile(path, slices.Repeat(content, 2), 0o600); err != nil {
			t.Fatal(err)
		}
		if blocks, err := readPEMBlocks(path); err == nil && len(blocks) != 2 {
			t.Errorf("blockCount=%d, expected 2 or an error", len(blocks))
		}
	})
}
