package poolcsv

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
)

const (
	maxTitleRows = 50
	// maxRowSize bounds memory, because csv.Reader allocates about 100 bytes per cell.
	maxRowSize   = 256 << 10
	monthPattern = `(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|oct(ober)?|(nov|dec)(ember)?)\b`
)

// Normalized names of the columns that are read.
const (
	nameColumn     = "name"
	limitColumn    = "limit"
	opensAtColumn  = "opensat"
	timeZoneColumn = "timezone"
	weightsColumn  = "siteweights"
	windowsColumn  = "windows"
	parentColumn   = "parent"
)

var (
	knownColumns = []string{nameColumn, limitColumn, opensAtColumn, timeZoneColumn, weightsColumn, windowsColumn, parentColumn}

	numberLikePattern   = regexp.MustCompile(`^[\s"]*\d[\d.,'’\p{Zs}]*[\s"]*$`)
	splitNumberPattern  = regexp.MustCompile(`^\d{1,3},0\d\d$`)
	timeLikePattern     = regexp.MustCompile(`(?i)\d:\d\d|\d[-/.]\d\d?[-/.]\d|\d ?[ap]m\b|\d[-. ]*` + monthPattern + `|\b` + monthPattern + `[-. ]+\d`)
	zoneLikePattern     = regexp.MustCompile(`^(Africa|America|Asia|Atlantic|Australia|Europe|Indian|Pacific|US)/|^(UTC|GMT|[ECMP]T|([A-Z]|A[CEKW]|NZ)[SD]T|[CEW]ES?T)\b|^[+-]\d\d?:\d\d$`)
	zoneColumnPattern   = regexp.MustCompile(`^tz|timezone|^zone$|utc|gmt|offset`)
	timeColumnPattern   = regexp.MustCompile(`open|onsale|sales?start|presale|^(start|begin|launch|golive|release)(s?(at|on|date|time|datetime)?)$`)
	parentColumnPattern = regexp.MustCompile(`^(pool)?parent(pool)?(s|name|id)?$`)
	// These names are misspelled columns even beside opens_at.
	opensAtAliasPattern = regexp.MustCompile(`^(open(s|ing)?|onsale|sales?(start|open)s?)(at|on|date|time)?\d*$`)
	windowsAliasPattern = regexp.MustCompile(`^(sales?|presale|time)?(window|schedule)s?\d*$`)
)

// tableReader checks that each line and cell of a file has one reading.
type tableReader struct {
	*csv.Reader
	text string
	// source limits the bytes that one row can read from text.
	source *io.LimitedReader
	// indexByColumn has the first index of each of columns.
	indexByColumn map[string]int
	// header has the cells as written, and columns their normalized names.
	header, columns []string
	// title is the text above the header.
	title string
	// isColumnExempt has the columns of Options.IgnoredColumns.
	isColumnExempt map[string]bool
}

var errRowTooLong = fmt.Errorf("the row exceeds %d KiB: remove its surplus cells, or a stray quote", maxRowSize>>10)

// readCells returns the next row. After errRowTooLong the reader is unusable.
func (reader *tableReader) readCells() ([]string, error) {
	offset := int(reader.InputOffset())
	rowOffset := len(reader.text) - len(strings.TrimLeft(reader.text[offset:], "\n"))
	reader.source.N = int64(rowOffset - offset + maxRowSize + 1)
	cells, err := reader.Read()
	if int(reader.InputOffset())-rowOffset > maxRowSize {
		return nil, fmt.Errorf("line %d: %w", 1+strings.Count(reader.text[:rowOffset], "\n"), errRowTooLong)
	}
	return cells, err
}

