package cli

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/base/resolver"
	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/disaster"
	"github.com/escrowd/escrowd/internal/server/httpapi"
)

// recoveryStepTimeout outlasts a node's own timeout.
const recoveryStepTimeout = 10 * time.Second

// nodeEnvironment implements disaster.Environment. It calls the addresses of the configuration, because each node
// reports its own files, and a damaged cluster's view of itself may be outdated.
type nodeEnvironment struct {
	ctx       context.Context //nolint:containedctx // It lives for one command.
	file      *config.File
	http      *http.Client
	token     string
	startedAt time.Time
}

func (flags *remoteFlags) newCoordinator(ctx context.Context, file *config.File) (*disaster.Coordinator, error) {
	if flags.timeout <= 0 {
		return nil, fmt.Errorf("--timeout=%s must be positive", flags.timeout)
	}
	token, err := readToken(flags.tokenFile)
	transport := &http.Transport{DialContext: (&resolver.Dialer{Timeout: connectTimeout}).DialContext}
	if err == nil && file.Security != nil {
		transport.TLSClientConfig, err = readTLSConfig("--ca-file", cmp.Or(flags.caFile, file.ResolvePath(file.Security.CAFile)))
	}
	environment := &nodeEnvironment{ctx: ctx, file: file, http: &http.Client{Transport: transport, Timeout: recoveryStepTimeout}, token: token, startedAt: time.Now()}
	return &disaster.Coordinator{Cluster: file.Cluster, Environment: environment, Timeout: flags.timeout, WallClockOrigin: environment.startedAt}, err
}

func (environment *nodeEnvironment) Execute(calls []disaster.Call) ([]protocol.Response, error) {
	responses := make([]protocol.Response, len(calls))
	var group errgroup.Group
	for index := range calls {
		group.Go(func() (err error) {
			responses[index], err = environment.sendCall(&calls[index])
			return err
		})
	}
	return responses, cmp.Or(group.Wait(), environment.ctx.Err())
}

// sendCall returns an error only if a repeat would fail too.
func (environment *nodeEnvironment) sendCall(call *disaster.Call) (decoded protocol.Response, err error) {
	node, scheme := environment.file.Cluster.GetNode(call.Node), "https://"
	if environment.file.Security == nil {
		scheme = "http://"
	}
	body, _ := call.Request.MarshalMsg(nil) // Fails only for types that a request does not contain.
	request, err := http.NewRequestWithContext(environment.ctx, http.MethodPost, scheme+node.ClientAddress+httpapi.RecoveryPath, bytes.NewReader(body))
	if err != nil {
		return decoded, err
	}
	if environment.file.Security != nil {
		request.Header.Set("Authorization", "Bearer "+environment.token)
	}
	response, err := environment.http.Do(request)
	if err != nil {
		return decoded, nil // The node is down.
	}
	defer response.Body.Close()
	if status := response.StatusCode; status == http.StatusUnauthorized || status == http.StatusForbidden {
		return decoded, &client.Error{Status: status, Code: strings.ToLower(http.StatusText(status)), Detail: fmt.Sprintf("node=%s requires a token of the role admin", node.Name)}
	}
	if body, err = io.ReadAll(response.Body); err == nil && response.StatusCode == http.StatusOK {
		_, err = decoded.UnmarshalMsg(body)
		return decoded, err
	} else if response.StatusCode == http.StatusBadRequest {
		return decoded, fmt.Errorf("node=%s has refused a step with response=%q", node.Name, body)
	}
	return decoded, nil
}

func (*nodeEnvironment) Sleep(duration time.Duration) { time.Sleep(duration) }

func (environment *nodeEnvironment) GetTime() time.Duration { return time.Since(environment.startedAt) }
