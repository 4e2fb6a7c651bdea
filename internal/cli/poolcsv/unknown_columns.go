package poolcsv

import (
	"fmt"
	"regexp"
)

var (
	// datedPattern matches a date in any language, as a year beside another number, or as a serial number or a timestamp.
	datedPattern         = regexp.MustCompile(`\d{5}|\d\D+\d{4}|\d{4}\D+\d`)
	groupedNumberPattern = regexp.MustCompile(`^\d{1,3},\d{3}(\.0+)?$`)
)

// unknownColumn is what the valid rows have in a column that is not read. A row with both a surplus and a missing delimiter
// has a valid layout, so only the other rows show that its limit has shifted into such a column.
type unknownColumn struct {
	firstDate, firstNumber locatedCell
	// groupCount counts the numbers that may be the last three digits of the limit.
	numberCount, groupCount int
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
		if column.numberCount++; column.numberCount == 1 {
			column.firstNumber = locatedCell{line, cell}
		}
		if index == parser.indexByColumn[limitColumn]+1 && groupedNumberPattern.MatchString(parser.joinLimitWithNextCell(cells, rowText)) {
			column.groupCount++
		}
	}
}

// checkUnknownColumns returns an error for each column that only the user can declare irrelevant.
func (parser *rowParser) checkUnknownColumns(rowCount int) (errs []error) {
	for index, column := range parser.unknownColumns {
		cell, meaning := column.firstDate, "the opening time of a pool that would sell at once"
		if cell.line == 0 && (2*column.numberCount <= rowCount || column.groupCount == column.numberCount) {
			cell, meaning = column.firstNumber, "a limit that an unquoted delimiter has shifted"
		}
		if cell.line != 0 {
			errs = append(errs, fmt.Errorf("line %d: value=%.80q in the unknown column=%.80q may be %s: check the column in every row, and remove it or pass --ignore-column %.80[3]q",
				cell.line, cell.value, parser.header[index], meaning))
		}
	}
	return errs
}