// findHeader returns a reader that is positioned after the header.
func findHeader(text string) (*tableReader, error) {
	var sizeErr error
	for _, delimiter := range ",;\t|" {
		source := &io.LimitedReader{R: strings.NewReader(text)}
		reader := &tableReader{Reader: csv.NewReader(source), text: text, source: source}
		reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = delimiter, -1, delimiter != '\t'
		for range maxTitleRows {
			reader.title, reader.columns, reader.indexByColumn = text[:reader.InputOffset()], nil, map[string]int{}
			var err error
			if reader.header, err = reader.readCells(); errors.Is(err, errRowTooLong) {
				sizeErr = err
				break
			} else if err != nil {
				continue // A title need not be valid CSV.
			}
			for _, cell := range reader.header {
				reader.columns = append(reader.columns, normalizeColumn(cell))
			}
			for index, column := range slices.Backward(reader.columns) {
				reader.indexByColumn[column] = index
			}
			if reader.hasColumn(nameColumn) && reader.hasColumn(limitColumn) {
				return reader, nil
			}
		}
	}
	return nil, errors.Join(fmt.Errorf("none of the first %d rows is a header with the columns name and limit: expected a CSV file", maxTitleRows), sizeErr)
}

var columnPunctuationRemover = strings.NewReplacer("_", "", "-", "")

func normalizeColumn(name string) string {
	return strings.ToLower(columnPunctuationRemover.Replace(foldName(name)))
}

func (reader *tableReader) hasColumn(column string) bool {
	_, found := reader.indexByColumn[column]
	return found
}

func isIgnored(column string) bool { return !slices.Contains(knownColumns, column) }

// getCell returns "" if the row or the file lacks the column.
func (reader *tableReader) getCell(cells []string, column string) string {
	if index, found := reader.indexByColumn[column]; found && index < len(cells) {
		return cells[index]
	}
	return ""
}

// findPoolLines returns the lines of text that by themselves have a name and a numeric limit, and their indexes.
func (reader *tableReader) findPoolLines(text string) (indexes []int, lines []string) {
	index := -1
	for line := range strings.SplitSeq(text, "\n") {
		if index++; !strings.ContainsRune(line, reader.Comma) {
			continue
		}
		cells := strings.Split(line, string(reader.Comma))
		lineReader := csv.NewReader(strings.NewReader(line))
		lineReader.Comma, lineReader.TrimLeadingSpace = reader.Comma, reader.TrimLeadingSpace
		if unquoted, err := lineReader.Read(); err == nil {
			cells = unquoted
		}
		if reader.getCell(cells, nameColumn) != "" && numberLikePattern.MatchString(reader.getCell(cells, limitColumn)) {
			indexes, lines = append(indexes, index), append(lines, line)
		}
	}
	return indexes, lines
}

// checkHeader warns of each ignored column that ignoredColumns does not name.
func (reader *tableReader) checkHeader(ignoredColumns []string) (warnings []string, err error) {
	reader.isColumnExempt = map[string]bool{}
	for _, name := range ignoredColumns {
		if reader.isColumnExempt[normalizeColumn(name)] = true; !isIgnored(normalizeColumn(name)) {
			return nil, fmt.Errorf("--ignore-column=%.80q names a column that is always read: remove it from the file", name)
		}
	}
	if indexes, lines := reader.findPoolLines(reader.title); len(lines) > 0 {
		return nil, fmt.Errorf("line %d: row=%.80q is above the header: move it below the header, or remove it", indexes[0]+1, lines[0])
	}
	for index, column := range reader.columns {
		switch {
		case column == "", reader.isColumnExempt[column]:
		case isIgnored(column):
			warnings = append(warnings, fmt.Sprintf("column=%.80q is ignored", reader.header[index]))
		case slices.Index(reader.columns, column) != index:
			return nil, fmt.Errorf("the header has column=%q twice", reader.header[index])
		}
	}
	return warnings, nil
}

