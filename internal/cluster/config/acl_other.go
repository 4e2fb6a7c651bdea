//go:build !linux

package config

import "os"

func copyACL(string, *os.File) ([]aclEntry, error) { return nil, nil }
