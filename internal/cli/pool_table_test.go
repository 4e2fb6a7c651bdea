package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/client"
)

func TestPoolTableShowsOnlyAnExistingExcess(t *testing.T) {
	for _, excess := range []int64{0, 37} {
		text := fmt.Sprint(*makePoolTable(client.Pool{Name: "club"}, client.Pool{Name: "show", UnverifiedExcess: excess}))
		if hasExcess := excess > 0; strings.Contains(text, "UNVERIFIED_EXCESS") != hasExcess || strings.Contains(text, "37") != hasExcess {
			t.Errorf("excess=%d: got table=%q", excess, text)
		}
	}
}
