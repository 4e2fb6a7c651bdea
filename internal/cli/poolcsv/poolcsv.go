// Package poolcsv reads a table of pools as spreadsheets save it. It rejects a value that has two readings.
package poolcsv

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"
)

const (
	maxFileSize    = 32 << 20
	maxTitleRows   = 50
	maxShownErrors = 50
)

// Options resolves the times that a file leaves open.
type Options struct {
	// Location, unless it is nil, applies to times without an offset.
	Location *time.Location
	// DateOrder is "dmy", "mdy" or "".
	DateOrder string
}

// Row is one pool. OpensAt is zero if its cell is empty.
type Row struct {
	Line    int
	Name    string
	Limit   int64
	OpensAt time.Time
}

// Table is a valid file.
type Table struct {
	Rows     []Row
	Warnings []string
}

// tableReader is positioned after the header. opensAtIndex is -1 if there is no such column.
type tableReader struct {
	*csv.Reader
	options                             Options
	header                              []string
	nameIndex, limitIndex, opensAtIndex int
}

var (
	timeLikePattern  = regexp.MustCompile(`\d:\d\d|\d[-/.]\d\d?[-/.]\d`)
	totalNamePattern = regexp.MustCompile(`(?i)^(grand |sub)?(totals?|sum):?$`)
)

// ReadTable reads UTF-8, or UTF-16 with a byte order mark. Its error names the line of each invalid row.
func ReadTable(source io.Reader, options Options) (Table, error) {
	content, err := io.ReadAll(io.LimitReader(transform.NewReader(source, unicode.BOMOverride(transform.Nop)), maxFileSize+1))
	if err != nil {
		return Table{}, err
	}
	if len(content) > maxFileSize {
		return Table{}, fmt.Errorf("the file exceeds %d MiB: split it", maxFileSize>>20)
	}
	text := strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(content))
	for _, delimiter := range ",;\t|" {
		reader := &tableReader{Reader: csv.NewReader(strings.NewReader(text)), options: options}
		reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = delimiter, -1, delimiter != '\t'
		if reader.findHeader() {
			return reader.readRows()
		}
	}
	return Table{}, fmt.Errorf("none of the first %d rows is a header with the columns name and limit: expected a CSV file", maxTitleRows)
}

func normalizeColumnName(name string) string {
	return strings.ToLower(strings.NewReplacer("_", "", "-", "").Replace(foldName(name)))
}

func (reader *tableReader) findHeader() bool {
	for range maxTitleRows {
		reader.header, _ = reader.Read() // A title need not be valid CSV.
		findColumn := func(name string) int {
			return slices.IndexFunc(reader.header, func(cell string) bool { return normalizeColumnName(cell) == name })
		}
		reader.nameIndex, reader.limitIndex, reader.opensAtIndex = findColumn("name"), findColumn("limit"), findColumn("opensat")
		if reader.nameIndex >= 0 && reader.limitIndex >= 0 {
			return true
		}
	}
	return false
}

func (reader *tableReader) isIgnored(index int) bool {
	return index != reader.nameIndex && index != reader.limitIndex && index != reader.opensAtIndex
}

func (reader *tableReader) checkHeader() (warnings []string, err error) {
	for index, cell := range reader.header {
		switch name := normalizeColumnName(cell); {
		case !reader.isIgnored(index) || name == "":
		case name == "name" || name == "limit" || name == "opensat":
			return nil, fmt.Errorf("the header has column=%q twice", cell)
		default:
			warnings = append(warnings, fmt.Sprintf("column=%.80q is ignored", cell))
		}
	}
	return warnings, nil
}

func (reader *tableReader) readRows() (table Table, err error) {
	if table.Warnings, err = reader.checkHeader(); err != nil {
		return Table{}, err
	}
	var errs []error
	lineByName := map[string]int{}
	for {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			errs = append(errs, err)
			continue
		}
		for index := range cells {
			cells[index] = strings.TrimFunc(cells[index], isPadding)
		}
		if cmp.Or(cells...) == "" {
			continue
		}
		row, err := reader.parseRow(cells)
		if row.Line, _ = reader.FieldPos(0); err == nil && lineByName[row.Name] != 0 {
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
	if index := slices.IndexFunc(table.Rows, func(row Row) bool { return !norm.NFC.IsNormalString(row.Name) }); index >= 0 {
		row := table.Rows[index]
		table.Warnings = append(table.Warnings, fmt.Sprintf("line %d is the first whose name=%+q is not in Unicode form NFC: callers must send the same bytes", row.Line, row.Name))
	}
	return table, nil
}

func (reader *tableReader) parseRow(cells []string) (row Row, err error) {
	for index, cell := range cells {
		switch {
		case cell == "" || !reader.isIgnored(index):
		case index >= len(reader.header):
			return row, fmt.Errorf("value=%.80q is beyond the header's %d columns: put quotes around a value that contains %q", cell, len(reader.header), reader.Comma)
		case reader.opensAtIndex < 0 && (timeLikePattern.MatchString(cell) || strings.Contains(strings.ToLower(reader.header[index]), "open")):
			// Ignoring a misnamed opens_at would put the pool on sale at once.
			return row, fmt.Errorf("column=%.80q with value=%.80q may be an opening time: rename it to opens_at, or add an empty opens_at column", reader.header[index], cell)
		}
	}
	getCell := func(index int) string {
		if index < 0 || index >= len(cells) {
			return ""
		}
		return cells[index]
	}
	row.Name = getCell(reader.nameIndex)
	var limitErr, timeErr error
	row.Limit, limitErr = parseLimit(getCell(reader.limitIndex), reader.Comma)
	if text := getCell(reader.opensAtIndex); text != "" {
		if row.OpensAt, timeErr = reader.options.parseTime(text); timeErr != nil {
			timeErr = fmt.Errorf("opens_at=%.80q %w", text, timeErr)
		}
	}
	return row, cmp.Or(checkName(row.Name), limitErr, timeErr)
}

// JoinErrors is errors.Join of the first few errors, and counts the rest.
func JoinErrors(errs []error) error {
	if len(errs) > maxShownErrors {
		errs = append(errs[:maxShownErrors:maxShownErrors], fmt.Errorf("and %d more errors", len(errs)-maxShownErrors))
	}
	return errors.Join(errs...)
}
