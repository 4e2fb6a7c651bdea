package cli

import (
	"fmt"
	"testing"

	"github.com/escrowd/escrowd/internal/testing/longtest"
)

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
