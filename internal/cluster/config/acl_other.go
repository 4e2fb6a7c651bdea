//go:build !linux

package config

import "os"

func copyACL(string, *os.File) (hasACL bool, err error) { return false, nil }
