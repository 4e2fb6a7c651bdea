package apitest

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// Credentials are those of a one-node cluster on loopback, as `escrowd init` writes them.
type Credentials struct {
	Store *credentials.Store
	// TLS is the client's configuration.
	TLS  *tls.Config
	file *config.File
}

// CreateCredentials writes new credentials to a temporary directory.
func CreateCredentials(t testing.TB) Credentials {
	t.Helper()
	file := &config.File{Path: filepath.Join(t.TempDir(), config.FileName), Cluster: NewCluster(1, "fra")}
	file.Cluster.Sites[0].Nodes[0] = topology.Node{Name: "fra-0", ClientAddress: "127.0.0.1:1", PeerAddress: "127.0.0.1:2"}
	if err := credentials.CreateAll(file); err != nil {
		t.Fatal(err)
	}
	store, err := credentials.Open(file, 0, false)
	if err != nil {
		t.Fatal(err)
	}
	result := Credentials{Store: store, TLS: &tls.Config{RootCAs: x509.NewCertPool()}, file: file}
	result.TLS.RootCAs.AppendCertsFromPEM(readFile(t, result.GetCAPath()))
	return result
}

// GetCAPath returns the file that holds the CA certificate.
func (created Credentials) GetCAPath() string {
	return created.file.ResolvePath(created.file.Security.CAFile)
}

// GetTokenPath returns the file that holds the role's token.
func (created Credentials) GetTokenPath(role credentials.Role) string {
	return filepath.Join(created.file.ResolvePath(credentials.PrivateDirectory), role.String()+".token")
}

// ReadToken returns the role's token.
func (created Credentials) ReadToken(t testing.TB, role credentials.Role) string {
	return strings.TrimSpace(string(readFile(t, created.GetTokenPath(role))))
}

// IssueSellTokens makes the store accept count more tokens, and returns them.
func (created Credentials) IssueSellTokens(t testing.TB, count int) (tokens []string) {
	t.Helper()
	path := created.file.ResolvePath(created.file.Security.TokensFile)
	content := readFile(t, path)
	for index := range count {
		tokens = append(tokens, fmt.Sprint("token-", index))
		content = fmt.Appendf(content, "\n[[tokens]]\nname = %q\nrole = 'sell'\nsha256 = '%x'\n", tokens[index], sha256.Sum256([]byte(tokens[index])))
	}
	if err := errors.Join(os.WriteFile(path, content, 0o600), created.Store.Reload()); err != nil {
		t.Fatal(err)
	}
	return tokens
}

// IssueChannelToken makes the store accept a read token that is restricted to channel, and returns it.
func (created Credentials) IssueChannelToken(t testing.TB, channel string) string {
	t.Helper()
	path, token := created.file.ResolvePath(created.file.Security.TokensFile), "token-"+channel
	content := fmt.Appendf(readFile(t, path), "\n[[tokens]]\nname = %q\nrole = 'read'\nscope.channel = %q\nsha256 = '%x'\n", token, channel, sha256.Sum256([]byte(token)))
	if err := errors.Join(os.WriteFile(path, content, 0o600), created.Store.Reload()); err != nil {
		t.Fatal(err)
	}
	return token
}

// RevokeTokens makes the store refuse every token.
func (created Credentials) RevokeTokens() error {
	return errors.Join(os.WriteFile(created.file.ResolvePath(created.file.Security.TokensFile), []byte("tokens = []"), 0o600), created.Store.Reload())
}

func readFile(t testing.TB, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return content
}
