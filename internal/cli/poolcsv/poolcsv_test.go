package poolcsv

import (
	"encoding/csv"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"
)

const plainFile = "name,limit,opens_at\nKöln,60000,2027-03-01T09:00:00Z\nb,5,\n"

var equivalentFiles = map[string]string{
	"plain":              plainFile,
	"BOM and CRLF":       "\ufeff" + strings.ReplaceAll(plainFile, "\n", "\r\n"),
	"CR":                 strings.ReplaceAll(plainFile, "\n", "\r"),
	"German":             "sep=;\nTour \"27;;\n;;\nName;Limit;Opens At\nKöln;60.000,00;01.03.2027 10:00\n;;\nb;5,00;\n",
	"American":           "notes,OPENS_AT,limit,name\n\"a\nb\",3/1/27 10:00\u202fAM,\"60,000.00\",Köln\n,,5,b",
	"time_zone":          "name,limit,opens_at,Time Zone\nKöln,60000,2027-03-01 03:00,America/Chicago\nb,5,,UTC\n",
	"empty time_zone":    "name,limit,opens_at,time_zone\nKöln,60000,2027-03-01 10:00,\nb,5\n",
	"unnamed columns":    ",name,limit,opens_at,\n0,Köln,60000,2027-03-01 10:00,\n1,b,5,,\n",
	"tabs":               "name\topens_at\tlimit\nKöln\t1 Mar 2027 4:00 -0500\t60\u00a0000\nb\t\t5\n",
	"spaces after comma": "name, limit, opens_at\n Köln , \"60,000.0\", 2027/03/01 09:00 UTC\nb\u200b, 5\n",
}

var ignoredColumns = []string{"notes", "venue", "price", ""}

func makeOptions(t testing.TB, dateOrder string) Options {
	location, err := time.LoadLocation("Europe/Berlin")
	if err != nil {
		t.Fatal(err)
	}
	return Options{Location: location, DateOrder: dateOrder, IgnoredColumns: ignoredColumns}
}

func hasSameValues(left, right Row) bool {
	return left.Name == right.Name && left.Limit == right.Limit && left.OpensAt.Equal(right.OpensAt)
}

func TestSpreadsheetFormsHaveOneReading(t *testing.T) {
	expected := []Row{{Name: "Köln", Limit: 60000, OpensAt: time.Date(2027, 3, 1, 9, 0, 0, 0, time.UTC)}, {Name: "b", Limit: 5}}
	for name, content := range equivalentFiles {
		encoded, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(content)
		for _, content := range []string{content, encoded} {
			table, err := ReadTable(strings.NewReader(content), makeOptions(t, map[string]string{"American": "mdy", "German": "dmy"}[name]))
			if err != nil || !slices.EqualFunc(table.Rows, expected, hasSameValues) {
				t.Errorf("%s: got rows=%v and err=%v", name, table.Rows, err)
			}
		}
	}
}

func TestInvalidRowIsNamed(t *testing.T) {
	for row, expected := range map[string]string{
		"c,60.000": "ambiguous", "c,1.5": "integer", "c,-1": "integer", "c,6E+04": "exponent", "c,": "integer", "c,9007199254740992": "integer",
		`c,"6,0000"`: "integer", "c,60,000": "opens_at", "c,1,,x": "4 cells", ",1": "0 bytes", "K\xf6ln,1": "CSV UTF-8", "a/..,1": "segment",
		"b ,5": "also on line 3", "Total,60005": "totals", "c,1,2027-03-01": "and a time", "c,1,46447.4": "and a time", "c,1,2027-02-30 10:00": "a date",
		"c,1,1/3/2027 10:00": "--date-order", "c,1,2027-03-28 2:30": "clock change", "c,1,2027-10-31 2:30": "clock change",
		"c,1,2027-03-01 10:00 CET": "and a time", "c,1,1899-12-30 10:00": "after 1970", `"c,1`: "quote",
		`c,"500,000"`: "--decimal-separator", "c,1'500.000": "ambiguous", "c,1 500.000": "ambiguous", "c,1.500 000": "integer", "Hall 1, 10115,,": "4 cells",
		"c,1,27.03.01 10:00": "--date-order", "c,1,01.03.2027 10:00": "--date-order", "c,1,13/13/2027 10:00": "a date", "c,1,31/12/45 10:00": "--date-order",
		"c,1,2027-03-01T10:00:00+24:00": "offset=+24:00", "c,1,2027-03-01T10:00:00-1300": "offset=-1300", "c,1,2027-03-01T10:00:00+01:60": "offset=+01:60",
		"c,1,2027-03-01 10:00-11:00": "range of times",
	} {
		_, err := ReadTable(strings.NewReader(plainFile+row), makeOptions(t, ""))
		if err == nil || !strings.Contains(err.Error(), "line 4") || !strings.Contains(err.Error(), expected) {
			t.Errorf("row=%q: got err=%v, expected line 4 and %q", row, err, expected)
		}
	}
}

