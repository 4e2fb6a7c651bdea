package deploy

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestEveryAlertNamesARunbookSection(t *testing.T) {
	readFile := func(path string) string {
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		return string(content)
	}
	runbook := strings.ToLower(strings.ReplaceAll(readFile("../docs/runbook.md"), " ", "-"))
	for _, rule := range strings.Split(readFile("alerts.yml"), "- alert: ")[1:] {
		name, _, _ := strings.Cut(rule, "\n")
		if groups := regexp.MustCompile(`runbook: (\S+)`).FindStringSubmatch(rule); groups == nil || !strings.Contains(runbook, "#-"+groups[1]+"\n") {
			t.Errorf("alert=%s has annotation=%q, expected a heading of the runbook", name, groups)
		}
	}
}
