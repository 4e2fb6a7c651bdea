package poolcsv

import (
	"strings"
	"testing"
)

func TestNewPoolMustNotBeASubtotal(t *testing.T) {
	const sections = "name,limit,parent\nfloor,20000,\ntier,40000,\n"
	for rows, expected := range map[string]string{
		"berlin Total,60000,\n":                            "line 4",
		"Total seats,60000,\n":                             "line 4",
		"Gesamtergebnis,60000,\n":                          "line 4",
		"a Total,60000,\nc,1,\nd,2,\nb Ergebnis,3,\n":      "line 7",
		"a Total,60000,\nc,1,\nd,2,\nTotal général,60003,": "line 7",
		"Total Recall,40000,\n":                            "",
		"arena,60000,\n":                                   "",
		"berlin-total,60000,\n":                            "",
		"berlin Total,60000,\nbox,10,berlin Total\n":       "",
	} {
		table, err := ReadTable(strings.NewReader(sections+rows), Options{})
		if err != nil {
			t.Fatalf("rows=%q: %v", rows, err)
		}
		if err = CheckReservedNames(table.Rows); (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("rows=%q: error=%v, expected %q", rows, err, expected)
		}
	}
}
