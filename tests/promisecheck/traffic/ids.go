package traffic

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
)

// FetchID gets an id from POST /v1/ids: at the endpoint, or at its site's proxy if there is one and
// prefersProxy is set. An id that was not unused fails the check of its outcome.
func (client *Client) FetchID(ctx context.Context, endpoint Endpoint, prefersProxy bool, pool string) (string, error) {
	baseURL, hasProxy := client.proxyURLs[endpoint.Site]
	if !hasProxy || !prefersProxy {
		baseURL = endpoint.URL
	}
	response := client.httpDriver.sendHTTP(ctx, http.MethodPost, baseURL+"/v1/ids", &requestBody{Pool: pool})
	var body struct{ IDs []string }
	if json.Unmarshal([]byte(response.Body), &body) != nil || len(body.IDs) != 1 || !strings.HasPrefix(body.IDs[0], "@"+endpoint.Site+"/") {
		return "", fmt.Errorf("POST %s/v1/ids: expected one id that names a shard of site=%s, got response=%+v", baseURL, endpoint.Site, response)
	}
	return body.IDs[0], nil
}
