package poolcsv

import (
	"fmt"
	"regexp"
)

var (
	// datedPattern matches a date in any language: a day before a year, a year before a month and a day, or the digits of all three.
	datedPattern = regexp.MustCompile(`\b\d\d?\D{1,20}20\d\d(\b|T\d)|\b20\d\d\D{1,2}\d\d?\D{1,2}\d\d?(\D|$)|^20\d\d\D{3,14}\d\d?\b|\b20\d\d(0[1-9]|1[0-2])[0-3]\d|\b(0[1-9]|[12]\d|3[01]){2}20\d\d(\b|T\d)`)
	// serialDatePattern matches a spreadsheet's number of a day or of a time, and Unix time in seconds or milliseconds.
	serialDatePattern    = regexp.MustCompile(`^(4[5-9]\d{3}|[4-7]\d{4}[.,]\d+|[1-4]\d{9}(\d{3}|[.,]\d+)?)$`)
	fractionPattern      = regexp.MustCompile(`[.,](\d?[1-9]|[1-9]0)$`)
	groupedNumberPattern = regexp.MustCompile(`^\d{1,3},\d{3}(\.0+)?$`)
)

// unknownColumn is what the valid rows have in a column that is not read. A row with both a surplus and a missing delimiter
// has a valid layout, so only the other rows show that its limit has shifted into such a column.
type unknownColumn struct {
	// firstDate and firstSerialDate are from rows without an opening. firstInteger is beside the limit.
	firstDate, firstSerialDate, firstInteger locatedCell
	// groupCount counts the numbers that may be the last three digits of the limit.
	numberCount, serialDateCount, groupCount int
}

type locatedCell struct {
	line  int
	value string
}

func (parser *rowParser) recordUnknownCells(cells []string, rowText string, line int) {
	for index, cell := range cells {
		if name := parser.columns[index]; !isIgnored(name) || parser.isColumnExempt[name] || cell == "" {
			continue
		}
		column := &parser.unknownColumns[index]
		if column.firstDate.line == 0 && parser.lacksOpening(cells) && datedPattern.MatchString(cell) {
			column.firstDate = locatedCell{line, cell}
		}
		if !numberLikePattern.MatchString(cell) {
			continue
		}
		if column.numberCount++; serialDatePattern.MatchString(cell) {
			if column.serialDateCount++; column.firstSerialDate.line == 0 && parser.lacksOpening(cells) {
				column.firstSerialDate = locatedCell{line, cell}
			}
		}
		limitOffset := index - parser.indexByColumn[limitColumn]
		if column.firstInteger.line == 0 && (limitOffset == 1 || limitOffset == -1) && !fractionPattern.MatchString(cell) {
			column.firstInteger = locatedCell{line, cell}
		}
		if limitOffset == 1 && groupedNumberPattern.MatchString(parser.joinLimitWithNextCell(cells, rowText)) {
			column.groupCount++
		}
	}
}

// checkUnknownColumns returns an error for each column that only the user can declare irrelevant.
func (parser *rowParser) checkUnknownColumns(rowCount int) (errs []error) {
	for index, column := range parser.unknownColumns {
		cell, meaning := column.firstDate, "the opening time of a pool that would sell at once"
		if cell.line == 0 && column.serialDateCount == column.numberCount {
			cell = column.firstSerialDate
		}
		if cell.line == 0 && (2*column.numberCount <= rowCount || column.groupCount == column.numberCount) {
			cell, meaning = column.firstInteger, "a limit that an unquoted delimiter has shifted"
		}
		if cell.line != 0 {
			errs = append(errs, fmt.Errorf("line %d: value=%.80q in the unknown column=%.80q may be %s: check the column in every row, and remove it or pass --ignore-column %.80[3]q",
				cell.line, cell.value, parser.header[index], meaning))
		}
	}
	return errs
}
