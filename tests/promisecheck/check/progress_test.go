package check

import (
	"strings"
	"testing"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

func TestReportNamesTheSlowestRecovery(t *testing.T) {
	for endSeconds, expected := range map[float64]string{
		12: "shard_recovery=2s (fra/1 after heal; within 2s)", 12.5: "shard_recovery=2.5s (fra/1 after heal; OVER 2s)",
	} {
		report := VerifyRecord(record.Record{Events: []record.Event{
			{Kind: record.Recovery, Start: convertSeconds(10), End: convertSeconds(endSeconds), Description: "fra/1 after heal"},
			{Kind: record.Recovery, Start: convertSeconds(20), End: convertSeconds(21), Description: "fra/0 after start fra-0"},
		}}, testOptions)
		if !strings.Contains(report.String(), expected) {
			t.Errorf("report=%q, expected %q", report, expected)
		}
	}
}
