package pathname

import (
	"path"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

func TestCommonNamesArePathSafe(t *testing.T) {
	for _, name := range []string{"a", "a/b", "gid://shop/Order/1", "@fra:..", "...", ".a", "a..b", "a./.b", `domain\user`, "%2e%2e"} {
		if !IsSafe(name) {
			t.Errorf("name=%q is rejected", name)
		}
	}
}

func TestNormalisationTurnsNoSafeNameIntoAnother(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		name := strings.Join(rapid.SliceOfN(rapid.SampledFrom([]string{"a", "/", "..", ".", `\`}), 1, 6).Draw(t, "parts"), "")
		for _, decoded := range []string{name, strings.ReplaceAll(name, `\`, "/")} {
			segments := strings.Split(path.Clean("/v1/grants/"+decoded+"/cancel"), "/")
			isUnchanged, isUnrouted := len(segments) == 5 && segments[3] == name, len(segments) > 5
			if IsSafe(name) && !isUnchanged && !isUnrouted {
				t.Fatalf("name=%q is accepted, and its path becomes segments=%q", name, segments)
			}
		}
	})
}
