package poolcsv

import (
	"encoding/csv"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/testing/knownbug"
	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

func TestUnknownColumnIsRejectedUnlessIgnored(t *testing.T) {
	names := rapid.OneOf(rapid.StringMatching(`x[\pL\d _-]{0,8}`),
		rapid.SampledFrom([]string{"Vorverkauf", "On sale", "open_at", "window", "Parent pool", "tz", "price", "notes"}))
	values := rapid.OneOf(rapid.StringMatching(`[\pL :./"-]{0,12}`), rapid.SampledFrom([]string{
		"", "Freitag 10 Uhr", "/Date(1803891600000)/", "46447.4", "1803891600", "2099年3月1日", "1 Mar 2099 10:00 AM..", "America/Chicago", "500"}))
	propertytest.Check(t, func(t *rapid.T) {
		name, index := names.Draw(t, "name"), rapid.IntRange(0, 3).Draw(t, "index")
		var content strings.Builder
		writer := csv.NewWriter(&content)
		writer.Comma = rapid.SampledFrom([]rune(",;\t|")).Draw(t, "delimiter")
		if err := writer.WriteAll([][]string{
			slices.Insert([]string{"name", "limit", "opens_at"}, index, name),
			slices.Insert([]string{"a", "1", "2099-03-01T10:00:00Z"}, index, values.Draw(t, "value")),
		}); err != nil {
			t.Fatal(err)
		}
		_, err := ReadTable(strings.NewReader(content.String()), Options{IgnoredColumns: []string{"other", ""}})
		if err == nil || !strings.Contains(err.Error(), fmt.Sprintf("column=%q is unknown", name)) || !strings.Contains(err.Error(), "--ignore-column") {
			t.Fatalf("got err=%v, expected a rejection of the column", err)
		}
		expected := []Row{{Name: "a", Limit: 1, OpensAt: time.Date(2099, 3, 1, 10, 0, 0, 0, time.UTC)}}
		table, err := ReadTable(strings.NewReader(content.String()), Options{IgnoredColumns: []string{name}})
		if err != nil || !slices.EqualFunc(table.Rows, expected, hasSameValues) {
			t.Fatalf("with IgnoredColumns: got rows=%v and err=%v, expected %v", table.Rows, err, expected)
		}
	})
}

func TestOneErrorNamesEachUnknownColumnOnce(t *testing.T) {
	_, err := ReadTable(strings.NewReader("name,limit,venue,Show Date,price,venue\na,1,,,,"), Options{IgnoredColumns: []string{"show_date"}})
	if err == nil || !strings.HasPrefix(err.Error(), "column=\"venue\" is unknown\ncolumn=\"price\" is unknown\nrename") {
		t.Errorf("got err=%v, expected the columns venue and price", err)
	}
}

func TestUnnamedColumnIsRejectedOnlyWithAValue(t *testing.T) {
	if table, err := ReadTable(strings.NewReader(",name,,limit,,\n,a,,1,,"), Options{}); err != nil || len(table.Rows) != 1 {
		t.Errorf("got rows=%v and err=%v, expected one row", table.Rows, err)
	}
	_, err := ReadTable(strings.NewReader("name,,limit\na,,1\nb,Freitag 10 Uhr,1"), Options{IgnoredColumns: []string{"notes"}})
	if err == nil || !strings.Contains(err.Error(), `line 3: value="Freitag 10 Uhr" is in column 2`) {
		t.Errorf("got err=%v, expected a rejection of line 3", err)
	}
}

// Excel saves a plain CSV file in Windows-1252, in which no option's text equals the column's.
func TestUnknownColumnInAnotherEncodingNamesTheEncoding(t *testing.T) {
	_, err := ReadTable(strings.NewReader("name;limit;Gr\xf6\xdfe\na;5;x"), Options{IgnoredColumns: []string{"Größe"}})
	if err == nil || !strings.Contains(err.Error(), "CSV UTF-8") {
		t.Errorf("got err=%v, expected the advice to save the file as UTF-8", err)
	}
}

func TestKnownColumnCannotBeIgnored(t *testing.T) {
	if _, err := ReadTable(strings.NewReader(plainFile), Options{IgnoredColumns: []string{"Opens At"}}); err == nil || !strings.Contains(err.Error(), "always read") {
		t.Errorf("got err=%v, expected a rejection of the option", err)
	}
}

// In each first row one value has an unquoted delimiter, and an empty cell has none.
func TestRowWithASurplusAndAMissingDelimiterIsRejected(t *testing.T) {
	for _, content := range []string{
		"name,limit,notes\na,1,500",
		"name,limit,price\na,1,500\nb,900,49",
		"name,notes,limit\na,1,500\nb,,900",
		"name,venue,limit,notes\nclub,Main Street 1, 10115,500\nhall,Park,900,seated",
		"name;limit;notes\nHall;2;500\nClub;900;",
		"name,limit,\na,1,500",
		"name,limit,opens_at\na,1,500",
	} {
		if table, err := ReadTable(strings.NewReader(content), Options{}); err == nil {
			t.Errorf("content=%q: got rows=%v, expected a rejection", content, table.Rows)
		}
	}
}

func TestValueCannotContinueInAnIgnoredColumn(t *testing.T) {
	for content, isSplit := range map[string]bool{
		"name,limit,notes\na,60,000":                                        true,
		"name,limit,notes\na,60,000.00":                                     true,
		"name,limit,notes,price\na,1,050,000":                               true,
		"name,limit,notes\na,60,0.50":                                       false,
		"name,limit,notes\na,60,\"000\"":                                    false,
		"name,limit,notes\na,500,120":                                       false,
		"name,limit,site_weights,notes\na,5,fra=1,iad=0":                    true,
		"name,limit,site_weights,notes\na,5,fra=1,seated":                   false,
		"name;limit;windows;notes\na;5;fans=..;1 Mar 2099 10:00 AM..":       true,
		"name;limit;windows;time_zone;notes\na;5;fans=..;UTC;rows 1..20":    false,
		"name;limit;windows;notes\na;5;fans=..;doors at 19:00 or later ...": false,
	} {
		_, err := ReadTable(strings.NewReader(content), makeOptions(t, ""))
		if (err != nil) != isSplit || err != nil && !strings.Contains(err.Error(), "may continue") {
			t.Errorf("content=%q: got err=%v, expected isSplit=%t", content, err, isSplit)
		}
	}
}

// The first row is also that of a pool with 1 seat at a price of 500.
func TestAssumptionShiftIntoAnIgnoredColumnGetsAWrongLimit(t *testing.T) {
	knownbug.ExpectFailure(t, "has limit=1,", func(t *testing.T) {
		table, err := ReadTable(strings.NewReader("name,limit,price\na,1,500\nb,900,49"), Options{IgnoredColumns: []string{"price"}})
		if err == nil && table.Rows[0].Limit != 1500 {
			t.Errorf("the row has limit=%d, expected 1500 or a rejection", table.Rows[0].Limit)
		}
	})
}
