package poolcsv

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	_ "time/tzdata" // The container image has no time zone database.
)

var (
	// timePattern has the groups date, clock, AM or PM, and offset.
	timePattern          = regexp.MustCompile(`^(.+?),?[T ](\d\d?:\d\d(?::\d\d(?:\.\d+)?)?) ?([AP]M)? ?(Z|UTC|GMT|[+-]\d\d(?::?\d\d)?)?$`)
	dateSeparatorPattern = regexp.MustCompile(`[-/., ]+`)

	fullYearPattern = regexp.MustCompile(`\d{4}`)

	dateLayouts        = []string{"2006 1 2", "2 Jan 2006", "2 January 2006", "Jan 2 2006", "January 2 2006"}
	dateLayoutsByOrder = map[string][]string{"dmy": {"2 1 2006", "2 1 06", "2 Jan 06"}, "mdy": {"1 2 2006", "1 2 06"}, "ymd": {"06 1 2"}}

	errNotTime = errors.New("must be a date after 1970 and a time, such as 2027-03-01T10:00:00+01:00")
)

// LoadLocation accepts UTC and the names of regions. It rejects Local, which depends on the machine, and abbreviations such as
// EST, which lack their region's clock changes.
func LoadLocation(fieldName, name string) (*time.Location, error) {
	location, err := time.LoadLocation(name)
	if err != nil || name != "UTC" && !strings.Contains(name, "/") {
		return nil, fmt.Errorf("%s=%.80q must be UTC or a time zone such as Europe/Berlin", fieldName, name)
	}
	return location, nil
}

func parseWithLayouts(text string, layouts ...string) (parsed time.Time, isValid bool) {
	for _, layout := range layouts {
		if parsed, err := time.Parse(layout, text); err == nil {
			return parsed, true
		}
	}
	return time.Time{}, false
}

// parseTime returns an error that continues a sentence about the value. rowLocation is the time_zone of its row, or nil.
func (options Options) parseTime(text string, rowLocation *time.Location) (time.Time, error) {
	match := timePattern.FindStringSubmatch(strings.ToUpper(strings.Join(strings.Fields(text), " ")))
	if match == nil {
		return time.Time{}, errNotTime
	}
	date, dateErr := options.parseDate(match[1])
	location, locationErr := parseOffset(match[4], cmp.Or(rowLocation, options.Location))
	clock, isValid := parseWithLayouts(match[2]+match[3], "15:04", "15:04:05", "3:04PM", "3:04:05PM")
	if err := cmp.Or(dateErr, locationErr); err != nil || !isValid {
		return time.Time{}, cmp.Or(err, errNotTime)
	}
	parsed := time.Date(date.Year(), date.Month(), date.Day(), clock.Hour(), clock.Minute(), clock.Second(), clock.Nanosecond(), location)
	if parsed.Unix() <= 0 || parsed.Add(time.Millisecond).UTC().Year() > 9999 {
		return time.Time{}, errNotTime
	}
	if rowLocation != nil && parsed.In(rowLocation).Format(time.DateTime) != parsed.Format(time.DateTime) {
		return time.Time{}, fmt.Errorf("has another offset than time_zone=%s: remove one of them", rowLocation)
	}
	if end, isValid := parseWithLayouts(match[4], "-15:04"); isValid && end.After(clock) && strings.Count(match[2], ":") == 1 {
		return time.Time{}, errors.New("may be a range of times: remove its end, or write the seconds before an offset")
	}
	for _, shift := range []time.Duration{0, -time.Hour, -time.Hour / 2, time.Hour / 2, time.Hour} {
		if hasSameClock := parsed.Add(shift).Format(time.TimeOnly) == clock.Format(time.TimeOnly); hasSameClock != (shift == 0) {
			return time.Time{}, fmt.Errorf("is skipped or repeated by a clock change in time_zone=%s: add an offset", location)
		}
	}
	return parsed.UTC(), nil
}

// parseDate needs DateOrder unless the date has a full year and one valid reading.
func (options Options) parseDate(text string) (time.Time, error) {
	text = dateSeparatorPattern.ReplaceAllString(text, " ")
	if date, isValid := parseWithLayouts(text, slices.Concat(dateLayouts, dateLayoutsByOrder[options.DateOrder])...); isValid {
		return date, nil
	}
	var readings []time.Time
	for _, layouts := range dateLayoutsByOrder {
		if date, isValid := parseWithLayouts(text, layouts...); isValid && !slices.ContainsFunc(readings, date.Equal) {
			readings = append(readings, date)
		}
	}
	switch {
	case len(readings) == 0:
		return time.Time{}, errNotTime
	case options.DateOrder != "":
		return time.Time{}, fmt.Errorf("is not a date in --date-order=%s: write it like 2027-03-01", options.DateOrder)
	case len(readings) > 1 || !fullYearPattern.MatchString(text):
		return time.Time{}, errors.New("is ambiguous: write the date like 2027-03-01, or pass --date-order dmy, mdy or ymd")
	}
	return readings[0], nil
}

// parseOffset returns defaultLocation for an empty offset.
func parseOffset(offset string, defaultLocation *time.Location) (*time.Location, error) {
	if offset == "" && defaultLocation == nil {
		return nil, errors.New("has no offset: add one or a time_zone column, or pass --time-zone, such as Europe/Berlin")
	} else if offset == "" {
		return defaultLocation, nil
	}
	parsed, isValid := parseWithLayouts(offset, "Z07:00", "Z0700", "Z07", "MST")
	_, seconds := parsed.Zone()
	if !isValid || strings.HasSuffix(offset, "60") || seconds < -12*3600 || seconds > 14*3600 || seconds%(15*60) != 0 {
		return nil, fmt.Errorf("has offset=%s: expected a multiple of 15 minutes from -12:00 to +14:00", offset)
	}
	return time.FixedZone("", seconds), nil
}
