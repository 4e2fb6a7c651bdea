package shard

import (
	"strings"
	"testing"
	"time"
)

func TestTimeoutsThatBreakARelationAreRejected(t *testing.T) {
	for expected, edit := range map[string]func(*timeoutSet){
		"split the vote":      func(set *timeoutSet) { set.jitter = set.rank },
		"would take too long": func(set *timeoutSet) { set.idleTick = 800 * time.Millisecond },
		"resume too late":     func(set *timeoutSet) { set.witness = 2 * time.Second },
	} {
		edited := timeouts
		edit(&edited)
		if err := edited.validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error=%v, expected text=%q", err, expected)
		}
	}
}
