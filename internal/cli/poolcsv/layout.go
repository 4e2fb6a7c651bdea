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
	maxRowSize = 256 << 10
)

var numberLikePattern = regexp.MustCompile(`^[\s"]*\d[\d.,'’\p{Zs}]*[\s"]*$`)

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

// checkTitle rejects a pool that a sort has moved above the header.
func (reader *tableReader) checkTitle() error {
	if indexes, lines := reader.findPoolLines(reader.title); len(lines) > 0 {
		return fmt.Errorf("line %d: row=%.80q is above the header: move it below the header, or remove it", indexes[0]+1, lines[0])
	}
	return nil
}

// checkLayout rejects a row whose cells may have shifted, or that a stray quote has merged with the next. rowText is its source.
func (reader *tableReader) checkLayout(cells []string, rowText string) error {
	if rowText = strings.Trim(rowText, "\n"); strings.Contains(rowText, "\n") {
		if _, lines := reader.findPoolLines(rowText); len(lines) > 1 {
			return fmt.Errorf("a quoted value continues into row=%.80q: remove the stray quote or the line break", lines[1])
		}
	}
	// A short row is safe only if every column is parsed, so that a shifted cell would be invalid.
	if len(cells) > len(reader.columns) || len(cells) < len(reader.columns) && slices.ContainsFunc(reader.columns, isUnknownColumn) {
		return fmt.Errorf("row=%.80q has %d cells, and the header has %d: write one cell per column, with quotes around a value that contains %q",
			rowText, len(cells), len(reader.columns), reader.Comma)
	}
	for index := len(cells) - 1; reader.columns[index] == ""; index-- {
		if cells[index] != "" {
			return fmt.Errorf("value=%.80q is beyond the last named column: name its column, or put quotes around a value that contains %q", cells[index], reader.Comma)
		}
	}
	return nil
}
