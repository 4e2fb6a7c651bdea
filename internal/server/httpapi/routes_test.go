package httpapi

import (
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/base/pathname"
)

func TestDecodedPathOfANewNameReachesNoOtherRouteOrName(t *testing.T) {
	for _, name := range listNamesEndingLikeRoutes() {
		for _, sent := range routes {
			if _, hasName := pathParameterAliases[sent.parameterName]; !hasName || !pathname.IsSafe(name) ||
				sent.parameterName == "pool" && pathname.IsReservedPoolName(name) {
				continue
			}
			decoded := path.Clean(sent.prefix + strings.ReplaceAll(name, `\`, "/") + sent.suffix)
			for _, reached := range routes {
				parameter, isMatched := reached.matchPath([]byte(decoded))
				if isMatched && reached.Method == sent.Method && (reached.index != sent.index || string(parameter) != name) {
					t.Errorf("%s %s with name=%q reaches %s with name=%q", sent.Method, sent.Pattern, name, reached.Pattern, parameter)
				}
			}
		}
	}
}

func listNamesEndingLikeRoutes() (names []string) {
	for _, route := range routes {
		for _, prefix := range []string{"", "show/", "show//", `show\`, "a/b/", "@fra/1:a/"} {
			names = append(names, prefix+path.Base(route.Pattern))
		}
	}
	return names
}

func TestEveryRouteBelowAPoolIsReserved(t *testing.T) {
	for _, route := range routes {
		if route.parameterName == "pool" && pathname.IsReservedPoolName("show"+route.suffix) != (route.suffix != "") {
			t.Errorf("pattern=%s disagrees with pathname.PoolRouteSegments", route.Pattern)
		}
	}
}

func TestEveryAPIRouteRefusesInputThatItWouldIgnore(t *testing.T) {
	fixture := startFixture(t, respondWithSuccess)
	for _, route := range slices.DeleteFunc(ListRoutes(), func(route Route) bool { return !route.isAPI }) {
		call := route.Method + " " + route.Pattern
		if route.parameterName != "" {
			call = route.Method + " " + route.prefix + pathname.Placeholder + route.suffix
		}
		fixture.sendCall(call+"?other=1", "").assertContains(t, 400, "unknown query parameter other")
		fixture.sendCall(call, `{"other":1}`).assertContains(t, 400, "unknown field other")
		for _, name := range route.QueryNames {
			if name != "prefix" {
				fixture.sendCall(call+"?"+name+"=", "").assertContains(t, 400, "has 0 bytes")
			}
		}
		if requests := fixture.takeRequests(); len(requests) > 0 {
			t.Errorf("%s: requests=%+v reached the shards", call, requests)
		}
	}
}