// checkLayout rejects a row whose cells may have shifted, or that a stray quote has merged with the next. rowText is its source.
func (reader *tableReader) checkLayout(cells []string, rowText string) error {
	if rowText = strings.Trim(rowText, "\n"); strings.Contains(rowText, "\n") {
		if _, lines := reader.findPoolLines(rowText); len(lines) > 1 {
			return fmt.Errorf("a quoted value continues into row=%.80q: remove the stray quote or the line break", lines[1])
		}
	}
	// A short row is safe only if every column is parsed, so that a shifted cell would be invalid.
	if len(cells) > len(reader.columns) || len(cells) < len(reader.columns) && slices.ContainsFunc(reader.columns, isIgnored) {
		return fmt.Errorf("row=%.80q has %d cells, and the header has %d: write one cell per column, with quotes around a value that contains %q",
			rowText, len(cells), len(reader.columns), reader.Comma)
	}
	for index := len(cells) - 1; reader.columns[index] == ""; index-- {
		if cells[index] != "" {
			return fmt.Errorf("value=%.80q is beyond the last named column: name its column, or put quotes around a value that contains %q", cells[index], reader.Comma)
		}
	}
	if joined := reader.joinLimitWithNextCell(cells, rowText); splitNumberPattern.MatchString(joined) {
		return fmt.Errorf("limit=%q spans two columns: write the limit without a comma, or put quotes around the next value", joined)
	}
	return nil
}

// joinLimitWithNextCell returns "" unless the next cell is ignored, and only the delimiter separates them.
func (reader *tableReader) joinLimitWithNextCell(cells []string, rowText string) string {
	if index := reader.indexByColumn[limitColumn]; index+1 < len(cells) && isIgnored(reader.columns[index+1]) {
		if joined := cells[index] + string(reader.Comma) + cells[index+1]; strings.Contains(rowText, joined) {
			return joined
		}
	}
	return ""
}

func (reader *tableReader) lacksOpening(cells []string) bool {
	return reader.getCell(cells, opensAtColumn)+reader.getCell(cells, windowsColumn) == ""
}

// checkIgnoredCells rejects what may be a misnamed opens_at or time_zone, since ignoring it would open the sale at another time.
// It also rejects a misnamed parent, whose limit would not apply, and site_weights that a delimiter splits over two columns.
func (reader *tableReader) checkIgnoredCells(cells []string) error {
	lacksOpening := reader.lacksOpening(cells)
	lacksTime, lacksZone := !reader.hasColumn(opensAtColumn), !reader.hasColumn(timeZoneColumn) && !lacksOpening
	for index, cell := range cells {
		switch column := reader.columns[index]; {
		case cell == "" || !isIgnored(column):
		case index > 0 && reader.columns[index-1] == weightsColumn && weightLikePattern.MatchString(cell):
			return fmt.Errorf("value=%.80q in column=%.80q may be a site weight: separate site_weights with spaces, or put quotes around them", cell, reader.header[index])
		case !reader.hasColumn(parentColumn) && !reader.isColumnExempt[column] && parentColumnPattern.MatchString(column):
			return fmt.Errorf("column=%.80q with value=%.80q may be a parent: rename it to parent, or pass --ignore-column %.80[1]q", reader.header[index], cell)
		case lacksOpening && windowsAliasPattern.MatchString(column):
			return fmt.Errorf("column=%.80q with value=%.80q may be a window: rename it to windows, or give it an unrelated name", reader.header[index], cell)
		case lacksOpening && !lacksTime && opensAtAliasPattern.MatchString(column):
			return fmt.Errorf("column=%.80q with value=%.80q may be an opening time: move the value to opens_at, or give the column an unrelated name", reader.header[index], cell)
		case lacksTime && !reader.isColumnExempt[column] && (timeLikePattern.MatchString(cell) || timeColumnPattern.MatchString(column)):
			return fmt.Errorf("column=%.80q with value=%.80q may be an opening time: rename it to opens_at, or pass --ignore-column %.80[1]q", reader.header[index], cell)
		case lacksZone && (zoneLikePattern.MatchString(cell) || zoneColumnPattern.MatchString(column)):
			return fmt.Errorf("column=%.80q with value=%.80q may be a time zone: rename it to time_zone, or add an empty time_zone column", reader.header[index], cell)
		}
	}
	return nil
}
