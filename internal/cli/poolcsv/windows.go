package poolcsv

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/escrowd/escrowd/api"
	"github.com/escrowd/escrowd/internal/base/pathname"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// ParseWindows reads texts of the form [CHANNEL=][OPENS_AT]..[CLOSES_AT]. fieldName is for its errors.
func ParseWindows(fieldName string, texts []string, parseTime func(string) (time.Time, error)) ([]api.Window, error) {
	if len(texts) == 0 || len(texts) > protocol.MaxScheduleWindows {
		return nil, fmt.Errorf("%s has %d windows: expected 1 to %d", fieldName, len(texts), protocol.MaxScheduleWindows)
	}
	windows := make([]api.Window, len(texts))
	for index, text := range texts {
		var err error
		if windows[index], err = parseWindow(text, parseTime); err != nil {
			return nil, fmt.Errorf("%s=%.160q: %w", fieldName, text, err)
		}
	}
	return windows, nil
}

func parseWindow(text string, parseTime func(string) (time.Time, error)) (window api.Window, err error) {
	if index := strings.LastIndexByte(text, '='); index >= 0 {
		window.Channel, text = strings.TrimFunc(text[:index], isPadding), text[index+1:]
		if len(window.Channel) > protocol.MaxChannelLength || strings.Contains(window.Channel, "..") || pathname.Validate("channel", window.Channel) != nil {
			return window, fmt.Errorf("expected one window, with a channel of 1 to %d bytes of UTF-8", protocol.MaxChannelLength)
		}
	}
	var times [2]time.Time
	ends := strings.Split(text, "..")
	if len(ends) != len(times) {
		return window, errors.New("expected [CHANNEL=][OPENS_AT]..[CLOSES_AT]")
	}
	for index, end := range ends {
		if end = strings.TrimFunc(end, isPadding); end == "" {
			continue
		}
		if times[index], err = parseTime(end); err != nil {
			return window, fmt.Errorf("time=%.80q %w", end, err)
		}
		if times[index].Unix() <= 0 { // The zero time would count as an absent one.
			return window, fmt.Errorf("time=%.80q must be after 1970", end)
		}
	}
	roundUp := func(end time.Time) int64 { return end.Add(time.Millisecond - 1).UnixMilli() } // As a node does.
	if window.OpensAt, window.ClosesAt = times[0], times[1]; !window.ClosesAt.IsZero() && roundUp(window.ClosesAt) <= roundUp(window.OpensAt) {
		return window, errors.New("CLOSES_AT must be after OPENS_AT")
	}
	return window, nil
}

// FormatWindows returns a cell of the column windows.
func FormatWindows(windows []api.Window) string {
	formatTime := func(end time.Time) string {
		if end.IsZero() {
			return ""
		}
		return end.UTC().Format(time.RFC3339)
	}
	var texts []string
	for _, window := range windows {
		texts = append(texts, strings.TrimPrefix(window.Channel+"=", "=")+formatTime(window.OpensAt)+".."+formatTime(window.ClosesAt))
	}
	return strings.Join(texts, "; ")
}

// ScheduledOpeningTime is the OpensAt of a row with windows. It keeps a new pool closed until its schedule arrives.
var ScheduledOpeningTime = time.Date(9999, time.January, 1, 0, 0, 0, 0, time.UTC)

func (parser *rowParser) addWindows(row *Row, cells []string) (err error) {
	text := parser.getCell(cells, windowsColumn)
	if text == "" {
		return nil
	}
	if !row.OpensAt.IsZero() {
		return errors.New("windows would override opens_at: leave opens_at empty, and add the window OPENS_AT.. instead")
	}
	row.OpensAt = ScheduledOpeningTime
	row.Windows, err = parser.parseWindowsCell(text, cells)
	return err
}

// parseWindowsCell must follow parseOpeningTime, which loads the time zone of the row that has cells.
func (parser *rowParser) parseWindowsCell(text string, cells []string) ([]api.Window, error) {
	location := parser.locations[parser.getCell(cells, timeZoneColumn)]
	texts := strings.FieldsFunc(text, func(character rune) bool { return character == ';' || character == '\n' })
	texts = slices.DeleteFunc(texts, func(text string) bool { return strings.TrimFunc(text, isPadding) == "" })
	return ParseWindows("windows", texts, func(text string) (time.Time, error) { return parser.options.parseTime(text, location) })
}
