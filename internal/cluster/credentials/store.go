// Package credentials issues, loads and reloads a cluster's certificates and bearer tokens.
package credentials

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// Store holds one node's current credentials. It is safe for concurrent use.
type Store struct {
	nodeName        string
	caPath          string
	certificatePath string
	tokensPath      string

	identity atomic.Pointer[identity]
	tokens   atomic.Pointer[map[Digest]Token]
}

type identity struct {
	certificates []tls.Certificate
	authorities  *x509.CertPool
	expiresAt    time.Time
}

// Open loads the node's credentials. Without a security table it returns a nil Store, provided that
// the node's addresses and listenAddresses are all loopback, or allowInsecure is set.
func Open(file *config.File, id topology.NodeID, allowInsecure bool, listenAddresses ...string) (*Store, error) {
	node := file.Cluster.GetNode(id)
	if file.Security == nil {
		for _, address := range slices.Concat(listenAddresses, []string{node.ClientAddress, node.PeerAddress}) {
			if !allowInsecure && !isLoopback(address) {
				return nil, fmt.Errorf("%s: node=%q would listen on %s without credentials; "+
					"add a [security] table (escrowd init writes one) or pass --insecure", file.Path, node.Name, address)
			}
		}
		return nil, nil
	}
	store := &Store{
		nodeName:        node.Name,
		caPath:          file.ResolvePath(file.Security.CAFile),
		certificatePath: GetCertificatePath(file, node.Name),
		tokensPath:      file.ResolvePath(file.Security.TokensFile),
	}
	if err := store.Reload(); err != nil {
		return nil, fmt.Errorf("%s: %w", file.Path, err)
	}
	return store, nil
}

// GetCertificatePath returns the file that holds a node's certificate and private key. One file for
// both lets a rename replace them together.
func GetCertificatePath(file *config.File, nodeName string) string {
	return filepath.Join(file.ResolvePath(file.Security.CertificateDirectory), nodeName+".pem")
}

func isLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// Watch reloads the credentials whenever their files change, until ctx ends.
func (store *Store) Watch(ctx context.Context, logger *slog.Logger) {
	config.WatchFiles(ctx, []string{store.caPath, store.certificatePath, store.tokensPath}, func() error {
		err := store.Reload()
		if err == nil {
			logger.Info("credentials loaded", "token_count", len(*store.tokens.Load()), "certificate_expires", store.GetCertificateExpiry())
		}
		return err
	}, func(err error) { logger.Error("credentials rejected; the previous ones stay in force", "error", err) })
}

// Reload reads the files again. Certificates and tokens succeed or fail separately, so that a bad
// certificate cannot delay the revocation of a token.
func (store *Store) Reload() error {
	return errors.Join(store.reloadIdentity(), store.reloadTokens())
}

func (store *Store) reloadIdentity() error {
	authorities, err := readCertificates(store.caPath)
	if err != nil {
		return fmt.Errorf("security.ca_file: %w", err)
	}
	pool := buildPool(authorities)
	certificate, err := loadKeyPair(store.certificatePath)
	var expiresAt time.Time
	if err == nil {
		expiresAt, err = verifyNodeCertificate(&certificate, store.nodeName, pool)
	}
	if err != nil {
		return fmt.Errorf("security.certificate_directory: %s: %w", store.certificatePath, err)
	}
	store.identity.Store(&identity{certificates: []tls.Certificate{certificate}, authorities: pool, expiresAt: expiresAt})
	return nil
}

// verifyNodeCertificate checks certificate for both ends of a peer connection, and returns when it stops being valid.
func verifyNodeCertificate(certificate *tls.Certificate, nodeName string, authorities *x509.CertPool) (time.Time, error) {
	options := x509.VerifyOptions{DNSName: nodeName + config.NodeDomain, Roots: authorities, Intermediates: x509.NewCertPool()}
	for _, encoded := range certificate.Certificate[1:] {
		intermediate, err := x509.ParseCertificate(encoded)
		if err != nil {
			return time.Time{}, err
		}
		options.Intermediates.AddCert(intermediate)
	}
	// Verify accepts any one of several usages, so each needs its own call.
	options.KeyUsages = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
	if _, err := certificate.Leaf.Verify(options); err != nil {
		return time.Time{}, fmt.Errorf("verify for usage=serverAuth: %w", err)
	}
	options.KeyUsages = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	chains, err := certificate.Leaf.Verify(options)
	if err != nil {
		return time.Time{}, fmt.Errorf("verify for usage=clientAuth: %w", err)
	}
	return getLatestChainExpiry(chains), nil
}

