package cli

import (
	"slices"
	"testing"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cli/poolcsv"
)

func TestListUnplacedAncestors(t *testing.T) {
	weights := map[string]int64{"fra": 1}
	pools := []client.Pool{{Name: "tour"}, {Name: "hall", SiteWeights: weights}}
	rows := []poolcsv.Row{
		{Name: "venue", Parent: "tour"}, {Name: "floor", Parent: "venue", SiteWeights: weights}, {Name: "upper", Parent: "venue", SiteWeights: weights},
		{Name: "hall"}, {Name: "balcony", Parent: "hall", SiteWeights: weights},
		{Name: "club"}, {Name: "bar", Parent: "club"},
	}
	if actual, expected := listUnplacedAncestors(rows, pools), []string{"tour", "venue"}; !slices.Equal(actual, expected) {
		t.Errorf("ancestors=%q, expected %q", actual, expected)
	}
}
