package poolcsv

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// ParseSiteWeights reads text such as "fra=8 iad=1", with spaces, commas or semicolons. It returns nil for an empty text.
// fieldName is for its errors.
func ParseSiteWeights(fieldName, text string) (weights map[string]int64, err error) {
	if text == "" {
		return weights, nil
	}
	var totalWeight int64
	weights = map[string]int64{}
	for pair := range strings.FieldsFuncSeq(text, func(character rune) bool { return character == ',' || character == ';' || unicode.IsSpace(character) }) {
		site, weightText, _ := strings.Cut(pair, "=")
		weight, err := strconv.ParseInt(weightText, 10, 64)
		if _, isRepeated := weights[site]; err != nil || site == "" || isRepeated || weight < 0 || weight > protocol.MaxSiteWeight {
			return nil, fmt.Errorf("%s=%.80q must give distinct sites integers from 0 to %d, such as fra=8,iad=1", fieldName, text, protocol.MaxSiteWeight)
		}
		weights[site], totalWeight = weight, totalWeight+weight
	}
	if totalWeight == 0 {
		return nil, fmt.Errorf("%s=%.80q must contain a positive weight", fieldName, text)
	}
	return weights, nil
}

// FormatSiteValues is the inverse of ParseSiteWeights, for any integers by site.
func FormatSiteValues(weights map[string]int64) string {
	var pairs []string
	for _, site := range slices.Sorted(maps.Keys(weights)) {
		pairs = append(pairs, fmt.Sprintf("%s=%d", site, weights[site]))
	}
	return strings.Join(pairs, ",")
}
