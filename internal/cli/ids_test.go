package cli

import (
	"fmt"
	"log/slog"
	"net"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/httpapi"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

func TestNewIDLeavesTheSiteOfAFailedURLOnlyIfThatSiteHasStopped(t *testing.T) {
	for expectedPrefix, hasSiteStopped := range map[string]bool{"@fra": false, "@iad": true} {
		cluster := apitest.NewCluster(3, "fra", "iad")
		var listeners []net.Listener
		for _, id := range cluster.ListNodes() {
			listeners = append(listeners, apitest.Listen(t, cluster.GetNode(id)))
		}
		listeners[0].Close()
		for index, id := range cluster.ListNodes()[1:] {
			backend := &apitest.Backend{Cluster: cluster, Node: id, Respond: func(request protocol.Request) protocol.Response {
				switch {
				case hasSiteStopped && strings.HasPrefix(request.ID, "@fra"):
					return protocol.Response{Code: protocol.CodeHomeUnreachable}
				case request.Operation == protocol.OperationGetGrant:
					return protocol.Response{Code: protocol.CodeGrantNotFound}
				}
				return apitest.RespondWithSuccess(request)
			}}
			apitest.Serve(t, httpapi.NewServer(httpapi.Config{Backend: backend, Logger: slog.New(slog.DiscardHandler)}), listeners[index+1])
		}
		checkCommandLine(t, fmt.Sprintf("grant create show 1 --url http://%s,http://%s", listeners[0].Addr(), listeners[3].Addr()), false, expectedPrefix)
	}
}
