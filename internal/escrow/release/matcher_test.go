package release

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

// scanRequests is the linear form of Matcher.TakeMatch.
func scanRequests(quantities []int64, indexes []int, minUnits, maxUnits int64) (selected []int) {
	var sum int64
	for _, index := range indexes {
		if units := quantities[index]; sum+units <= maxUnits {
			if selected, sum = append(selected, index), sum+units; sum >= minUnits {
				return selected
			}
		}
	}
	for _, index := range indexes {
		if units := quantities[index]; minUnits <= units && units <= maxUnits {
			return []int{index}
		}
	}
	return nil
}

func TestMatcherEqualsLinearScan(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		quantities := rapid.SliceOfN(rapid.Int64Range(1, 12), 0, 70).Draw(t, "quantities")
		matcher, remaining := NewMatcher(quantities), make([]int, len(quantities))
		for index := range remaining {
			remaining[index] = index
		}
		for range 30 {
			maxUnits := rapid.Int64Range(1, 30).Draw(t, "maxUnits")
			minUnits := max(1, maxUnits-rapid.Int64Range(0, 4).Draw(t, "width"))
			actual := matcher.TakeMatch(minUnits, maxUnits)
			if expected := scanRequests(quantities, remaining, minUnits, maxUnits); !slices.Equal(actual, expected) {
				t.Fatalf("minUnits=%d maxUnits=%d: selected=%v, expected %v", minUnits, maxUnits, actual, expected)
			}
			remaining = slices.DeleteFunc(remaining, func(index int) bool { return slices.Contains(actual, index) })
		}
	})
}
