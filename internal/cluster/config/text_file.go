package config

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ReadText returns a file that an operator may have saved, in UTF-8 without a byte order mark.
func ReadText(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if content, err = decodeText(content); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return content, nil
}

func decodeText(content []byte) ([]byte, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	return text, err
}

// ReplaceFile replaces the file at path, or the target of a symbolic link, atomically. An existing file keeps its permissions.
func ReplaceFile(path string, content []byte, mode os.FileMode) error {
	return renameio.WriteFile(resolveLinks(path), content, mode)
}

// resolveLinks returns path itself if no file is there yet.
func resolveLinks(path string) string {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		return target
	}
	return path
}
