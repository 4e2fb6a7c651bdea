package dashboard

import (
	"bytes"
	"cmp"
	"regexp"
	"strings"
	"testing"
)

func TestManualLinksResolveOnANode(t *testing.T) {
	linkPattern := regexp.MustCompile(`<(?:a href|img src)="([^":]*)"`)
	for name, page := range getManualPages() {
		for _, match := range linkPattern.FindAllSubmatch(page, -1) {
			targetName, anchor, hasAnchor := strings.Cut(string(match[1]), "#")
			target, _, found := ReadAsset(cmp.Or(targetName, name))
			if !found || hasAnchor && !bytes.Contains(target, []byte(` id="`+anchor+`"`)) {
				t.Errorf("page=%s has link=%s, expected a target that a node serves", name, match[1])
			}
		}
	}
}

func TestManualKeepsServedLinksAndTheTextOfOthers(t *testing.T) {
	for name, expected := range map[string]string{"runbook.md": `<a href="guarantees.md#`, "monitoring.md": "<p>The dashboard during"} {
		if !bytes.Contains(getManualPages()[name], []byte(expected)) {
			t.Errorf("page=%s lacks expected=%q", name, expected)
		}
	}
}
