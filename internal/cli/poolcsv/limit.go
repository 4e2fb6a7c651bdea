package poolcsv

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// limitPatterns are the forms of an integer with a decimal point and with a decimal comma. The first group has its digits.
// A fraction has at most two digits, so that no text has a different reading in each.
var limitPatterns = []*regexp.Regexp{
	regexp.MustCompile(`^(\d+|[1-9]\d{0,2}(?:[,'’\p{Zs}]\d{3})+|[1-9]\d?(?:,\d\d)+,\d{3})(?:\.00?)?$`),
	regexp.MustCompile(`^(\d+|[1-9]\d{0,2}(?:[.'’\p{Zs}]\d{3})+)(?:,00?)?$`),
}

var (
	ambiguousLimitPattern = regexp.MustCompile(`^[1-9]\d{0,2}[.,]\d{3}$`)
	nonDigitPattern       = regexp.MustCompile(`\D`)
)

// parseLimit accepts digit grouping and a fraction of zeros. In "60,000" and "60.000" the separator could also be the decimal
// one. The delimiter settles that, since spreadsheets use semicolons exactly where the comma is taken.
func parseLimit(text string, delimiter rune) (int64, error) {
	isGrouping := delimiter == ',' && strings.Contains(text, ",") || delimiter == ';' && strings.Contains(text, ".")
	if ambiguousLimitPattern.MatchString(text) && !isGrouping {
		return 0, fmt.Errorf("limit=%q is ambiguous: write it without separators", text)
	}
	for _, pattern := range limitPatterns {
		if match := pattern.FindStringSubmatch(text); match != nil {
			if limit, err := strconv.ParseInt(nonDigitPattern.ReplaceAllString(match[1], ""), 10, 64); err == nil && limit <= protocol.MaxUnits {
				return limit, nil
			}
		}
	}
	return 0, fmt.Errorf("limit=%.80q must be an integer from 0 to %d, without an exponent", text, protocol.MaxUnits)
}
