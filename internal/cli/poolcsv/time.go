package poolcsv

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"
)

var (
	// timePattern has the groups date, clock, AM or PM, and offset.
	timePattern          = regexp.MustCompile(`^(.+?),?[T ](\d\d?:\d\d(?::\d\d(?:\.\d+)?)?) ?([AP]M)? ?(Z|UTC|GMT|[+-]\d\d(?::?\d\d)?)?$`)
	dateSeparatorPattern = regexp.MustCompile(`[-/., ]+`)

	dateLayouts        = []string{"2006 1 2", "2 Jan 2006", "2 January 2006", "Jan 2 2006", "January 2 2006"}
	dateLayoutsByOrder = map[string][]string{"dmy": {"2 1 2006", "2 1 06", "2 Jan 06"}, "mdy": {"1 2 2006", "1 2 06"}}

	errNotTime = errors.New("must be a date after 1970 and a time, such as 2027-03-01T10:00:00+01:00")
)

func parseWithLayouts(text string, layouts ...string) (parsed time.Time, isValid bool) {
	for _, layout := range layouts {
		if parsed, err := time.Parse(layout, text); err == nil {
			return parsed, true
		}
	}
	return time.Time{}, false
}

// parseTime returns an error that continues a sentence about the value.
func (options Options) parseTime(text string) (time.Time, error) {
	match := timePattern.FindStringSubmatch(strings.ToUpper(strings.Join(strings.Fields(text), " ")))
	if match == nil {
		return time.Time{}, errNotTime
	}
	date, dateErr := options.parseDate(match[1])
	location, locationErr := options.parseLocation(match[4])
	clock, isValid := parseWithLayouts(match[2]+match[3], "15:04", "15:04:05", "3:04PM", "3:04:05PM")
	if err := cmp.Or(dateErr, locationErr); err != nil || !isValid {
		return time.Time{}, cmp.Or(err, errNotTime)
	}
	parsed := time.Date(date.Year(), date.Month(), date.Day(), clock.Hour(), clock.Minute(), clock.Second(), clock.Nanosecond(), location)
	if parsed.Unix() <= 0 || parsed.Add(time.Millisecond).UTC().Year() > 9999 {
		return time.Time{}, errNotTime
	}
	for _, shift := range []time.Duration{0, -time.Hour, -time.Hour / 2, time.Hour / 2, time.Hour} {
		if hasSameClock := parsed.Add(shift).Format(time.TimeOnly) == clock.Format(time.TimeOnly); hasSameClock != (shift == 0) {
			return time.Time{}, fmt.Errorf("is skipped or repeated by a clock change in time_zone=%s: add an offset", location)
		}
	}
	return parsed.UTC(), nil
}

func (options Options) parseDate(text string) (time.Time, error) {
	if strings.Count(text, ".") == 2 { // No locale writes the month first with dots.
		options.DateOrder = cmp.Or(options.DateOrder, "dmy")
	}
	text = dateSeparatorPattern.ReplaceAllString(text, " ")
	if date, isValid := parseWithLayouts(text, dateLayouts...); isValid {
		return date, nil
	}
	for order, layouts := range dateLayoutsByOrder {
		if date, isValid := parseWithLayouts(text, layouts...); isValid && order == options.DateOrder {
			return date, nil
		} else if isValid && options.DateOrder == "" {
			return time.Time{}, errors.New("needs --date-order dmy or --date-order mdy")
		}
	}
	return time.Time{}, errNotTime
}

func (options Options) parseLocation(offset string) (*time.Location, error) {
	if offset == "" && options.Location == nil {
		return nil, errors.New("has no offset: add one, or pass --time-zone, such as Europe/Berlin")
	} else if offset == "" {
		return options.Location, nil
	}
	parsed, isValid := parseWithLayouts(offset, "Z07:00", "Z0700", "Z07", "MST")
	if !isValid {
		return nil, errNotTime
	}
	_, offsetSeconds := parsed.Zone()
	return time.FixedZone("", offsetSeconds), nil
}
