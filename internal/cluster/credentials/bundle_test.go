package credentials

import (
	"encoding/pem"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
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

func TestFileWithAnUnreadPEMBlockIsRefused(t *testing.T) {
	authority, keyPair, err := generateAuthority()
	if err != nil {
		t.Fatal(err)
	}
	certificate := string(encodePEM(&pem.Block{Type: certificateBlockType, Bytes: authority.keyPair.Leaf.Raw}))
	encodeUTF16 := func(order unicode.Endianness, policy unicode.BOMPolicy, text string) string {
		encoded, _ := unicode.UTF16(order, policy).NewEncoder().String(text) // Cannot fail for ASCII.
		return encoded
	}
	for readerName, reader := range map[string]struct {
		first    string
		readFile func(path string) (any, error)
	}{
		"node's CA file":   {certificate, func(path string) (any, error) { return readCertificates(path) }},
		"client's CA file": {certificate, func(path string) (any, error) { return LoadClientAuthorities(path) }},
		"key pair":         {string(keyPair), func(path string) (any, error) { return loadKeyPair(path) }},
	} {
		first := reader.first
		for name, test := range map[string]struct {
			content string
			isValid bool
		}{
			"UTF-8":                    {first + certificate, true},
			"UTF-16":                   {encodeUTF16(unicode.LittleEndian, unicode.UseBOM, first+"\ufeff"+certificate), true},
			"block in a comment":       {first + "# " + strings.ReplaceAll(certificate, "\n", "\n# "), true},
			"UTF-8, then UTF-16LE":     {first + encodeUTF16(unicode.LittleEndian, unicode.UseBOM, certificate), false},
			"UTF-8, then UTF-16BE":     {first + encodeUTF16(unicode.BigEndian, unicode.IgnoreBOM, certificate), false},
			"UTF-16LE, then UTF-8":     {encodeUTF16(unicode.LittleEndian, unicode.UseBOM, first) + certificate, false},
			"UTF-16LE, then UTF-16BE":  {encodeUTF16(unicode.LittleEndian, unicode.UseBOM, first) + encodeUTF16(unicode.BigEndian, unicode.UseBOM, certificate), false},
			"indented block":           {first + "  " + certificate, false},
			"block without its start":  {first + certificate[40:], false},
			"block without its end":    {first + certificate[:40], false},
			"block without a line":     {first + strings.Join(slices.Delete(strings.Split(certificate, "\n"), 2, 3), "\n"), false},
			"block of an unknown type": {first + string(encodePEM(&pem.Block{Type: "PKCS7", Bytes: []byte{1}})), false},
		} {
			path := filepath.Join(t.TempDir(), "file.pem")
			if err := os.WriteFile(path, []byte(test.content), 0o600); err != nil {
				t.Fatal(err)
			}
			if _, err := reader.readFile(path); err == nil != test.isValid {
				t.Errorf("reader=%q content=%q: got err=%v, expected isValid=%t", readerName, name, err, test.isValid)
			}
		}
	}
}
