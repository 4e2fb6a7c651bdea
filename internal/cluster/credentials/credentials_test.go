package credentials

import (
	"cmp"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/fakeclock"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("err=%v, expected %q", err, expected)
	}
}

func buildFile(t *testing.T, hosts ...string) *config.File {
	cluster := &topology.Cluster{Sites: []topology.Site{{Name: "fra"}}}
	for _, host := range hosts {
		_, err := config.AppendNode(cluster, 0, host, config.DefaultBasePort)
		requireNoError(t, err)
	}
	return &config.File{Path: filepath.Join(t.TempDir(), config.FileName), Cluster: cluster}
}

func openSecuredNodes(t *testing.T) (file *config.File, stores [2]*Store) {
	file = buildFile(t, "127.0.0.1", "fra-1.example")
	requireNoError(t, CreateAll(file))
	for index := range stores {
		var err error
		stores[index], err = Open(file, topology.NodeID(index), false)
		requireNoError(t, err)
	}
	return file, stores
}

func runHandshake(t *testing.T, clientConfig, serverConfig *tls.Config) error {
	listener, err := tls.Listen("tcp", "127.0.0.1:0", serverConfig)
	requireNoError(t, err)
	defer listener.Close()
	serverError := make(chan error)
	go func() {
		conn, err := listener.Accept()
		if err == nil {
			defer conn.Close()
			err = conn.(*tls.Conn).Handshake()
		}
		serverError <- err
	}()
	conn, err := net.Dial("tcp", listener.Addr().String())
	requireNoError(t, err)
	defer conn.Close()
	return cmp.Or(tls.Client(conn, clientConfig).Handshake(), <-serverError)
}

func TestNodeWithoutCredentialsStaysOnLoopback(t *testing.T) {
	file := buildFile(t, "127.0.0.2", "::1", "localhost", "192.0.2.1", "fra-4.example")
	for index, isAllowed := range []bool{true, true, true, false, false} {
		if _, err := Open(file, topology.NodeID(index), false); (err == nil) != isAllowed {
			t.Errorf("node index=%d: err=%v, isAllowed=%t", index, err, isAllowed)
		}
		if store, err := Open(file, topology.NodeID(index), true); store != nil || err != nil {
			t.Errorf("node index=%d with allowInsecure: store=%v, err=%v", index, store, err)
		}
	}
}

func TestClientsVerifyTheNodesHost(t *testing.T) {
	_, stores := openSecuredNodes(t)
	connect := func(store *Store, host string) error {
		return runHandshake(t, &tls.Config{RootCAs: store.identity.Load().authorities, ServerName: host}, store.GetServerConfig())
	}
	requireNoError(t, connect(stores[0], "127.0.0.1"))
	requireNoError(t, connect(stores[1], "fra-1.example"))
	requireErrorText(t, connect(stores[0], "fra-1.example"), "not fra-1.example")
}

func TestAuthorityRotatesWithoutDowntime(t *testing.T) {
	file, stores := openSecuredNodes(t)
	staleConfig := stores[0].GetPeerConfig("fra-1")
	reloadOneByOne := func() {
		t.Helper()
		for _, store := range stores {
			requireNoError(t, store.Reload())
			requireNoError(t, runHandshake(t, stores[0].GetPeerConfig("fra-1"), stores[1].GetPeerConfig("")))
		}
	}
	authority, err := CreateAuthority(file.ResolvePath(DefaultAuthorityPath))
	requireNoError(t, err)
	requireNoError(t, authority.AddToBundle(stores[0].caPath))
	reloadOneByOne()
	for index, store := range stores {
		requireNoError(t, authority.IssueCertificate(store.certificatePath, file.Cluster.GetNode(topology.NodeID(index)), time.Hour))
	}
	reloadOneByOne()
	requireNoError(t, authority.ReplaceBundle(stores[0].caPath))
	reloadOneByOne()

	staleConfig.RootCAs = stores[0].identity.Load().authorities
	requireErrorText(t, runHandshake(t, staleConfig, stores[1].GetPeerConfig("")), "certificate")
}

