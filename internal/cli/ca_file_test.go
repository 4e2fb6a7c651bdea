package cli

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/escrowd/escrowd/internal/testing/apitest"
)

func TestCAFileWithATruncatedSecondCertificateIsRejected(t *testing.T) {
	certificate, err := os.ReadFile(apitest.CreateCredentials(t).GetCAPath())
	if err != nil {
		t.Fatal(err)
	}
	for removedSize, isValid := range map[int]bool{0: true, 100: false} {
		path := filepath.Join(t.TempDir(), "ca.pem")
		if err := os.WriteFile(path, slices.Concat(certificate, certificate[:len(certificate)-removedSize]), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := readTLSConfig("--ca-file", path); err == nil != isValid {
			t.Errorf("removedSize=%d: got err=%v, expected isValid=%t", removedSize, err, isValid)
		}
	}
}
