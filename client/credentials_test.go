package client_test

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/server/httpapi"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

// startSecuredNode returns the endpoints of a one-node cluster.
func startSecuredNode(t *testing.T, created apitest.Credentials, respond func(protocol.Request) protocol.Response) []string {
	backend := &apitest.Backend{Cluster: apitest.NewCluster(1, "fra"), Respond: respond}
	listener := apitest.Listen(t, backend.Cluster.GetNode(0))
	apitest.Serve(t, httpapi.NewServer(httpapi.Config{Backend: backend, Logger: slog.New(slog.DiscardHandler), Credentials: created.Store}), listener)
	return []string{"https://" + listener.Addr().String()}
}

type callFunc func(ctx context.Context, connection *client.Client) error

func callGrant(ctx context.Context, connection *client.Client) error {
	_, err := connection.Grant(ctx, client.GrantRequest{ID: "a", Pool: "show", Quantity: 1})
	return err
}

func callAdjustPool(ctx context.Context, connection *client.Client) error {
	_, err := connection.AdjustPool(ctx, client.Adjustment{ID: "a", Pool: "show", Delta: 1})
	return err
}

func callGetGrant(ctx context.Context, connection *client.Client) error {
	_, err := connection.GetGrant(ctx, "a")
	return err
}

func connectAndCall(t *testing.T, config client.Config, call callFunc) error {
	connection, err := client.Connect(makeContext(t), config)
	if err != nil {
		return err
	}
	defer connection.Close()
	return call(makeContext(t), connection)
}

func TestCredentials(t *testing.T) {
	created := apitest.CreateCredentials(t)
	endpoints := startSecuredNode(t, created, func(protocol.Request) protocol.Response { return responseOK })
	for token, expected := range map[string]error{
		created.ReadToken(t, credentials.RoleSell): nil,
		created.ReadToken(t, credentials.RoleRead): client.ErrForbidden,
		"wrong":         client.ErrUnauthorized,
		"first\nsecond": client.ErrInvalidRequest,
	} {
		if err := connectAndCall(t, client.Config{Endpoints: endpoints, Token: token, TLS: created.TLS}, callGrant); !errors.Is(err, expected) {
			t.Errorf("got err=%v: expected %v", err, expected)
		}
	}
	err := connectAndCall(t, client.Config{Endpoints: endpoints}, callGrant)
	if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); !isUntrusted || errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got err=%v: expected an immediate certificate error", err)
	}
}

func TestCallsPassANodeWithAnUntrustedCertificate(t *testing.T) {
	trusted, cluster := apitest.CreateCredentials(t), apitest.NewCluster(2, "fra")
	listeners := []net.Listener{apitest.Listen(t, cluster.GetNode(0)), apitest.Listen(t, cluster.GetNode(1))}
	config := client.Config{Token: trusted.ReadToken(t, credentials.RoleAdmin), TLS: trusted.TLS}
	for index, created := range []apitest.Credentials{apitest.CreateCredentials(t), trusted} {
		backend := &apitest.Backend{Cluster: cluster, Node: topology.MakeNodeID(0, index), Respond: apitest.RespondWithSuccess}
		apitest.Serve(t, httpapi.NewServer(httpapi.Config{Backend: backend, Logger: slog.New(slog.DiscardHandler), Credentials: created.Store}), listeners[index])
		config.Endpoints = append(config.Endpoints, "https://"+listeners[index].Addr().String())
	}
	err := connectAndCall(t, config, func(ctx context.Context, connection *client.Client) error {
		_, err := connection.Grant(ctx, client.GrantRequest{ID: "@fra/0:a", Pool: "show", Quantity: 1}) // The untrusted node leads that shard.
		return errors.Join(err, callAdjustPool(ctx, connection))
	})
	if err != nil {
		t.Error(err)
	}
}

func TestTokenRevokedBetweenAttemptsLeavesAWriteUnknown(t *testing.T) {
	for name, test := range map[string]struct {
		call                 callFunc
		expected, unexpected error
	}{
		"Grant":      {callGrant, client.ErrUnavailable, client.ErrUnauthorized},
		"AdjustPool": {callAdjustPool, client.ErrUnavailable, client.ErrUnauthorized},
		"GetGrant":   {callGetGrant, client.ErrUnauthorized, client.ErrUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			created := apitest.CreateCredentials(t)
			endpoints := startSecuredNode(t, created, func(protocol.Request) protocol.Response {
				if err := created.RevokeTokens(); err != nil {
					t.Error(err)
				}
				return protocol.Response{Code: protocol.CodeTimeout}
			})
			config := client.Config{Endpoints: endpoints, Token: created.ReadToken(t, credentials.RoleAdmin), TLS: created.TLS}
			err := connectAndCall(t, config, test.call)
			if !errors.Is(err, test.expected) || errors.Is(err, test.unexpected) || !strings.Contains(err.Error(), "unauthorized") {
				t.Errorf("got err=%v: expected only %v, with the cause", err, test.expected)
			}
		})
	}
}

func TestEndpointsWithMixedSchemesAreRejected(t *testing.T) {
	created := apitest.CreateCredentials(t)
	endpoints := startSecuredNode(t, created, func(protocol.Request) protocol.Response { return responseOK })
	plaintextURL := strings.Replace(endpoints[0], "https", "http", 1)
	config := client.Config{Endpoints: append(endpoints, plaintextURL), Token: created.ReadToken(t, credentials.RoleSell), TLS: created.TLS}
	if err := connectAndCall(t, config, callGrant); err == nil || !strings.Contains(err.Error(), plaintextURL) {
		t.Errorf("got err=%v: expected it to name endpoint=%s", err, plaintextURL)
	}
}
