package poolcsv

import "regexp"

// subtotalNamePattern has the words that spreadsheets add to a group's name. A show's name can have them too.
var subtotalNamePattern = regexp.MustCompile(`(?i)(^|[\p{Zs}(])((sub)?total[es]?|totaal|sum|(zwischen)?summe|somme|suma|gesamt(ergebnis|summe)?|ergebnis)([\p{Zs}:)]|$)`)

// rowSum adds the limits of consecutive rows.
type rowSum struct {
	limit    int64
	rowCount int
}

// markSubtotals marks each row with such a name and no other setting whose limit is the sum of two or more rows: those since the
// last such name, or all earlier ones. A parent's limit may well be that sum.
func markSubtotals(rows []Row) {
	isParent := map[string]bool{}
	for _, row := range rows {
		isParent[row.Parent] = true
	}
	var sums [2]rowSum // The group's, and that of all rows.
	for index, row := range rows {
		hasSettings := row.Parent != "" || !row.OpensAt.IsZero() || len(row.Windows)+len(row.SiteWeights) > 0
		mayBeSubtotal := !hasSettings && !isParent[row.Name] && subtotalNamePattern.MatchString(row.Name)
		for sumIndex, sum := range sums {
			if mayBeSubtotal && sum.rowCount > 1 && sum.limit == row.Limit {
				rows[index].isSubtotal = true
			} else if !mayBeSubtotal && row.Limit > 0 {
				sums[sumIndex] = rowSum{sum.limit + row.Limit, sum.rowCount + 1}
			}
		}
		if mayBeSubtotal {
			sums[0] = rowSum{}
		}
	}
}
