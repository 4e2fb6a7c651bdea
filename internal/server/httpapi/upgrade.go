package httpapi

import (
	"errors"
	"net/http"

	"github.com/escrowd/escrowd/api"
	"github.com/escrowd/escrowd/internal/server/clusterstatus"
)

var problemUpgradeIncomplete = newProblem(http.StatusConflict, "upgrade_incomplete", "")

func (server *Server) handleFinalizeUpgrade(exchange *Exchange) {
	version, err := clusterstatus.FinalizeUpgrade(server.backend)
	if errors.Is(err, clusterstatus.ErrOutdatedConfiguration) {
		server.rejectUnavailable(exchange, err)
		return
	}
	if err != nil {
		server.Reject(exchange, problemUpgradeIncomplete, err.Error())
		return
	}
	exchange.writeDocument(api.UpgradeResult{ClusterVersion: int(version)})
}
