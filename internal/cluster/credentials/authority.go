package credentials

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/google/renameio/v2"

	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const (
	// DefaultValidity is the lifetime of a node certificate.
	DefaultValidity = 2 * 365 * 24 * time.Hour

	authorityValidity = 10 * 365 * 24 * time.Hour
	// clockSkewAllowance backdates certificates for hosts whose clocks are behind.
	clockSkewAllowance = 24 * time.Hour

	certificateBlockType = "CERTIFICATE"
)

var pemBlockStart = regexp.MustCompile(`(?m)^-----BEGIN`)

// Authority signs node certificates. Nodes never need its private key.
type Authority struct {
	keyPair tls.Certificate
}

// CreateAuthority writes a new self-signed certificate and its private key to path.
func CreateAuthority(path string) (*Authority, error) {
	template := &x509.Certificate{
		// Some TLS clients pick an issuer by name alone, so successive authorities need distinct names.
		Subject:               pkix.Name{CommonName: "escrowd CA " + rand.Text()[:8]},
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
		KeyUsage:              x509.KeyUsageCertSign,
	}
	if err := writeKeyPair(path, template, authorityValidity, nil); err != nil {
		return nil, err
	}
	return LoadAuthority(path)
}

// LoadAuthority reads the file that CreateAuthority wrote.
func LoadAuthority(path string) (*Authority, error) {
	keyPair, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return nil, fmt.Errorf("load the certificate authority from %s: %w", path, err)
	}
	return &Authority{keyPair: keyPair}, nil
}

// IssueCertificate writes a new certificate and private key for node to path. The certificate names
// the node, for its peers, and the host of its client address and sharedNames, for clients.
func (authority *Authority) IssueCertificate(path string, node *topology.Node, validity time.Duration, sharedNames ...string) error {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: node.Name},
		DNSNames:    []string{node.Name + config.NodeDomain},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	host, _, _ := net.SplitHostPort(node.ClientAddress)
	for _, name := range append([]string{host}, sharedNames...) {
		if address := net.ParseIP(name); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, name)
		}
	}
	return writeKeyPair(path, template, validity, authority)
}

// AddToBundle makes the CA file at path trust the authority, beside those that it trusts already.
func (authority *Authority) AddToBundle(path string) error {
	trusted, err := readCertificates(path)
	if err != nil || slices.ContainsFunc(trusted, authority.keyPair.Leaf.Equal) {
		return err
	}
	return writeCertificates(path, append(trusted, authority.keyPair.Leaf))
}

// ReplaceBundle makes the CA file at path trust only the authority.
func (authority *Authority) ReplaceBundle(path string) error {
	return writeCertificates(path, []*x509.Certificate{authority.keyPair.Leaf})
}

// VerifyCertificate checks that the authority signed the unexpired certificate at path for nodeName.
func (authority *Authority) VerifyCertificate(path, nodeName string) error {
	certificate, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return err
	}
	_, err = verifyNodeCertificate(&certificate, nodeName, buildPool([]*x509.Certificate{authority.keyPair.Leaf}))
	return err
}

// writeKeyPair generates a key and its certificate, which is self-signed if issuer is nil.
func writeKeyPair(path string, template *x509.Certificate, validity time.Duration, issuer *Authority) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-clockSkewAllowance), time.Now().Add(validity)
	signer := tls.Certificate{Leaf: template, PrivateKey: key}
	if issuer != nil {
		signer = issuer.keyPair
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return fmt.Errorf("create the certificate for %s: %w", path, err)
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return writePEM(path, 0o600, &pem.Block{Type: certificateBlockType, Bytes: certificate}, &pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})
}

func writeCertificates(path string, certificates []*x509.Certificate) error {
	var blocks []*pem.Block
	for _, certificate := range certificates {
		blocks = append(blocks, &pem.Block{Type: certificateBlockType, Bytes: certificate.Raw})
	}
	return writePEM(path, 0o644, blocks...)
}

func writePEM(path string, mode os.FileMode, blocks ...*pem.Block) error {
	var content []byte
	for _, block := range blocks {
		content = append(content, pem.EncodeToMemory(block)...)
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return renameio.WriteFile(path, content, mode)
}

func readCertificates(path string) ([]*x509.Certificate, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var certificates []*x509.Certificate
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s: PEM block of type=%q: %w", path, block.Type, err)
		}
		certificates = append(certificates, certificate)
	}
	// pem.Decode skips a malformed block without an error.
	if blockCount := len(pemBlockStart.FindAllIndex(content, -1)); blockCount > len(certificates) {
		return nil, fmt.Errorf("%s is truncated or malformed: %d of its %d PEM blocks are complete", path, len(certificates), blockCount)
	}
	if len(certificates) == 0 {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return certificates, nil
}

func buildPool(certificates []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		pool.AddCert(certificate)
	}
	return pool
}
