package poolcsv

import (
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// In each first row one value has an unquoted delimiter, and an empty cell has none.
func TestRowWithASurplusAndAMissingDelimiterIsRejected(t *testing.T) {
	for _, lines := range [][]string{
		{"name,limit,notes", "a,1,500"},
		{"name,limit,notes", "a,1,500", "b,2,400"},
		{"name,limit,notes", "a,1,500", "b,2,400", "c,900,"},
		{"name,limit,price", "a,1,500.00"},
		{"name,notes,limit", "a,1,500", "b,,900"},
		{"name,venue,limit,notes", "club,Main Street 1, 10115,500", "hall,Park,900,seated"},
		{"name;limit;notes", "Hall;2;500", "Club;900;"},
	} {
		contents := []string{strings.Join(lines, "\n")}
		if strings.Contains(lines[0], ",") {
			contents = append(contents, lines[0]+",opens_at\n"+strings.Join(append(lines[1:], ""), ",2099-03-01 10:00Z\n"))
		}
		for _, content := range contents {
			if table, err := ReadTable(strings.NewReader(content), Options{}); err == nil || !strings.Contains(err.Error(), "line 2") {
				t.Errorf("content=%q: got rows=%v and err=%v, expected a rejection of line 2", content, table.Rows, err)
			}
		}
	}
}

// The first row is also that of a pool with 1 seat at a price of 500.
func TestKnownBugShiftIntoAColumnOfNumbersGetsAWrongLimit(t *testing.T) {
	knownbug.ExpectFailure(t, "has limit=1,", func(t *testing.T) {
		table, err := ReadTable(strings.NewReader("name,limit,price\na,1,500\nb,900,49"), Options{})
		if err == nil && table.Rows[0].Limit != 1500 {
			t.Errorf("the row has limit=%d, expected 1500 or a rejection", table.Rows[0].Limit)
		}
	})
}
