package proxy

import (
	"math/rand/v2"
	"slices"
)

// learnedEndpointCount is small because a client keeps a stream to each of its endpoints.
const learnedEndpointCount = 2

// extendEndpoints adds up to maxCount random siteURLs, so that a new token and the readiness probe outlast the
// configured nodes like a connected client does. They follow the first endpoint of their site, if there is one,
// because the order of endpoints is the preference among sites.
func extendEndpoints(endpoints, siteURLs []string, maxCount int) []string {
	var added []string
	for _, index := range rand.Perm(len(siteURLs)) {
		if len(added) < maxCount && !slices.Contains(endpoints, siteURLs[index]) {
			added = append(added, siteURLs[index])
		}
	}
	index := slices.IndexFunc(endpoints, func(url string) bool { return slices.Contains(siteURLs, url) })
	if index < 0 {
		index = len(endpoints) - 1
	}
	return slices.Concat(endpoints[:index+1], added, endpoints[index+1:])
}
