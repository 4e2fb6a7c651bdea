package poolcsv

import (
	"strings"
	"testing"
)

// In each row one value has an unquoted delimiter, and an empty cell has none.
func TestRowWithASurplusAndAMissingDelimiterIsRejected(t *testing.T) {
	const opensAt = ",2099-03-01 10:00Z"
	for header, row := range map[string]string{
		"name,limit,notes":       "a,1,500",
		"name,notes,limit":       "a,1,500",
		"name,limit,price":       "a,1,500.00",
		"name,venue,limit,notes": "club,Main Street 1, 10115,500",
		"name;limit;notes":       "Hall;2;500",
	} {
		contents := []string{header + "\n" + row}
		if strings.Contains(header, ",") {
			contents = append(contents, header+",opens_at\n"+row+opensAt)
		}
		for _, content := range contents {
			if table, err := ReadTable(strings.NewReader(content), Options{}); err == nil || !strings.Contains(err.Error(), "line 2") {
				t.Errorf("content=%q: got rows=%v and err=%v, expected a rejection of line 2", content, table.Rows, err)
			}
		}
	}
}
