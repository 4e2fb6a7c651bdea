package poolcsv

import (
	"errors"
	"strings"
	"testing"
)

func TestRowsWithoutUnitsMakeNoSubtotal(t *testing.T) {
	for _, rows := range []string{"Muse,0\nBlur,0\nSum 41,0\n", "Guest list,0\nTotal Recall Fri,300\nTotal Recall Sat,300\n"} {
		table, err := ReadTable(strings.NewReader("name,limit\n"+rows), Options{})
		if err = errors.Join(err, CheckReservedNames(table.Rows)); err != nil {
			t.Errorf("rows=%q: %v", rows, err)
		}
	}
}

func TestNewPoolMustNotBeASubtotal(t *testing.T) {
	const sections = "name,limit,parent\nfloor,20000,\ntier,40000,\n"
	for rows, expected := range map[string]string{
		"berlin Total,60000,\n":                                      "line 4",
		"Total seats,60000,\n":                                       "line 4",
		"Gesamtergebnis,60000,\n":                                    "line 4",
		"a Total,60000,\nc,1,\nd,2,\nb Ergebnis,3,\n":                "line 7",
		"a Total,60000,\nc,1,\nd,2,\nTotal général,60003,":           "line 7",
		"berlin (total),60000,\n":                                    "line 4",
		"Zwischensumme,60000,\n":                                     "line 4",
		"a Total,60000,\nc,7,\nc Total,7,\nd,1,\ne,2,\nd Total,3,\n": "line 9",
		"Total Access,60000,venue\n":                                 "",
		"Total Recall,40000,\n":                                      "",
		"arena,60000,\n":                                             "",
		"berlin-total,60000,\n":                                      "",
		"berlin Total,60000,\nbox,10,berlin Total\n":                 "",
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
