// Package poolcsv reads a table of pools as spreadsheets save it. It rejects a value that has two readings.
package poolcsv

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"

	"github.com/escrowd/escrowd/api"
)

const (
	maxFileSize    = 32 << 20
	maxShownErrors = 50
	maxInvalidRows = 1000
)

// Options resolves the values that a file leaves ambiguous.
type Options struct {
	// Location, unless it is nil, applies to times without an offset or a time_zone.
	Location *time.Location
	// DateOrder is "dmy", "mdy", "ymd" or "".
	DateOrder string
	// DecimalSeparator is ".", "," or "".
	DecimalSeparator string
	// IgnoredColumns names the columns that are not read, with "" for the unnamed ones. Any other unknown column is an error.
	IgnoredColumns []string
}

// Row is one pool. OpensAt and SiteWeights are zero if their cells are empty.
type Row struct {
	Line         int
	Name, Parent string
	isSubtotal   bool
	Limit        int64
	OpensAt      time.Time
	SiteWeights  map[string]int64
	Windows      []api.Window
}

// Table is a valid file.
type Table struct {
	Rows     []Row
	Warnings []string
}

// ReadTable reads UTF-8, or UTF-16 with a byte order mark. Its error names the line of each invalid row.
func ReadTable(source io.Reader, options Options) (Table, error) {
	if options.DateOrder != "" && dateLayoutsByOrder[options.DateOrder] == nil {
		return Table{}, fmt.Errorf("--date-order=%q must be dmy, mdy or ymd", options.DateOrder)
	}
	if options.DecimalSeparator != "" && limitPatterns[options.DecimalSeparator] == nil {
		return Table{}, fmt.Errorf(`--decimal-separator=%q must be "." or ","`, options.DecimalSeparator)
	}
	isIgnored, err := parseIgnoredColumns(options.IgnoredColumns)
	if err != nil {
		return Table{}, err
	}
	content, err := io.ReadAll(io.LimitReader(transform.NewReader(source, unicode.BOMOverride(transform.Nop)), maxFileSize+1))
	if err != nil {
		return Table{}, err
	}
	if len(content) > maxFileSize {
		return Table{}, fmt.Errorf("the file exceeds %d MiB: split it", maxFileSize>>20)
	}
	reader, err := findHeader(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(content)))
	if err != nil {
		return Table{}, err
	}
	return (&rowParser{reader, options, map[string]*time.Location{}, isIgnored}).readRows()
}

type rowParser struct {
	*tableReader
	options Options
	// locations caches LoadLocation, which reads a file.
	locations map[string]*time.Location
	// isIgnored has the normalized names of Options.IgnoredColumns.
	isIgnored map[string]bool
}

func (parser *rowParser) readRows() (table Table, err error) {
	if err := cmp.Or(parser.checkTitle(), parser.checkHeader()); err != nil {
		return Table{}, err
	}
	var errs []error
	lineByName := map[string]int{}
	for {
		startOffset := parser.InputOffset()
		cells, err := parser.readCells()
		if errors.Is(err, io.EOF) {
			break
		}
		switch {
		case errors.Is(err, errRowTooLong):
			return Table{}, errors.Join(JoinErrors(errs), err)
		case len(errs) == maxInvalidRows:
			return Table{}, fmt.Errorf("%w\nthe rest of the file is unchecked", JoinErrors(errs))
		case err != nil:
			errs = append(errs, fmt.Errorf(`%w: put quotes around the whole value, and write a quote inside it as ""`, err))
			continue
		}
		for index := range cells {
			cells[index] = strings.TrimFunc(cells[index], isPadding)
		}
		if cmp.Or(cells...) == "" {
			continue
		}
		rowText := parser.text[startOffset:parser.InputOffset()]
		row, err := parser.parseRow(cells, rowText)
		if row.Line, _ = parser.FieldPos(0); err == nil && lineByName[row.Name] != 0 {
			err = fmt.Errorf("name=%q is also on line %d, apart from any spaces around it", row.Name, lineByName[row.Name])
		}
		if err != nil {
			errs = append(errs, fmt.Errorf("line %d: %w", row.Line, err))
		}
		table.Rows, lineByName[row.Name] = append(table.Rows, row), row.Line
	}
	if len(errs) > 0 || len(table.Rows) == 0 {
		return Table{}, cmp.Or(JoinErrors(errs), errors.New("the file has a header but no pools"))
	}
	markSubtotals(table.Rows)
	if index := slices.IndexFunc(table.Rows, func(row Row) bool { return !norm.NFC.IsNormalString(row.Name) }); index >= 0 {
		row := table.Rows[index]
		table.Warnings = append(table.Warnings, fmt.Sprintf("line %d is the first whose name=%+q is not in Unicode form NFC: callers must send the same bytes", row.Line, row.Name))
	}
	return table, nil
}

func (parser *rowParser) parseRow(cells []string, rowText string) (row Row, err error) {
	if err := parser.checkLayout(cells, rowText); err != nil {
		return row, err
	}
	row.Name, row.Parent = parser.getCell(cells, nameColumn), parser.getCell(cells, parentColumn)
	var limitErr, timeErr, weightsErr error
	row.Limit, limitErr = parser.options.parseLimit(parser.getCell(cells, limitColumn))
	row.OpensAt, timeErr = parser.parseOpeningTime(parser.getCell(cells, opensAtColumn), parser.getCell(cells, timeZoneColumn))
	row.SiteWeights, weightsErr = ParseSiteWeights("site_weights", parser.getCell(cells, weightsColumn))
	windowsErr := parser.addWindows(&row, cells)
	return row, cmp.Or(parser.checkUnreadCells(cells, rowText), checkName(row.Name), limitErr, timeErr, weightsErr, windowsErr)
}

func (parser *rowParser) parseOpeningTime(text, zoneName string) (opensAt time.Time, err error) {
	if zoneName != "" && parser.locations[zoneName] == nil {
		if parser.locations[zoneName], err = LoadLocation("time_zone", zoneName); err != nil {
			return opensAt, err
		}
	}
	if text == "" {
		return opensAt, nil
	}
	if opensAt, err = parser.options.parseTime(text, parser.locations[zoneName]); err != nil {
		return opensAt, fmt.Errorf("opens_at=%.80q %w", text, err)
	}
	return opensAt, nil
}

// JoinErrors is errors.Join of the first few errors, and counts the rest.
func JoinErrors(errs []error) error {
	if len(errs) > maxShownErrors {
		errs = append(errs[:maxShownErrors:maxShownErrors], fmt.Errorf("and %d more errors", len(errs)-maxShownErrors))
	}
	return errors.Join(errs...)
}
