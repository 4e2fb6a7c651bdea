package httpapi

import (
	"github.com/escrowd/escrowd/api"
)

func (server *Server) handleBootstrap(exchange *Exchange) {
	isAddedOnly, err := exchange.parseBooleanQuery("added_only")
	if err != nil {
		server.Reject(exchange, problemInvalidRequest, err.Error())
		return
	}
	mapVersion := server.backend.GetStatus().ConfiguredMapVersion
	problems, err := server.backend.Bootstrap(isAddedOnly)
	if err != nil {
		exchange.writeProblem(problemNotReady, err.Error())
		return
	}
	cluster, document := server.backend.GetCluster(), api.BootstrapStatus{Complete: len(problems) == 0, MapVersion: mapVersion}
	for _, shard := range cluster.ListShards() {
		if problem, isPending := problems[shard]; isPending {
			document.Pending = append(document.Pending, api.PendingShard{Shard: cluster.FormatShard(shard), Problem: problem})
		}
	}
	exchange.writeDocument(document)
}
