package httpapi

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/dashboard"
)

func (server *Server) handleAsset(exchange *Exchange) {
	content, contentType, found := dashboard.ReadAsset(cmp.Or(exchange.parameter, "index.html"))
	if !found {
		server.Reject(exchange, ProblemNotFound, fmt.Sprintf("file=%q is not part of the dashboard", exchange.parameter))
		return
	}
	exchange.writeFile(contentType, content)
}

func (server *Server) handleOverview(exchange *Exchange) {
	nodeName := server.backend.GetCluster().FormatNode(server.backend.GetStatus().Node)
	exchange.writeDocument(server.dashboard.GetOverview(nodeName, string(exchange.http.Request.Header.Peek("Authorization"))))
}

func (server *Server) handleBusiestPools(exchange *Exchange) {
	query := exchange.http.QueryArgs()
	exchange.writeDocument(server.dashboard.GetPools(string(query.Peek("filter")), query.GetUintOrZero("page")))
}

func (server *Server) handleReport(exchange *Exchange) {
	status := server.backend.GetStatus()
	exchange.writeDocument(dashboard.MakeReport(server.backend.GetCluster(), &status, server.backend.IsReady(), server.metrics.readCounters()))
}

func (server *Server) handleFault(exchange *Exchange) {
	switch err := server.dashboard.ApplyFault(exchange.getBody()); {
	case errors.Is(err, dashboard.ErrNotDevCluster):
		server.Reject(exchange, ProblemNotFound, err.Error())
	case err != nil:
		server.Reject(exchange, problemInvalidRequest, err.Error())
	default:
		exchange.writeOutput(http.StatusNoContent, nil)
	}
}

// readCounters reads the series that the dashboard shows, so that the hot path counts only once.
func (metrics *metrics) readCounters() dashboard.Counters {
	counters := dashboard.Counters{StartedAtMillis: metrics.startedAt.UnixMilli(), UptimeSeconds: time.Since(metrics.startedAt).Seconds()}
	readResponseCount := func(code protocol.Code) float64 {
		return readSeries(metrics.responses[protocol.OperationGrant][code]()).GetCounter().GetValue()
	}
	counters.Responses.Granted, counters.Responses.SoldOut = readResponseCount(protocol.CodeOK), readResponseCount(protocol.CodeSoldOut)
	counters.Responses.Closed = readResponseCount(protocol.CodePoolClosed)
	for code := range protocol.Code(len(refusals)) {
		if code.IsRetryable() && refusals[code].problem != nil { // Only a router gets the others.
			counters.Responses.Unavailable += readResponseCount(code)
		}
	}
	for _, getDuration := range metrics.saleDurations {
		histogram := readSeries(getDuration().(prometheus.Metric)).GetHistogram()
		counters.CallCount += float64(histogram.GetSampleCount())
		for index, bucket := range histogram.GetBucket() {
			if index == len(counters.Waits) {
				counters.Waits = append(counters.Waits, dashboard.WaitBucket{BoundSeconds: bucket.GetUpperBound()})
			}
			counters.Waits[index].Count += float64(bucket.GetCumulativeCount())
		}
	}
	return counters
}

func readSeries(series prometheus.Metric) *dto.Metric {
	var value dto.Metric
	_ = series.Write(&value) // Counters and histograms do not fail.
	return &value
}
