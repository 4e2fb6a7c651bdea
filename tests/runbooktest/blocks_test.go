//go:build runbook

package runbooktest

import (
	"flag"
	"fmt"
	"log"
	"os"
	"regexp"
	"sync"
	"testing"
)

var (
	headingOrBlockPattern = regexp.MustCompile("(?m)^#+ (.+)$|^ *```sh\n((?s:.*?))^ *```")
	// blocks maps a heading to its first shell block, and "HEADING 2" to its second.
	blocks         = map[string]string{}
	executedBlocks sync.Map
)

func loadBlocks(path string) {
	page, err := os.ReadFile(path)
	if err != nil {
		log.Fatal(err)
	}
	var heading string
	for _, match := range headingOrBlockPattern.FindAllStringSubmatch(string(page), -1) {
		if match[1] != "" {
			heading = match[1]
			continue
		}
		name := heading
		for number := 2; blocks[name] != ""; number++ {
			name = fmt.Sprint(heading, " ", number)
		}
		blocks[name] = match[2]
	}
}

// TestMain fails a complete run that has left out a block.
func TestMain(m *testing.M) {
	loadBlocks("../../docs/deployment.md")
	loadBlocks("../../docs/runbook.md")
	loadBlocks("../../docs/backups.md")
	if exitCode := m.Run(); exitCode != 0 || flag.Lookup("test.run").Value.String() != "" {
		os.Exit(exitCode)
	}
	for name := range blocks {
		if _, isExecuted := executedBlocks.Load(name); !isExecuted {
			log.Fatalf("no test runs block=%q", name)
		}
	}
}
