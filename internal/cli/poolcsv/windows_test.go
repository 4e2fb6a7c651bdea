package poolcsv

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestWindowsHaveOneReading(t *testing.T) {
	const expected = "fan club=2027-02-27T09:00:00Z..2027-02-28T09:00:00Z; 2027-03-01T09:00:00Z.."
	for _, content := range []string{
		"name,limit,windows\na,5," + expected,
		"name,limit,windows\r\na,5,\"fan club = 2027-02-27 10:00 .. 2027-02-28 10:00;\r\n\r\n2027-03-01 10:00..; \r\n\"\r\n",
		"Name;Limit;Windows\na;5;\"fan club=27.02.2027 10:00..28.02.2027 10:00; ;1 Mar 2027 10:00..\"",
	} {
		table, err := ReadTable(strings.NewReader(content), makeOptions(t, ""))
		if err != nil || FormatWindows(table.Rows[0].Windows) != expected || !table.Rows[0].OpensAt.Equal(ScheduledOpeningTime) {
			t.Errorf("content=%q: got rows=%v and err=%v", content, table.Rows, err)
		}
	}
}

func TestInvalidWindowsStopTheImport(t *testing.T) {
	for content, expected := range map[string]string{
		"name,limit,windows\na,5,2030-01-01T00:00:00.0004Z..2030-01-01T00:00:00.0006Z": "must be after",
		"name,limit,windows\na,5,2027-03-01 10:00":                                     "expected [CHANNEL=]",
		"name,limit,windows\na,5,=2027-03-01 10:00..":                                  "channel",
		"name,limit,windows\na,5,2027-03-01 10:00...":                                  "time=",
		"name,limit,windows\na,5,2027-03-02 10:00..2027-03-01 10:00":                   "must be after",
		"name,limit,windows\na,5,a=2027-03-01 10:00.. b=2027-03-02 10:00..":            "expected one window",
		"name,limit,windows\na,5,;":                                                    "0 windows",
		"name,limit,windows\na,5," + strings.Repeat("..;", 17):                         "17 windows",
		"name,limit,opens_at,windows\na,5,2027-03-01 10:00,fans=..":                    "would override opens_at",
		"name,limit,schedule\na,5,2027-03-01 10:00..":                                  "schedule",
		"name;limit;windows;notes\na;5;a=2027-03-01 10:00..;2027-03-02 10:00..":        "notes",
		"name,limit,windows,zone\na,5,2027-03-01 10:00..,America/Chicago":              "zone",
	} {
		if _, err := ReadTable(strings.NewReader(content), makeOptions(t, "")); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("content=%q: got err=%v, expected %q", content, err, expected)
		}
	}
}

func FuzzWindowSurvivesFormatting(f *testing.F) {
	for _, text := range []string{"..", "a=b=2027-03-01T10:00:00+01:00..", " x =..2027-03-01T10:00:00Z", "=..", "a..b=.."} {
		f.Add(text)
	}
	parseTime := func(text string) (time.Time, error) {
		parsed, err := time.Parse(time.RFC3339, text)
		return parsed.Truncate(time.Second).UTC(), err
	}
	f.Fuzz(func(t *testing.T, text string) {
		windows, err := ParseWindows("windows", []string{text}, parseTime)
		if err != nil || slices.ContainsFunc([]time.Time{windows[0].OpensAt, windows[0].ClosesAt}, func(end time.Time) bool { return end.Year() < 0 || end.Year() > 9999 }) {
			return
		}
		if reparsed, err := ParseWindows("windows", []string{FormatWindows(windows)}, parseTime); err != nil || !slices.Equal(windows, reparsed) {
			t.Errorf("text=%q gave windows=%v, and after formatting %v with err=%v", text, windows, reparsed, err)
		}
	})
}

func TestZeroTimeIsNoUnboundedWindow(t *testing.T) {
	windows, err := ParseWindows("--window", []string{"..0001-01-01T00:00:00Z"}, func(text string) (time.Time, error) { return time.Parse(time.RFC3339, text) })
	if err == nil {
		t.Errorf("got windows=%v, expected a rejection", windows)
	}
}