func TestInvalidFileIsRejected(t *testing.T) {
	for content, expected := range map[string]string{
		"": "header", "a,5\n": "header", "name,limit\n": "no pools", "name,limit,Limit\na,1,2": "twice",
		"name,limit,opens_at\na,1,2027-03-01 10:00":                               "--time-zone",
		"name;limit;price\nclub;500.000;49.90":                                    `line 2: limit="500.000" is ambiguous`,
		"name,venue,limit,notes\nclub,Main Street 1, 10115,500,":                  "has 5 cells, and the header has 4",
		"name,venue,limit,price\nclub,500,4990":                                   "has 3 cells, and the header has 4",
		"name,limit,notes\nstadium,60,000":                                        `line 2: limit="60" may continue with value="000"`,
		"name,limit,site_weights,notes\nclub,500,fra=1,iad=3":                     `line 2: site_weights="fra=1" may continue with value="iad=3"`,
		"name,limit,\nstadium,60,000":                                             `line 2: value="000" is beyond`,
		"Tour\n\"arena, east\",5\nname,limit\npark,6":                             "line 2: row=",
		"name,limit,notes\na,5,\"large\nb,6,\nc,7,12\"\nd,8,":                     `line 2: a quoted value continues into row="b,6,"`,
		"name,limit,opens_at,tz\na,1,2027-03-01 10:00Z,Chicago":                   `column="tz" is unknown`,
		"name,limit,opens_at,region\na,1,2027-03-01 10:00Z,America/Chicago":       `column="region" is unknown`,
		"name,limit,opens_at,time_zone\na,1,2027-07-01 10:00,EST":                 `time_zone="EST" must be`,
		"name,limit,opens_at,time_zone\na,1,2027-07-01 10:00,Local":               `time_zone="Local" must be`,
		"name,limit,opens_at,time_zone\na,1,2027-07-01 10:00+01:00,Europe/Berlin": "another offset",
		"name,limit,on sale\na,1,2027-03-01T10:00:00Z":                            `column="on sale" is unknown`,
		"name,limit\n" + strings.Repeat("a,many\n", 60):                           "and 10 more errors",
		strings.Repeat("\n", maxFileSize+1):                                       "exceeds 32 MiB",
	} {
		if _, err := ReadTable(strings.NewReader(content), Options{IgnoredColumns: ignoredColumns}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("content=%.80q: got err=%v, expected %q", content, err, expected)
		}
	}
}

func TestOptionsResolveAmbiguousValues(t *testing.T) {
	for _, test := range []struct {
		options  Options
		row      string
		expected string
	}{
		{Options{DecimalSeparator: ".", DateOrder: "ymd"}, "500.000;27.03.01", "500 2027-03-01"},
		{Options{DecimalSeparator: ",", DateOrder: "dmy"}, "500.000;27.03.01", "500000 2001-03-27"},
		{Options{DecimalSeparator: ".", DateOrder: "mdy"}, "500,000;01.03.2027", "500000 2027-01-03"},
		{Options{}, "1.500.000;27.03.2027", "1500000 2027-03-27"},
	} {
		table, err := ReadTable(strings.NewReader("name;limit;opens_at\na;"+test.row+" 10:00Z"), test.options)
		if err != nil || fmt.Sprint(table.Rows[0].Limit, " ", table.Rows[0].OpensAt.Format(time.DateOnly)) != test.expected {
			t.Errorf("row=%q options=%+v: got rows=%v and err=%v, expected %s", test.row, test.options, table.Rows, err, test.expected)
		}
	}
}

func TestFormattedLimitIsReadExactlyOrRejected(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		expected, separator := random.Int64N(1<<random.IntN(40)), []string{".", ","}[random.IntN(2)]
		text, grouping := strconv.FormatInt(expected, 10), []string{"", " ", "'", strings.Trim(".,", separator)}[random.IntN(4)]
		for index := len(text) - 3; index > 0; index -= 3 {
			text = text[:index] + grouping + text[index:]
		}
		if zeroCount := random.IntN(7); zeroCount > 0 {
			text += separator + strings.Repeat("0", zeroCount)
		}
		if limit, err := (Options{}).parseLimit(text); err == nil && limit != expected || err != nil && !strings.Contains(err.Error(), "ambiguous") {
			t.Fatalf("text=%q: got limit=%d and err=%v, expected %d", text, limit, err, expected)
		}
		if limit, err := (Options{DecimalSeparator: separator}).parseLimit(text); err != nil || limit != expected {
			t.Fatalf("text=%q separator=%q: got limit=%d and err=%v, expected %d", text, separator, limit, err, expected)
		}
	}
}

