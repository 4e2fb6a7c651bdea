package timing

import "testing"

func TestRelationsHold(t *testing.T) {
	if err := Validate(); err != nil {
		t.Error(err)
	}
	if RequireBelow(LeaseDuration, LeaseDuration, "") == nil {
		t.Error("equal durations were accepted")
	}
}
