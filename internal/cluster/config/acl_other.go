//go:build !linux

package config

import "os"

func copyACL(string, *os.File) error { return nil }
