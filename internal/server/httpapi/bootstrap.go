package httpapi

import (
	"github.com/escrowd/escrowd/api"
)

func (server *Server) handleBootstrap(exchange *exchange) {
	problems, err := server.backend.Bootstrap()
	if err != nil {
		exchange.writeProblem(problemNotReady, err.Error())
		return
	}
	cluster, document := server.backend.GetCluster(), api.BootstrapStatus{Complete: len(problems) == 0}
	for _, shard := range cluster.ListShards() {
		if problem, isPending := problems[shard]; isPending {
			document.Pending = append(document.Pending, api.PendingShard{Shard: cluster.FormatShard(shard), Problem: problem})
		}
	}
	exchange.writeDocument(document)
}
