package scenario

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
)

var haltPattern = regexp.MustCompile(`.*(shard is halted|replica has diverged).*`)

// checkForHalts reports a halt in the nodes' logs. Even one that ends by itself tells an operator that data was lost.
func checkForHalts(logDirectory string) error {
	entries, err := os.ReadDir(logDirectory)
	for _, entry := range entries {
		content, err := os.ReadFile(filepath.Join(logDirectory, entry.Name()))
		if err != nil {
			return err
		}
		if line := haltPattern.Find(content); line != nil {
			return fmt.Errorf("a node reported lost data after only ordinary faults: %s", line)
		}
	}
	return err
}
