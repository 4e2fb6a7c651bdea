package poolcsv

import (
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// The limit of 1,500 has a surplus delimiter, and the empty notes have none.
func TestKnownBugRowWithASurplusAndAMissingDelimiterGetsAWrongLimit(t *testing.T) {
	knownbug.ExpectFailure(t, "has limit=1,", func(t *testing.T) {
		table, err := ReadTable(strings.NewReader("name,limit,notes\na,1,500"), Options{})
		if err == nil && table.Rows[0].Limit != 1500 {
			t.Errorf("the row has limit=%d, expected 1500 or a rejection", table.Rows[0].Limit)
		}
	})
}
