package poolcsv

import (
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

func TestEveryValidWindowIsRejectedInAnIgnoredColumn(t *testing.T) {
	windows := []string{"fans=..", "fan club = .."}
	for _, date := range []string{"2099-03-01T", "1 Mar 2099 ", "March 1, 2099, ", "27.03.2099 "} {
		for _, clock := range []string{"10:00", "10:00:00.5", "10:00 AM", "9:00\u202fpm"} {
			for _, offset := range []string{"", "Z", " UTC", " gmt", " +01:00", " -0500", "\u00a0"} {
				text := date + clock + offset
				windows = append(windows, text+"..", ".."+text, "fans = "+text+" ..", text+"..; fans=..", "a=..; .. "+text)
			}
		}
	}
	for _, window := range windows {
		_, err := ReadTable(strings.NewReader("name,limit,opens_at,notes\na,1,,\""+window+`"`), Options{Location: time.UTC})
		if err == nil || !strings.Contains(err.Error(), "may be a window") {
			t.Errorf("window=%q: got err=%v, expected a rejection", window, err)
		}
	}
}

func TestMisnamedSaleColumnIsRejectedWithAnyValue(t *testing.T) {
	for _, columns := range []string{"opens_at,window", "opens_at,Sale Windows", "windows,schedule", "opens_at,open_at", "opens_at,On sale", "notes,Start", "notes,launch"} {
		if table, err := ReadTable(strings.NewReader("name,limit,"+columns+"\na,1,,46447.4"), Options{}); err == nil {
			t.Errorf("columns=%q: got rows=%v, expected a rejection", columns, table.Rows)
		}
	}
}

func TestNotesRemainIgnored(t *testing.T) {
	for _, text := range []string{"notes\na,1,,doors at 19:00 or later...", "notes\na,1,,rows 1..20", "doors_open\na,1,,19:00", "window_seat\na,1,,yes", "on_sale\na,1,2099-03-01 10:00Z,yes"} {
		if _, err := ReadTable(strings.NewReader("name,limit,opens_at,"+text), Options{}); err != nil {
			t.Errorf("text=%q: got err=%v", text, err)
		}
	}
}

func TestIgnoreColumnExemptsOnlyUnknownColumnsThatItNames(t *testing.T) {
	for content, expected := range map[string]string{
		"name,limit,price,event\na,1,49000,46447\nb,1,59000,46448": `line 2: value="46447"`,
		"name,limit,price\na,1,000":                                "spans two columns",
	} {
		_, err := ReadTable(strings.NewReader(content), Options{IgnoredColumns: []string{"price"}})
		if err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "\n") {
			t.Errorf("content=%q: got err=%v, expected one error with %q", content, err, expected)
		}
	}
	if _, err := ReadTable(strings.NewReader(plainFile), Options{IgnoredColumns: []string{"Opens At"}}); err == nil {
		t.Error("IgnoredColumns has opens_at, expected a rejection")
	}
}

func TestOpeningTimeInAnUnknownFormIsRejected(t *testing.T) {
	for _, value := range []string{"46447.4", "1803891600", "1. März 2099 um 10 Uhr", "2099年3月1日"} {
		for _, content := range []string{"name,limit,Vorverkauf\na,1," + value, "name,limit,opens_at,Vorverkauf\na,1,," + value, ",name,limit\n" + value + ",a,1"} {
			if _, err := ReadTable(strings.NewReader(content), Options{}); err == nil || !strings.Contains(err.Error(), "--ignore-column") {
				t.Errorf("content=%q: got err=%v, expected a rejection", content, err)
			}
		}
	}
}

func TestVenuesAndPricesNeedNoOption(t *testing.T) {
	for _, content := range []string{
		"name,limit,venue\na,500,Arena\nb,900,Hall 2",
		"name,limit,tour\na,500,World Tour 2027",
		"name,limit,price\na,500,49.00\nb,900,120\nc,60000,",
		"name;price;limit\na;49,50;500\nb;120;900",
	} {
		if table, err := ReadTable(strings.NewReader(content), Options{}); err != nil || table.Rows[0].Limit != 500 {
			t.Errorf("content=%q: got rows=%v and err=%v, expected a first limit of 500", content, table.Rows, err)
		}
	}
}

func TestKnownBugOpeningTimeWithoutAYearIsIgnored(t *testing.T) {
	knownbug.ExpectFailure(t, "on sale at once", func(t *testing.T) {
		if _, err := ReadTable(strings.NewReader("name,limit,Vorverkauf\na,1,Freitag 10 Uhr"), Options{}); err == nil {
			t.Error("the pool is on sale at once, expected a rejection")
		}
	})
}

func TestKnownBugOpeningTimeInARareFormIsIgnored(t *testing.T) {
	knownbug.ExpectFailure(t, "on sale at once", func(t *testing.T) {
		if _, err := ReadTable(strings.NewReader("name,limit,Termin\na,1,/Date(1803891600000)/"), Options{}); err == nil {
			t.Error("the pool is on sale at once, expected a rejection")
		}
	})
}

func TestNumbersThatAreNeitherDatesNorShiftedLimitsNeedNoOption(t *testing.T) {
	contents := []string{
		"name,limit,surcharge\na,500,12.50\nb,900,",
		"name,limit,parent,price\na,500,,\nb,400,a,89",
		"gate,name,limit\n7,a,500\nB,b,900",
		"name,limit,venue,capacity\na,500,Arena,46447\nb,900,Stadium,74475",
	}
	for _, value := range []string{
		"Olympischer Platz 3, 14053 Berlin", "14053", "1250.00", "2050,00", "$1250.00", "25000", "100234", "BT-2027-001", "World Tour 2027 - Night 1", "U2 Live 2027",
		"2000 held for promoter, 50 comps", "550e8400-e29b-41d4-a716-446655440000", "https://example.com/e/123456",
	} {
		contents = append(contents, "name;limit;details\na;500;"+value)
	}
	for _, content := range contents {
		if table, err := ReadTable(strings.NewReader(content), Options{}); err != nil || table.Rows[0].Limit != 500 {
			t.Errorf("content=%q: got rows=%v and err=%v, expected a first limit of 500", content, table.Rows, err)
		}
	}
}

func TestDateInAnUnknownColumnNeedsOnlyIgnoreColumn(t *testing.T) {
	for _, value := range []string{"2099-03-01", "ab 01.03.2099", "01MAR2099", "März 1, 2099", "1 de septiembre de 2099", "2099. március 1.", "20990301T1000", "01032099", "03312099", "1MAR2099T1000", "01032099T1000", "46447", "72745,4167", "1803891600000"} {
		for _, content := range []string{"name;limit;Termin\na;1;" + value, "name;limit;opens_at;Termin\nb;1;;sofort\na;1;;" + value} {
			if _, err := ReadTable(strings.NewReader(content), Options{}); err == nil || !strings.Contains(err.Error(), "opening time") || !strings.Contains(err.Error(), "--ignore-column") {
				t.Errorf("content=%q: got err=%v, expected a rejection as an opening time", content, err)
			}
			if _, err := ReadTable(strings.NewReader(content), Options{IgnoredColumns: []string{"Termin"}}); err != nil {
				t.Errorf("content=%q with IgnoredColumns: got err=%v", content, err)
			}
		}
	}
}
