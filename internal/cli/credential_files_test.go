package cli

import (
	"bytes"
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"github.com/escrowd/escrowd/internal/testing/apitest"
)

const caPath, caKeyPath, tokensPath = "credentials/ca.pem", "private/ca-key.pem", "credentials/tokens.toml"

func initializeSecuredCluster(t *testing.T) {
	t.Chdir(t.TempDir())
	checkCommandLine(t, "init --dir . fra=a,b,c", false, "")
}

func readTestFile(t *testing.T, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	return content
}

// checkRefusedEdit requires a command to fail, and to leave the file at path as it was.
func checkRefusedEdit(t *testing.T, line, expectedError, path string) {
	t.Helper()
	before := readTestFile(t, path)
	checkCommandLine(t, line, true, expectedError)
	if !bytes.Equal(before, readTestFile(t, path)) {
		t.Errorf("line=%q failed, but changed path=%s", line, path)
	}
}

func TestUntrustedAuthorityIssuesNothing(t *testing.T) {
	initializeSecuredCluster(t)
	formerKey := readTestFile(t, caKeyPath)
	for _, line := range []string{"cert new-ca", "cert issue", "cert retire-ca"} {
		checkCommandLine(t, line, false, "")
	}
	requireNoError(t, os.WriteFile(caKeyPath, formerKey, 0o600))
	for _, line := range []string{"cert issue", "node replace fra-0 d", "node add fra d"} {
		checkRefusedEdit(t, line, "is not in", "credentials/nodes/fra-0.pem")
	}
}

func TestFailedNewCAKeepsTheFormerKey(t *testing.T) {
	initializeSecuredCluster(t)
	requireNoError(t, os.Truncate(caPath, 100))
	checkRefusedEdit(t, "cert new-ca", "truncated", caKeyPath)
}

func TestEmptiedTokensFileIsNotEdited(t *testing.T) {
	initializeSecuredCluster(t)
	requireNoError(t, os.Truncate(tokensPath, 0))
	for _, line := range []string{"token issue shop", "token list"} {
		checkRefusedEdit(t, line, "may be truncated", tokensPath)
	}
}

func TestEditsFollowSymbolicLinks(t *testing.T) {
	initializeSecuredCluster(t)
	for path, line := range map[string]string{tokensPath: "token revoke sell", "cluster.toml": "node add fra d", caPath: "cert new-ca"} {
		target := filepath.Join(t.TempDir(), "target")
		requireNoError(t, os.Rename(path, target))
		requireNoError(t, os.Symlink(target, path))
		before := readTestFile(t, target)
		checkCommandLine(t, line, false, "")
		if bytes.Equal(before, readTestFile(t, target)) {
			t.Errorf("line=%q did not change the target of path=%s", line, path)
		}
	}
}

// A node reads its key as its own user, also after an operator has renewed it as root.
func TestEditsKeepTheOwner(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give a file to another user")
	}
	initializeSecuredCluster(t)
	const userID, groupID = 65532, 65531
	for path, line := range map[string]string{tokensPath: "token revoke sell", "cluster.toml": "node add fra d", "credentials/nodes/fra-0.pem": "cert issue"} {
		requireNoError(t, errors.Join(os.Chown(path, userID, groupID), os.Chmod(path, 0o640)))
		checkCommandLine(t, line, false, "")
		var status syscall.Stat_t
		requireNoError(t, syscall.Stat(path, &status))
		if status.Uid != userID || status.Gid != groupID || status.Mode&0o777 != 0o640 {
			t.Errorf("line=%q left path=%s with uid=%d gid=%d mode=%o", line, path, status.Uid, status.Gid, status.Mode)
		}
	}
}

func TestCredentialFilesAreReadAsEditorsSaveThem(t *testing.T) {
	for name, fileEncoding := range map[string]encoding.Encoding{"UTF-8": unicode.UTF8BOM, "UTF-16": unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		t.Run(name, func(t *testing.T) {
			initializeSecuredCluster(t)
			checkCommandLine(t, "cert new-ca", false, "")
			const tokenPath = "private/sell.token"
			expectedToken, expectedPool := strings.TrimSpace(string(readTestFile(t, tokenPath))), x509.NewCertPool()
			expectedPool.AppendCertsFromPEM(readTestFile(t, caPath))
			for _, path := range []string{tokenPath, caPath, caKeyPath, "credentials/nodes/fra-0.pem"} {
				content, err := fileEncoding.NewEncoder().Bytes(bytes.ReplaceAll(readTestFile(t, path), []byte("\n"), []byte("\r\n")))
				requireNoError(t, err)
				requireNoError(t, os.WriteFile(path, content, 0o600))
			}
			if token, err := readToken(tokenPath); token != expectedToken {
				t.Errorf("the token differs; error=%v", err)
			}
			if tlsConfig, err := readTLSConfig("--ca-file", caPath); err != nil || !tlsConfig.RootCAs.Equal(expectedPool) {
				t.Errorf("the authorities differ; error=%v", err)
			}
			openNodeCredentials(t, "fra-0")
			checkCommandLine(t, "cert issue", false, "")
		})
	}
}

func TestInvalidClientCredentialFilesAreRefused(t *testing.T) {
	initializeSecuredCluster(t)
	url := " --url " + startScriptedNode(t, apitest.RespondWithSuccess)
	checkCommandLine(t, "cert new-ca", false, "")
	requireNoError(t, os.Truncate(caPath, int64(len(readTestFile(t, caPath))-100)))
	checkCommandLine(t, "pool list --ca-file "+caPath+url, true, "truncated")
	requireNoError(t, os.WriteFile("token", []byte("first\nsecond\n"), 0o600))
	checkCommandLine(t, "pool list --token-file token"+url, true, "must hold one token")
}
