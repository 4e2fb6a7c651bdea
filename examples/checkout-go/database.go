package main

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"
)

// database needs only atomic writes of one row. A real shop uses its SQL database.
type database interface {
	// readRow leaves value unchanged if the row does not exist.
	readRow(table, key string, value any) error
	writeRow(table, key string, value any) error
	listKeys(table string) ([]string, error)
}

// directoryDatabase stores each row in a JSON file.
type directoryDatabase string

func (directory directoryDatabase) readRow(table, key string, value any) error {
	content, err := os.ReadFile(filepath.Join(string(directory), table, key+".json"))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return json.Unmarshal(content, value)
}

func (directory directoryDatabase) writeRow(table, key string, value any) error {
	content, err := json.Marshal(value)
	if err = errors.Join(err, os.MkdirAll(filepath.Join(string(directory), table), 0o700)); err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(string(directory), table, key+".json"), content, 0o600)
}

func (directory directoryDatabase) listKeys(table string) (keys []string, err error) {
	paths, err := fs.Glob(os.DirFS(string(directory)), table+"/*.json")
	for _, path := range paths {
		keys = append(keys, strings.TrimSuffix(filepath.Base(path), ".json"))
	}
	return keys, err
}