// Every cell is a number, so a shifted one is a valid name or limit.
func TestDamagedLayoutIsReadExactlyOrRejected(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		columns := []string{"name", "limit", "venue", "notes"}[:2+random.IntN(3)]
		random.Shuffle(len(columns), reflect.Swapper(columns))
		records := [][]string{columns}
		var expected []Row
		for index := range 4 {
			row := Row{Name: strconv.Itoa(index), Limit: 100 + random.Int64N(900)}
			cellByColumn := map[string]string{"name": row.Name, "limit": fmt.Sprint(row.Limit), "venue": "10115"}
			var cells []string
			for _, column := range columns {
				cells = append(cells, cellByColumn[column])
			}
			expected, records = append(expected, row), append(records, cells)
		}
		switch rowIndex, columnIndex := 1+random.IntN(3), random.IntN(len(columns)); random.IntN(4) {
		case 0:
			records[rowIndex][columnIndex] += ",7"
		case 1:
			records[rowIndex] = slices.Delete(records[rowIndex], columnIndex, columnIndex+1)
		case 2:
			records[rowIndex][columnIndex] = `"` + records[rowIndex][columnIndex]
			records[rowIndex+1][columnIndex] += `"`
		case 3:
			records[0], records[rowIndex] = records[rowIndex], records[0]
		}
		var content strings.Builder
		for _, cells := range records {
			content.WriteString(strings.Join(cells, ",") + "\n")
		}
		if table, err := ReadTable(strings.NewReader(content.String()), Options{IgnoredColumns: ignoredColumns}); err == nil && !slices.EqualFunc(table.Rows, expected, hasSameValues) {
			t.Fatalf("content=%q: got rows=%v, expected an error or %v", content.String(), table.Rows, expected)
		}
	}
}

func TestDecomposedNameCausesAWarning(t *testing.T) {
	table, err := ReadTable(strings.NewReader("name,limit\nKo\u0308ln,1"), Options{})
	if warnings := strings.Join(table.Warnings, " "); err != nil || !strings.Contains(warnings, "NFC") {
		t.Errorf("got warnings=%q and err=%v", warnings, err)
	}
}

func TestSimilarNamesAreReported(t *testing.T) {
	for name, isSimilar := range map[string]bool{"Ko\u0308ln 1": true, "Köln  1": true, "Köln\u00a01": true, "Köln \u200d１": true, "Koln 1": false, "Köln 11": false} {
		withinFile, withExisting := CheckSimilarNames([]Row{{Line: 2, Name: "Köln 1"}, {Line: 3, Name: name}}, nil), CheckSimilarNames([]Row{{Name: name}}, []string{"Köln 1"})
		if (withinFile != nil) != isSimilar || (withExisting != nil) != isSimilar {
			t.Errorf("name=%+q: got errors %v and %v", name, withinFile, withExisting)
		}
	}
}

// FuzzReadTable checks that the rows of an accepted file have the same values when they are written plainly.
func FuzzReadTable(f *testing.F) {
	for _, content := range equivalentFiles {
		f.Add(content)
	}
	options := makeOptions(f, "dmy")
	f.Fuzz(func(t *testing.T, content string) {
		table, err := ReadTable(strings.NewReader(content), options)
		if err != nil {
			return
		}
		records := [][]string{{"name", "limit", "opens_at"}}
		for _, row := range table.Rows {
			record := []string{row.Name, strconv.FormatInt(row.Limit, 10)}
			if !row.OpensAt.IsZero() {
				record = append(record, row.OpensAt.Format(time.RFC3339Nano))
			}
			records = append(records, record)
		}
		var plain strings.Builder
		if err := csv.NewWriter(&plain).WriteAll(records); err != nil {
			t.Fatal(err)
		}
		if reread, err := ReadTable(strings.NewReader(plain.String()), Options{}); err != nil || !slices.EqualFunc(reread.Rows, table.Rows, hasSameValues) {
			t.Errorf("rows=%v were read back as %v with err=%v", table.Rows, reread.Rows, err)
		}
	})
}

// An earlier release may have created the pool.
func TestReservedNameIsInvalidOnlyInANewRow(t *testing.T) {
	table, err := ReadTable(strings.NewReader("name,limit\nshow/audit,1\n"), Options{})
	if newRowErr := CheckReservedNames(table.Rows); err != nil || newRowErr == nil {
		t.Errorf("err=%v newRowErr=%v, expected only the second", err, newRowErr)
	}
}
