package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// ReadTOML decodes the file at path into target. An unknown key is an error.
func ReadTOML(path string, target any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return decodeTOML(path, content, target)
}

// WriteTOML replaces the file at path atomically. An existing file keeps its permissions.
func WriteTOML(path string, value any) error {
	content, err := toml.Marshal(value)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return ReplaceFile(path, content, 0o644)
}

func decodeTOML(path string, content []byte, target any) error {
	err := decodeStrictly(content, target)
	if err == nil {
		return nil
	}
	if unknownKeys, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		return describeDecodeError(path, &unknownKeys.Errors[0], "unknown key")
	}
	if decodeError, ok := errors.AsType[*toml.DecodeError](err); ok {
		return describeDecodeError(path, decodeError, strings.TrimPrefix(decodeError.Error(), "toml: "))
	}
	return fmt.Errorf("%s: %w", path, err)
}

func decodeStrictly(content []byte, target any) error {
	text, err := DecodeText(content)
	if err != nil {
		return err
	}
	if err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(target); err != nil {
		return err
	}
	var document map[string]any
	_ = toml.Unmarshal(text, &document) // The text has just been decoded.
	return checkKeysDiffer(document)
}

// checkKeysDiffer rejects keys that differ only in case. The decoder would silently keep the last one's value.
func checkKeysDiffer(value any) (err error) {
	switch value := value.(type) {
	case []any:
		for _, element := range value {
			err = cmp.Or(err, checkKeysDiffer(element))
		}
	case map[string]any:
		spellings := map[string]string{}
		for _, key := range slices.Sorted(maps.Keys(value)) {
			if other, found := spellings[strings.ToLower(key)]; found {
				return fmt.Errorf("key=%q repeats key=%q", key, other)
			}
			spellings[strings.ToLower(key)] = key
			err = cmp.Or(err, checkKeysDiffer(value[key]))
		}
	}
	return err
}

func describeDecodeError(path string, decodeError *toml.DecodeError, cause string) error {
	line, column := decodeError.Position()
	if key := decodeError.Key(); len(key) > 0 {
		cause = strings.Join(key, ".") + ": " + cause
	}
	return fmt.Errorf("%s:%d:%d: %s", path, line, column, cause)
}
