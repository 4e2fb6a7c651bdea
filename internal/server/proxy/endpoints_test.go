package proxy

import (
	"regexp"
	"strings"
	"testing"
)

func TestLearnedEndpointsKeepOrderOfSites(t *testing.T) {
	for siteURLs, expected := range map[string]string{
		"":                    "fra0 nyc0",
		"fra0 fra1 fra2 fra3": "fra0 fra[1-3] fra[1-3] nyc0",
		"nyc0 nyc1":           "fra0 nyc0 nyc1",
		"alias":               "fra0 nyc0 alias",
	} {
		actual := strings.Join(extendEndpoints([]string{"fra0", "nyc0"}, strings.Fields(siteURLs), 2), " ")
		if !regexp.MustCompile("^" + expected + "$").MatchString(actual) {
			t.Errorf("siteURLs=%q gave endpoints=%q, expected %q", siteURLs, actual, expected)
		}
	}
}
