package scenario

import (
	"context"
	"time"

	"github.com/escrowd/escrowd/tests/promisecheck/cluster"
	"github.com/escrowd/escrowd/tests/promisecheck/traffic"
)

// startProxies returns once each endpoint and each proxy has made an id, since an order falls back to a hashed one.
func (run *run) startProxies(directory string, endpoints []traffic.Endpoint, credentials traffic.Credentials) {
	run.logAction("start the proxies")
	var caFile string
	if run.deployment != nil {
		caFile, _ = run.deployment.GetCredentialPaths("admin")
	}
	var err error
	run.proxies, err = cluster.StartProxies(run.options.Binary, directory, caFile, run.cluster.ListNodes())
	run.requireSuccess(err)
	run.client.AddProxies(run.proxies.SiteURLs, credentials)
	ctx, cancel := context.WithTimeout(run.ctx, run.getRequestTimeout())
	defer cancel()
	for _, endpoint := range endpoints {
		for run.statusDriver.CheckReadiness(ctx, run.proxies.SiteURLs[endpoint.Site]) != nil {
			run.requireSuccess(traffic.Sleep(ctx, 10*time.Millisecond))
		}
		for _, prefersProxy := range []bool{false, true} {
			_, err := run.client.FetchID(ctx, endpoint, prefersProxy, probePool)
			run.requireSuccess(err)
		}
	}
}
