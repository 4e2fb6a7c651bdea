package transport

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func TestBothSidesAgreeOnVersionCompatibility(t *testing.T) {
	makeOffer := func(minVersion, maxVersion, clusterVersion protocol.Version) versionOffer {
		return versionOffer{Supported: protocol.VersionRange{Min: minVersion, Max: maxVersion}, ClusterVersion: clusterVersion}
	}
	for name, test := range map[string]struct {
		older, newer versionOffer
		isCompatible bool
	}{
		"rolling restart":                  {makeOffer(4, 4, 4), makeOffer(4, 5, 4), true},
		"finalization in progress":         {makeOffer(4, 5, 4), makeOffer(4, 5, 5), true},
		"next upgrade":                     {makeOffer(4, 5, 5), makeOffer(5, 6, 5), true},
		"old build after the finalization": {makeOffer(4, 4, 4), makeOffer(4, 5, 5), false},
		"skipped finalization":             {makeOffer(4, 5, 4), makeOffer(5, 6, 5), false},
		"disjoint ranges":                  {makeOffer(4, 4, 4), makeOffer(5, 6, 5), false},
	} {
		for _, err := range []error{test.older.checkPeer(test.newer), test.newer.checkPeer(test.older)} {
			if (err == nil) != test.isCompatible {
				t.Errorf("%s: err=%v, expected is_compatible=%t", name, err, test.isCompatible)
			}
		}
	}
}
