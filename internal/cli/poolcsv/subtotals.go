package poolcsv

import "regexp"

// subtotalNamePattern has the words that spreadsheets add to a group's name. A show's name can have them too.
var subtotalNamePattern = regexp.MustCompile(`(?i)(^|\s)((sub)?total[es]?|totaal|sum|summe|somme|suma|gesamt(ergebnis|summe)?|ergebnis)(:|\s|$)`)

// markSubtotals marks each row with such a name whose limit is the sum of two or more rows: those since the last subtotal, or all
// earlier ones. A parent's limit may well be that sum.
func markSubtotals(rows []Row) {
	isParent := map[string]bool{}
	for _, row := range rows {
		isParent[row.Parent] = true
	}
	var groupSum, overallSum int64
	var groupCount, overallCount int
	for index, row := range rows {
		isSum := groupCount > 1 && row.Limit == groupSum || overallCount > 1 && row.Limit == overallSum
		if isSum && !isParent[row.Name] && subtotalNamePattern.MatchString(row.Name) {
			rows[index].isSubtotal, groupSum, groupCount = true, 0, 0
			continue
		}
		groupSum, overallSum = groupSum+row.Limit, overallSum+row.Limit
		groupCount, overallCount = groupCount+1, overallCount+1
	}
}
