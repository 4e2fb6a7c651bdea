package traffic

import (
	"context"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// proxyDriver sends another driver's requests to the "escrowd proxy" of the endpoint's site.
type proxyDriver struct {
	Driver
	siteURLs map[string]string
}

func (driver proxyDriver) GetName() string { return "proxy-" + driver.Driver.GetName() }

func (driver proxyDriver) SendRequest(ctx context.Context, endpoint Endpoint, request record.Request) record.Response {
	return driver.Driver.SendRequest(ctx, Endpoint{Site: endpoint.Site, URL: driver.siteURLs[endpoint.Site]}, request)
}

// AddProxies adds drivers for single calls and batches through one proxy per site. It must precede all requests.
func (client *Client) AddProxies(siteURLs map[string]string, credentials Credentials) {
	client.proxyURLs = siteURLs
	client.drivers = append(client.drivers, proxyDriver{NewHTTPDriver(credentials), siteURLs}, proxyDriver{NewBatchDriver(credentials), siteURLs})
}