// getLatestChainExpiry returns when every chain has an expired certificate.
func getLatestChainExpiry(chains [][]*x509.Certificate) (latest time.Time) {
	for _, chain := range chains {
		expiresAt := slices.MinFunc(chain, func(left, right *x509.Certificate) int { return left.NotAfter.Compare(right.NotAfter) }).NotAfter
		if expiresAt.After(latest) {
			latest = expiresAt
		}
	}
	return latest
}

func (store *Store) reloadTokens() error {
	tokens, err := LoadTokens(store.tokensPath)
	if err != nil {
		return fmt.Errorf("security.tokens_file: %w", err)
	}
	err = store.keepLastScope(tokens.Tokens)
	tokensByDigest := map[Digest]Token{}
	for _, token := range tokens.Tokens {
		tokensByDigest[token.Digest] = token
	}
	store.tokens.Store(&tokensByDigest)
	return err
}

// keepLastScope restores the scope that the last of tokens has lost, and reports that. Earlier releases wrote a scope after its
// digest, so a prefix of their file can be valid without it.
func (store *Store) keepLastScope(tokens []Token) error {
	loaded := store.tokens.Load()
	if loaded == nil || len(tokens) == 0 {
		return nil
	}
	last := &tokens[len(tokens)-1]
	scope := (*loaded)[last.Digest].Scope
	if last.Scope.IsRestricted() || !scope.IsRestricted() {
		return nil
	}
	last.Scope = scope
	return fmt.Errorf("security.tokens_file: %s may be truncated, so token name=%q keeps its scope; for an unrestricted token, issue a new one", store.tokensPath, last.Name)
}

// Authenticate returns the stored form of a bearer token. The lookup is by digest, so its timing reveals
// nothing about a stored token.
func (store *Store) Authenticate(token []byte) (stored Token, found bool) {
	stored, found = (*store.tokens.Load())[sha256.Sum256(token)]
	return stored, found
}

// GetTokenName returns the name of a bearer token, or "" if the token is unknown.
func (store *Store) GetTokenName(token []byte) string {
	return (*store.tokens.Load())[sha256.Sum256(token)].Name
}

// GetCertificateExpiry returns when the node certificate or, if earlier, the authority that signed it expires.
func (store *Store) GetCertificateExpiry() time.Time { return store.identity.Load().expiresAt }

// GetServerConfig returns the TLS configuration of the client listener. It follows reloads.
func (store *Store) GetServerConfig() *tls.Config {
	server := &tls.Config{
		MinVersion: tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return &store.identity.Load().certificates[0], nil
		},
	}
	server.WrapSession = func(state tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
		// A renewed TLS 1.2 ticket makes nginx discard its session. An empty one means no renewal: see RFC 5077, 3.3.
		if state.DidResume && state.Version == tls.VersionTLS12 {
			return nil, nil
		}
		return server.EncryptTicket(state, session)
	}
	return server
}

// GetPeerConfig returns the mutual TLS configuration for one connection between nodes. A dialler
// names the node that it expects. An acceptor passes "", and calls VerifyPeerName once the peer has
// named itself.
func (store *Store) GetPeerConfig(peerName string) *tls.Config {
	current := store.identity.Load()
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: current.certificates,
		ServerName:   peerName + config.NodeDomain,
		RootCAs:      current.authorities,
		ClientCAs:    current.authorities,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		// A frame is useless until it is complete, so small records would only add overhead.
		DynamicRecordSizingDisabled: true,
		SessionTicketsDisabled:      true,
	}
}

// VerifyPeerName checks that the verified certificate of a peer connection belongs to peerName.
func VerifyPeerName(state tls.ConnectionState, peerName string) error {
	return state.PeerCertificates[0].VerifyHostname(peerName + config.NodeDomain)
}
