package cli

import (
	"fmt"
	"testing"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cli/poolcsv"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

func TestPlanAncestorWeights(t *testing.T) {
	fra, iad := map[string]int64{"fra": 1}, map[string]int64{"fra": 0, "iad": 7}
	floor, upper := poolcsv.Row{Name: "floor", Parent: "venue", Limit: 300, SiteWeights: fra}, poolcsv.Row{Name: "upper", Parent: "venue", Limit: 100, SiteWeights: iad}
	makePools := func(venueWeights map[string]int64) []client.Pool {
		return []client.Pool{{Name: "floor", Parent: "venue", Limit: 300, SiteWeights: fra}, {Name: "venue", Limit: 400, SiteWeights: venueWeights}}
	}
	for name, test := range map[string]struct {
		rows     []poolcsv.Row
		pools    []client.Pool
		expected string
	}{
		"children at two depths": {
			[]poolcsv.Row{{Name: "venue", Parent: "tour", Limit: 400}, floor, upper, {Name: "stream", Parent: "tour", Limit: 400, SiteWeights: iad}},
			[]client.Pool{{Name: "tour"}},
			"map[tour:map[fra:375 iad:625] venue:map[fra:750 iad:250]]",
		},
		"a child follows demand":         {[]poolcsv.Row{{Name: "venue", Parent: "tour"}, {Name: "tour"}, floor, {Name: "bar", Parent: "venue"}}, nil, "map[]"},
		"a new child follows demand":     {[]poolcsv.Row{{Name: "bar", Parent: "venue"}}, makePools(map[string]int64{"fra": 1000}), "map[venue:map[]]"},
		"it keeps an operator's weights": {[]poolcsv.Row{{Name: "bar", Parent: "venue"}}, makePools(map[string]int64{"gru": 1}), "map[]"},
		"no row has weights":             {[]poolcsv.Row{{Name: "floor", Parent: "venue"}}, makePools(nil), "map[]"},
		"the ancestor's row has some":    {[]poolcsv.Row{{Name: "venue", SiteWeights: iad}, floor}, nil, "map[]"},
		"an existing child counts":       {[]poolcsv.Row{upper}, makePools(nil), "map[venue:map[fra:750 iad:250]]"},
		"derived weights are updated":    {[]poolcsv.Row{upper}, makePools(map[string]int64{"fra": 1000}), "map[venue:map[fra:750 iad:250]]"},
		"a repeat makes no call":         {[]poolcsv.Row{floor}, makePools(map[string]int64{"fra": 1000}), "map[]"},
		"an operator's weights persist":  {[]poolcsv.Row{upper}, makePools(map[string]int64{"gru": 1}), "map[]"},
	} {
		if actual := fmt.Sprint(planAncestorWeights(test.rows, test.pools)); actual != test.expected {
			t.Errorf("%s: got %s, expected %s", name, actual, test.expected)
		}
	}
}

func TestImportPlacesTheParentOfPlacedPools(t *testing.T) {
	longtest.SkipByDefault(t)
	startRemoteCluster(t)
	for _, site := range []string{"fra", "iad"} {
		content := fmt.Sprintf("name,limit,parent,site_weights\nvenue,900,,\nfloor,600,venue,%s=1\nupper,300,venue,%[1]s=1", site)
		runRemoteSteps(t, []remoteStep{{writeImportFile(t, content), 0, ""}})
		waitForPoolStatus(t, "venue", fmt.Sprintf("%q:900", site))
	}
	runRemoteSteps(t, []remoteStep{{writeImportFile(t, "name,limit,parent\nbar,100,venue"), 0, ""}})
	waitForPoolStatus(t, "venue", `"fra":4`) // The reserve of automatic placement is 45.
}
