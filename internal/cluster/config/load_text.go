package config

import "os"

// LoadWithText is Load that also returns the bytes that it has parsed.
func LoadWithText(path string) (*File, []byte, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, nil, err
	}
	file, err := parseFile(path, content)
	return file, content, err
}
