package poolcsv

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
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

	columnPunctuationRemover = strings.NewReplacer("_", "", "-", "")
	// splitLimitPattern has a second part that is no number by itself.
	splitLimitPattern = regexp.MustCompile(`^\d{1,3},0\d\d(\.\d+)?$`)
)

func normalizeColumn(name string) string {
	return strings.ToLower(columnPunctuationRemover.Replace(foldName(name)))
}

func isUnknownColumn(column string) bool { return !slices.Contains(knownColumns, column) }

func (reader *tableReader) hasColumn(column string) bool {
	_, found := reader.indexByColumn[column]
	return found
}

// getCell returns "" if the row or the file lacks the column.
func (reader *tableReader) getCell(cells []string, column string) string {
	if index, found := reader.indexByColumn[column]; found && index < len(cells) {
		return cells[index]
	}
	return ""
}

// parseIgnoredColumns returns the set of the normalized names.
func parseIgnoredColumns(names []string) (map[string]bool, error) {
	isIgnored := map[string]bool{}
	for _, name := range names {
		column := normalizeColumn(name)
		if !isUnknownColumn(column) {
			return nil, fmt.Errorf("--ignore-column=%.80q names a column that is always read: remove it from the file", name)
		}
		isIgnored[column] = true
	}
	return isIgnored, nil
}

// checkHeader rejects each named column that is neither read nor ignored. No content shows that a column is irrelevant: it may
// have an opening time, a zone or a parent in any form.
func (parser *rowParser) checkHeader() error {
	var errs []error
	for index, column := range parser.columns {
		isFirst := parser.indexByColumn[column] == index
		if !isUnknownColumn(column) && !isFirst {
			return fmt.Errorf("the header has column=%q twice", parser.header[index])
		}
		if isUnknownColumn(column) && isFirst && column != "" && !parser.isIgnored[column] {
			if strings.ContainsRune(parser.header[index], utf8.RuneError) {
				return fmt.Errorf(`column=%.80q is not UTF-8: save the file as "CSV UTF-8"`, parser.header[index])
			}
			errs = append(errs, fmt.Errorf("column=%.80q is unknown", parser.header[index]))
		}
	}
	if len(errs) > 0 {
		return fmt.Errorf("%w\nrename each unknown column to parent, opens_at, time_zone, site_weights or windows, or pass its name to --ignore-column", JoinErrors(errs))
	}
	return nil
}

// checkUnreadCells rejects a value in an unnamed column that is not ignored, and one that continues the cell before it.
// Spreadsheets save unnamed columns that are empty, so those need no option.
func (parser *rowParser) checkUnreadCells(cells []string, rowText string) error {
	for index, cell := range cells {
		switch column := parser.columns[index]; {
		case cell == "" || !isUnknownColumn(column):
		case !parser.isIgnored[column]:
			return fmt.Errorf(`value=%.80q is in column %d, which has no name: name it in the header, or pass --ignore-column ""`, cell, index+1)
		case index > 0 && parser.isSplitValue(cells, index-1, rowText):
			return fmt.Errorf("%s=%.80q may continue with value=%.80q of the ignored column=%.80q: put quotes around each whole value",
				parser.header[index-1], cells[index-1], cell, parser.header[index])
		}
	}
	return nil
}

// isSplitValue reports whether cells[index] and the next cell also read as one value with an unquoted delimiter.
func (parser *rowParser) isSplitValue(cells []string, index int, rowText string) bool {
	var err error
	switch joined := cells[index] + string(parser.Comma) + cells[index+1]; parser.columns[index] {
	case limitColumn:
		return splitLimitPattern.MatchString(joined) && strings.Contains(rowText, joined)
	case weightsColumn:
		_, err = ParseSiteWeights("site_weights", joined)
	case windowsColumn:
		_, err = parser.parseWindowsCell(cells[index+1], cells)
	default:
		return false
	}
	return err == nil
}
