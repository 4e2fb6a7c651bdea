package config

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// RunLocked runs edit while no other command edits the configuration file at path, or the credentials that it names.
// The lock is on the directory, because each edit replaces a file.
func RunLocked(path string, edit func() error) error {
	directory, err := os.Open(GetLockedDirectory(path))
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	defer directory.Close()
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX); err != nil {
		return fmt.Errorf("lock directory=%s: %w", directory.Name(), err)
	}
	return edit()
}

// GetLockedDirectory returns the directory that RunLocked locks for the file at path.
func GetLockedDirectory(path string) string { return filepath.Dir(resolveLinks(path)) }

// Edit loads the file at path and passes it to edit, both within RunLocked.
func Edit(path string, edit func(*File) error) error {
	return RunLocked(path, func() error {
		file, err := Load(path)
		if err != nil {
			return err
		}
		return edit(file)
	})
}
