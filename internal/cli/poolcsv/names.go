package poolcsv

import (
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/escrowd/escrowd/internal/base/pathname"
)

var totalNamePattern = regexp.MustCompile(`(?i)^(grand |sub)?(totals?|sum):?$`)

func checkName(name string) error {
	switch {
	case strings.ContainsRune(name, utf8.RuneError):
		return fmt.Errorf(`name=%.80q is not UTF-8: save the file as "CSV UTF-8"`, name)
	case !pathname.IsSafe(name):
		return fmt.Errorf(`name=%.80q must not have a segment "." or "..", nor begin or end with a slash or a backslash`, name)
	case totalNamePattern.MatchString(name):
		return fmt.Errorf("name=%q looks like a row of totals: remove the row", name)
	}
	return pathname.Validate("name", name)
}

// CheckReservedNames reports each name that only an existing pool may have.
func CheckReservedNames(newRows []Row) error {
	var errs []error
	for _, row := range newRows {
		if pathname.IsReservedPoolName(row.Name) {
			errs = append(errs, fmt.Errorf("line %d: name=%.80q must not end in a slash or a backslash and one of %s",
				row.Line, row.Name, strings.Join(pathname.PoolRouteSegments, ", ")))
		} else if row.isSubtotal {
			errs = append(errs, fmt.Errorf("line %d: name=%.80q looks like a row of totals, and limit=%d is the sum of the rows above it: remove the row, or move a real pool to the top",
				row.Line, row.Name, row.Limit))
		}
	}
	return JoinErrors(errs)
}

// isPadding selects what is trimmed from a cell. Other invisible characters can be part of an emoji or a word.
func isPadding(character rune) bool {
	return unicode.IsSpace(character) || character == '\u200b' || character == '\ufeff'
}

// foldName returns the same text for names that differ only by spaces, invisible characters or Unicode form.
func foldName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsSpace(character) || unicode.Is(unicode.Cf, character) {
			return -1
		}
		return character
	}, norm.NFKC.String(name))
}

// CheckSimilarNames reports each new name that differs only by spaces or Unicode form from another, or from an existing pool's.
func CheckSimilarNames(newRows []Row, existingNames []string) error {
	rowByFoldedName := map[string]Row{}
	for _, name := range existingNames {
		rowByFoldedName[foldName(name)] = Row{Name: name}
	}
	var errs []error
	for _, row := range newRows {
		if other, found := rowByFoldedName[foldName(row.Name)]; found {
			location := "of an existing pool"
			if other.Line > 0 {
				location = fmt.Sprint("on line ", other.Line)
			}
			errs = append(errs, fmt.Errorf("line %d: name=%+q differs only by spaces or Unicode form from name=%+q %s", row.Line, row.Name, other.Name, location))
		}
		rowByFoldedName[foldName(row.Name)] = row
	}
	return JoinErrors(errs)
}
