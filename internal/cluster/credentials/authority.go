package credentials

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"slices"
	"time"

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

// Authority signs node certificates. Nodes never need its private key.
type Authority struct {
	keyPair tls.Certificate
}

// CreateAuthority writes a new self-signed certificate and its private key to path.
func CreateAuthority(path string) (*Authority, error) {
	authority, content, err := generateAuthority()
	if err != nil {
		return nil, err
	}
	return authority, writePEM(path, 0o600, content)
}

// ReplaceAuthority replaces the key at path only after the CA file at bundlePath trusts the new one, so a failure loses nothing.
func ReplaceAuthority(path, bundlePath string) error {
	authority, content, err := generateAuthority()
	if err != nil {
		return err
	}
	if err := authority.AddToBundle(bundlePath); err != nil {
		return err
	}
	return writePEM(path, 0o600, content)
}

func generateAuthority() (authority *Authority, content []byte, err error) {
	template := &x509.Certificate{
		// Some TLS clients pick an issuer by name alone, so successive authorities need distinct names.
		Subject:               pkix.Name{CommonName: "escrowd CA " + rand.Text()[:8]},
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
		KeyUsage:              x509.KeyUsageCertSign,
	}
	if content, err = generateKeyPair(template, authorityValidity, nil); err != nil {
		return nil, nil, err
	}
	keyPair, err := tls.X509KeyPair(content, content)
	return &Authority{keyPair: keyPair}, content, err
}

// LoadAuthority reads the file that CreateAuthority wrote.
func LoadAuthority(path string) (*Authority, error) {
	keyPair, err := loadKeyPair(path)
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

// RequireTrust returns an error unless a node with the CA file at path would accept the authority's certificates.
func (authority *Authority) RequireTrust(path string) error {
	trusted, err := readCertificates(path)
	if err != nil {
		return err
	}
	own := authority.keyPair.Leaf
	if !slices.ContainsFunc(trusted, func(other *x509.Certificate) bool {
		return bytes.Equal(other.RawSubject, own.RawSubject) && bytes.Equal(other.RawSubjectPublicKeyInfo, own.RawSubjectPublicKeyInfo) && time.Now().Before(other.NotAfter)
	}) {
		return fmt.Errorf("authority=%q is not in %s, or has expired, so nodes would refuse its certificates", own.Subject.CommonName, path)
	}
	return nil
}

// ReplaceBundle makes the CA file at path trust only the authority.
func (authority *Authority) ReplaceBundle(path string) error {
	return writeCertificates(path, []*x509.Certificate{authority.keyPair.Leaf})
}

// VerifyCertificate checks that the authority signed the unexpired certificate at path for nodeName.
func (authority *Authority) VerifyCertificate(path, nodeName string) error {
	certificate, err := loadKeyPair(path)
	if err != nil {
		return err
	}
	_, err = verifyNodeCertificate(&certificate, nodeName, buildPool([]*x509.Certificate{authority.keyPair.Leaf}))
	return err
}

func writeKeyPair(path string, template *x509.Certificate, validity time.Duration, issuer *Authority) error {
	content, err := generateKeyPair(template, validity, issuer)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return writePEM(path, 0o600, content)
}

// generateKeyPair returns a new key and its certificate in PEM. It is self-signed if issuer is nil.
func generateKeyPair(template *x509.Certificate, validity time.Duration, issuer *Authority) ([]byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-clockSkewAllowance), time.Now().Add(validity)
	signer := tls.Certificate{Leaf: template, PrivateKey: key}
	if issuer != nil {
		signer = issuer.keyPair
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return nil, fmt.Errorf("create the certificate: %w", err)
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	return encodePEM(&pem.Block{Type: certificateBlockType, Bytes: certificate}, &pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), nil
}