func TestBadCertificateKeepsThePreviousOne(t *testing.T) {
	file, stores := openSecuredNodes(t)
	authority, err := LoadAuthority(file.ResolvePath(DefaultAuthorityPath))
	requireNoError(t, err)
	path := stores[0].certificatePath

	requireNoError(t, authority.IssueCertificate(path, file.Cluster.GetNode(1), time.Hour))
	requireErrorText(t, stores[0].Reload(), "not fra-0")
	requireNoError(t, authority.IssueCertificate(path, file.Cluster.GetNode(0), -time.Hour))
	requireErrorText(t, stores[0].Reload(), "expired")
	requireNoError(t, os.WriteFile(path, nil, 0o600))
	requireErrorText(t, stores[0].Reload(), path)
	requireNoError(t, runHandshake(t, stores[0].GetPeerConfig("fra-1"), stores[1].GetPeerConfig("")))
}

func TestCertificateNeedsBothUsages(t *testing.T) {
	file, stores := openSecuredNodes(t)
	authority, err := LoadAuthority(file.ResolvePath(DefaultAuthorityPath))
	requireNoError(t, err)
	for expected, usage := range map[string]x509.ExtKeyUsage{"usage=clientAuth": x509.ExtKeyUsageServerAuth, "usage=serverAuth": x509.ExtKeyUsageClientAuth} {
		template := &x509.Certificate{DNSNames: []string{"fra-0" + config.NodeDomain}, ExtKeyUsage: []x509.ExtKeyUsage{usage}}
		requireNoError(t, writeKeyPair(stores[0].certificatePath, template, time.Hour, authority))
		requireErrorText(t, stores[0].Reload(), expected)
		requireNoError(t, runHandshake(t, stores[0].GetPeerConfig("fra-1"), stores[1].GetPeerConfig("")))
	}
}

func TestCertificateExpiryIsThatOfItsLongestValidChain(t *testing.T) {
	file, stores := openSecuredNodes(t)
	store, leafExpiry := stores[0], stores[0].GetCertificateExpiry()
	authority, err := LoadAuthority(file.ResolvePath(DefaultAuthorityPath))
	requireNoError(t, err)
	expiring := reissueAuthority(t, authority, time.Now())
	for expected, bundle := range map[time.Time][]*x509.Certificate{expiring.NotAfter: {expiring}, leafExpiry: {expiring, authority.keyPair.Leaf}} {
		requireNoError(t, writeCertificates(store.caPath, bundle))
		requireNoError(t, store.Reload())
		if expiry := store.GetCertificateExpiry(); !expiry.Equal(expected) {
			t.Errorf("authorityCount=%d: expiry=%v, expected %v", len(bundle), expiry, expected)
		}
	}
}

func TestTruncatedAuthorityBundleIsRejected(t *testing.T) {
	_, stores := openSecuredNodes(t)
	content, err := os.ReadFile(stores[0].caPath)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(stores[0].caPath, append(content, content[:len(content)/2]...), 0o600))
	requireErrorText(t, stores[0].Reload(), "truncated")
}

func TestOnlyAnExplicitlyEmptyListRevokesEveryToken(t *testing.T) {
	file, stores := openSecuredNodes(t)
	store := stores[0]
	tokens, err := LoadTokens(store.tokensPath)
	requireNoError(t, err)
	for _, text := range []string{"", "# comment\n"} {
		requireNoError(t, os.WriteFile(store.tokensPath, []byte(text), 0o600))
		requireErrorText(t, store.Reload(), "tokens = []")
		if tokenCount := len(*store.tokens.Load()); tokenCount != len(tokens.Tokens) {
			t.Errorf("text=%q: tokenCount=%d, expected %d", text, tokenCount, len(tokens.Tokens))
		}
		_, err := Open(file, 0, false)
		requireErrorText(t, err, store.tokensPath)
	}
	for len(tokens.Tokens) > 0 {
		requireNoError(t, tokens.RevokeToken(tokens.Tokens[0].Name))
	}
	requireNoError(t, config.WriteTOML(store.tokensPath, tokens))
	requireNoError(t, store.Reload())
	if tokenCount := len(*store.tokens.Load()); tokenCount != 0 {
		t.Errorf("tokenCount=%d after the last revocation, expected 0", tokenCount)
	}
}

