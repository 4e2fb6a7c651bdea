package poolcsv

import (
	"fmt"
	"regexp"
	"strconv"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// spacedDigitsPattern is the integers whose grouping has neither a point nor a comma.
const spacedDigitsPattern = `\d+|[1-9]\d{0,2}(?:['’\p{Zs}]\d{3})+`

// limitPatterns holds the form of an integer for each decimal separator. The first group has its digits.
var limitPatterns = map[string]*regexp.Regexp{
	".": regexp.MustCompile(`^(` + spacedDigitsPattern + `|[1-9]\d{0,2}(?:,\d{3})+|[1-9]\d?(?:,\d\d)+,\d{3})(?:\.0+)?$`),
	",": regexp.MustCompile(`^(` + spacedDigitsPattern + `|[1-9]\d{0,2}(?:\.\d{3})+)(?:,0+)?$`),
}

var (
	// ambiguousLimitPattern has one point or comma, which may begin a fraction or a group of digits.
	ambiguousLimitPattern = regexp.MustCompile(`^(?:` + spacedDigitsPattern + `)[.,]\d{3,}$`)
	nonDigitPattern       = regexp.MustCompile(`\D`)
)

// parseLimit accepts digit grouping and a fraction of zeros.
func (options Options) parseLimit(text string) (int64, error) {
	if options.DecimalSeparator == "" && ambiguousLimitPattern.MatchString(text) {
		return 0, fmt.Errorf(`limit=%.80q is ambiguous: write the integer without separators, or pass --decimal-separator "." or ","`, text)
	}
	for separator, pattern := range limitPatterns {
		if match := pattern.FindStringSubmatch(text); match != nil && (options.DecimalSeparator == "" || options.DecimalSeparator == separator) {
			if limit, err := strconv.ParseInt(nonDigitPattern.ReplaceAllString(match[1], ""), 10, 64); err == nil && limit <= protocol.MaxUnits {
				return limit, nil
			}
		}
	}
	return 0, fmt.Errorf("limit=%.80q must be an integer from 0 to %d, without an exponent", text, protocol.MaxUnits)
}
