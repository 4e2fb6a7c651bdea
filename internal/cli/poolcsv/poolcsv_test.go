package poolcsv

import (
	"encoding/csv"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"

	"golang.org/x/text/encoding/unicode"
)

const plainFile = "name,limit,opens_at\nKöln,60000,2027-03-01T09:00:00Z\nb,5,\n"

var equivalentFiles = map[string]string{
	"plain":              plainFile,
	"BOM and CRLF":       "\ufeff" + strings.ReplaceAll(plainFile, "\n", "\r\n"),
	"CR":                 strings.ReplaceAll(plainFile, "\n", "\r"),
	"German":             "sep=;\nTour \"27;;\n;;\nName;Limit;Opens At\nKöln;60.000;01.03.2027 10:00\n;;\nb;5,00;\n",
	"American":           "notes,OPENS_AT,limit,name\n\"a\nb\",3/1/27 10:00\u202fAM,\"60,000.00\",Köln\n,,5,b,,",
	"tabs":               "name\topens_at\tlimit\nKöln\t1 Mar 2027 4:00 -0500\t60\u00a0000\nb\t\t5\n",
	"spaces after comma": "name, limit, opens_at\n Köln , \"60,000\", 2027/03/01 09:00 UTC\nb\u200b, 5\n",
}

func makeOptions(t testing.TB, dateOrder string) Options {
	location, err := time.LoadLocation("Europe/Berlin")
	if err != nil {
		t.Fatal(err)
	}
	return Options{location, dateOrder}
}

func hasSameValues(left, right Row) bool {
	return left.Name == right.Name && left.Limit == right.Limit && left.OpensAt.Equal(right.OpensAt)
}

func TestSpreadsheetFormsHaveOneReading(t *testing.T) {
	expected := []Row{{Name: "Köln", Limit: 60000, OpensAt: time.Date(2027, 3, 1, 9, 0, 0, 0, time.UTC)}, {Name: "b", Limit: 5}}
	for name, content := range equivalentFiles {
		encoded, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(content)
		for _, content := range []string{content, encoded} {
			table, err := ReadTable(strings.NewReader(content), makeOptions(t, map[string]string{"American": "mdy"}[name]))
			if err != nil || !slices.EqualFunc(table.Rows, expected, hasSameValues) {
				t.Errorf("%s: got rows=%v and err=%v", name, table.Rows, err)
			}
		}
	}
}

func TestInvalidRowIsNamed(t *testing.T) {
	for row, expected := range map[string]string{
		"c,60.000": "ambiguous", "c,1.5": "integer", "c,-1": "integer", "c,6E+04": "exponent", "c,": "integer", "c,9007199254740992": "integer",
		`c,"6,0000"`: "integer", "c,60,000": "opens_at", "c,1,,x": "beyond", ",1": "0 bytes", "K\xf6ln,1": "CSV UTF-8", "a/..,1": "segment",
		"b ,5": "also on line 3", "Total,60005": "totals", "c,1,2027-03-01": "and a time", "c,1,46447.4": "and a time", "c,1,2027-02-30 10:00": "a date",
		"c,1,1/3/2027 10:00": "--date-order", "c,1,2027-03-28 2:30": "clock change", "c,1,2027-10-31 2:30": "clock change",
		"c,1,2027-03-01 10:00 CET": "and a time", "c,1,1899-12-30 10:00": "after 1970", `"c,1`: "quote",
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
		"name,limit,opens_at\na,1,2027-03-01 10:00":     "--time-zone",
		"name,limit,on sale\na,1,2027-03-01T10:00:00Z":  "rename it to opens_at",
		"name,limit\n" + strings.Repeat("a,many\n", 60): "and 10 more errors",
		strings.Repeat("\n", maxFileSize+1):             "exceeds 32 MiB",
	} {
		if _, err := ReadTable(strings.NewReader(content), Options{}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("content=%.80q: got err=%v, expected %q", content, err, expected)
		}
	}
}

func TestWarnings(t *testing.T) {
	table, err := ReadTable(strings.NewReader("name,limit,venue\nKo\u0308ln,1,Arena"), Options{})
	if warnings := strings.Join(table.Warnings, " "); err != nil || !strings.Contains(warnings, `"venue"`) || !strings.Contains(warnings, "NFC") {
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