func TestTokensAreIssuedAndRevoked(t *testing.T) {
	file, stores := openSecuredNodes(t)
	store := stores[0]
	checkRole := func(secret string, expected Role) {
		t.Helper()
		token, found := store.Authenticate([]byte(secret))
		if role := token.Role; role != expected || found != (expected != 0) {
			t.Errorf("role=%d, found=%t, expected role=%d", role, found, expected)
		}
	}
	content, err := os.ReadFile(file.ResolvePath(PrivateDirectory + "/sell.token"))
	requireNoError(t, err)
	oldSecret := strings.TrimSpace(string(content))
	checkRole(oldSecret, RoleSell)
	checkRole("", 0)

	tokens, err := LoadTokens(store.tokensPath)
	requireNoError(t, err)
	newSecret, err := tokens.IssueToken("operator", RoleAdmin, Scope{})
	requireNoError(t, err)
	requireNoError(t, tokens.RevokeToken("sell"))
	requireNoError(t, config.WriteTOML(store.tokensPath, tokens))
	// A broken certificate must not delay the revocation.
	requireNoError(t, os.Remove(store.certificatePath))
	requireErrorText(t, store.Reload(), "certificate_directory")
	checkRole(oldSecret, 0)
	checkRole(newSecret, RoleAdmin)
}

func TestTokenFileErrorsOmitSecrets(t *testing.T) {
	path, digest := filepath.Join(t.TempDir(), "tokens.toml"), "sha256 = '"+strings.Repeat("ab", 32)+"'"
	for entry, expected := range map[string]string{
		"role = 'sell'\nsha256 = 'escrowd_SECRET'": "hexadecimal",
		"role = 'root'\n" + digest:                 `role="root"`,
		"role = 9\n" + digest:                      "role",
		"role = 'sell'":                            "has no sha256",
		digest:                                     "needs a role",
		"role = 'sell'\n" + digest + "\n[[tokens]]\nname = 'b'\nrole = 'admin'\n" + digest: "same sha256",
	} {
		requireNoError(t, os.WriteFile(path, []byte("[[tokens]]\nname = 'a'\n"+entry), 0o600))
		_, err := LoadTokens(path)
		requireErrorText(t, err, expected)
		if err != nil && strings.Contains(err.Error(), "SECRET") {
			t.Errorf("err=%v reveals the secret", err)
		}
	}
}

// As after a chown, the cause of the rejection ends without a change of the file's size, mode or modification time.
func TestRejectedCertificateIsLoadedOnceItIsValid(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		file, stores := openSecuredNodes(t)
		store := stores[0]
		authority, err := LoadAuthority(file.ResolvePath(DefaultAuthorityPath))
		requireNoError(t, err)
		postdated := reissueAuthority(t, authority, time.Now().Add(time.Minute))
		requireNoError(t, writeCertificates(store.caPath, []*x509.Certificate{postdated}))
		var log strings.Builder
		go store.Watch(t.Context(), slog.New(slog.NewTextHandler(&log, nil)))
		time.Sleep(time.Minute + 2*time.Second)
		synctest.Wait()
		if expiry := store.GetCertificateExpiry(); !expiry.Equal(postdated.NotAfter) || strings.Count(log.String(), "rejected") != 1 {
			t.Errorf("expiry=%v, expected %v after one logged rejection; log:\n%s", expiry, postdated.NotAfter, &log)
		}
	})
}

// reissueAuthority returns a certificate for the authority's key that is valid for one hour.
func reissueAuthority(t *testing.T, authority *Authority, notBefore time.Time) *x509.Certificate {
	t.Helper()
	certificate := *authority.keyPair.Leaf
	certificate.NotBefore, certificate.NotAfter = notBefore, notBefore.Add(time.Hour).Truncate(time.Second)
	var err error
	certificate.Raw, err = x509.CreateCertificate(rand.Reader, &certificate, &certificate, certificate.PublicKey, authority.keyPair.PrivateKey)
	requireNoError(t, err)
	return &certificate
}
