package credentials

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/escrowd/escrowd/internal/base/durable"
	"github.com/escrowd/escrowd/internal/cluster/config"
)

// LoadClientAuthorities reads a client's CA file, of which every block must be a certificate.
func LoadClientAuthorities(path string) (*x509.CertPool, error) {
	certificates, err := readCertificates(path)
	if err != nil {
		return nil, err
	}
	return buildPool(certificates), nil
}

func readCertificates(path string) (certificates []*x509.Certificate, err error) {
	blocks, err := readPEMBlocks(path)
	for index, block := range blocks {
		certificate, err := parseCertificateBlock(path, index, block)
		if err != nil {
			return nil, err
		}
		certificates = append(certificates, certificate)
	}
	return certificates, err
}

func loadKeyPair(path string) (tls.Certificate, error) {
	blocks, err := readPEMBlocks(path)
	if err != nil {
		return tls.Certificate{}, err
	}
	for index, block := range blocks {
		// OpenSSL writes the parameters before a key that also contains them.
		if strings.HasSuffix(block.Type, "PRIVATE KEY") || block.Type == "EC PARAMETERS" {
			continue
		}
		if _, err := parseCertificateBlock(path, index, block); err != nil {
			return tls.Certificate{}, err
		}
		block.Type = certificateBlockType // tls.X509KeyPair skips any other type.
	}
	content := encodePEM(blocks...)
	return tls.X509KeyPair(content, content)
}

func parseCertificateBlock(path string, index int, block *pem.Block) (*x509.Certificate, error) {
	certificate, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("%s: PEM block of type=%q at index=%d is not a valid certificate: %w", path, block.Type, index, err)
	}
	return certificate, nil
}

// readPEMBlocks returns every block of a file, or an error. pem.Decode alone skips whatever it cannot read.
func readPEMBlocks(path string) (blocks []*pem.Block, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text, err := config.DecodeText(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	// The byte order mark of each concatenated file would hide the block after it.
	text = bytes.ReplaceAll(text, []byte("\ufeff"), []byte("\n"))
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		blocks = append(blocks, block)
	}
	// Without NUL bytes, a delimiter is the same in every Unicode encoding.
	if blockCount := max(countPEMBlocks(text), countPEMBlocks(bytes.ReplaceAll(content, []byte{0}, nil))); blockCount > len(blocks) {
		return nil, fmt.Errorf("%s is truncated or malformed, or mixes text encodings: %d of its %d PEM blocks are readable", path, len(blocks), blockCount)
	}
	if len(blocks) == 0 {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return blocks, nil
}

// countPEMBlocks includes malformed blocks and those with only one delimiter, but not those in "#" comments.
func countPEMBlocks(content []byte) (blockCount int) {
	isInBlock := false
	for line := range bytes.Lines(content) {
		line, _, _ = bytes.Cut(line, []byte("#"))
		hasStart, hasEnd := bytes.Contains(line, []byte("-----BEGIN")), bytes.Contains(line, []byte("-----END"))
		if hasStart || hasEnd && !isInBlock {
			blockCount++
		}
		isInBlock = hasStart || isInBlock && !hasEnd
	}
	return blockCount
}

func writeCertificates(path string, certificates []*x509.Certificate) error {
	var blocks []*pem.Block
	for _, certificate := range certificates {
		blocks = append(blocks, &pem.Block{Type: certificateBlockType, Bytes: certificate.Raw})
	}
	return writePEM(path, 0o644, encodePEM(blocks...))
}

func encodePEM(blocks ...*pem.Block) (content []byte) {
	for _, block := range blocks {
		content = append(content, pem.EncodeToMemory(block)...)
	}
	return content
}

func writePEM(path string, mode os.FileMode, content []byte) error {
	if err := durable.CreateDirectory(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return config.ReplaceFile(path, content, mode)
}

func buildPool(certificates []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		pool.AddCert(certificate)
	}
	return pool
}
