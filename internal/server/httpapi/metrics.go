package httpapi

import (
	"cmp"
	"crypto/tls"
	"reflect"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/valyala/fasthttp"
	"github.com/valyala/fasthttp/fasthttpadaptor"

	"github.com/escrowd/escrowd/internal/base/buildinfo"
	"github.com/escrowd/escrowd/internal/base/linestream"
	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// GetOperationName returns the metric label of operation.
func GetOperationName(operation protocol.Operation) string { return operationNames[operation] }

var operationNames = [...]string{
	protocol.OperationGrant:        "grant",
	protocol.OperationGetGrant:     "get_grant",
	protocol.OperationConfirm:      "confirm",
	protocol.OperationRelease:      "release",
	protocol.OperationCancel:       "cancel",
	protocol.OperationExtend:       "extend",
	protocol.OperationAmend:        "amend",
	protocol.OperationAdjust:       "adjust",
	protocol.OperationCreatePool:   "create_pool",
	protocol.OperationDeletePool:   "delete_pool",
	protocol.OperationOpenPool:     "open_pool",
	protocol.OperationClosePool:    "close_pool",
	protocol.OperationPlacePool:    "place_pool",
	protocol.OperationSchedulePool: "schedule_pool",
}

// metrics holds a server's Prometheus series. No label value comes from a request. Series on the hot
// path are resolved once, at first use, so that counting is one atomic addition.
type metrics struct {
	handler    fasthttp.RequestHandler
	responses  [len(operationNames)][len(refusals)]func() prometheus.Counter
	durations  []func() prometheus.Observer
	replays    prometheus.Counter
	rejections *prometheus.CounterVec
	// saleDurations are the durations of the routes that grant.
	saleDurations []func() prometheus.Observer
	// streamDuration has one sample for each group of calls that a stream read together.
	streamDuration                    func() prometheus.Observer
	startedAt                         time.Time
	shedCounts                        *shedCounts
	fullHandshakes, resumedHandshakes prometheus.Counter
}

// DurationBuckets are those of request durations, in seconds.
var DurationBuckets = []float64{0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5}

// NewProcessRegistry returns a registry with the series that nodes and proxies have in common.
func NewProcessRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	promauto.With(registry).NewGauge(prometheus.GaugeOpts{
		Name: "escrowd_build_info", Help: "1, with the version of this build.", ConstLabels: prometheus.Labels{"version": buildinfo.GetVersion()},
	}).Set(1)
	return registry
}

func newMetrics(collector nodeCollector, shedCounts *shedCounts) *metrics {
	registry := NewProcessRegistry()
	registry.MustRegister(collector, newDiskWriteCollector())
	factory := promauto.With(registry)
	metrics := &metrics{
		startedAt:  time.Now(),
		shedCounts: shedCounts,
		handler:    fasthttpadaptor.NewFastHTTPHandler(promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true})),
		replays:    factory.NewCounter(prometheus.CounterOpts{Name: "escrowd_replays_total", Help: "Answers that repeated a saved one."}),
		rejections: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "escrowd_rejections_total", Help: "Requests and batch items that were rejected before they reached a shard.",
		}, []string{"result"}),
	}
	metrics.rejections.WithLabelValues(formatResult(problemOverloaded)) // An alert needs a sample before the first rejection.
	shedCounts.registerMetrics(registry)
	handshakes := factory.NewCounterVec(prometheus.CounterOpts{Name: "escrowd_tls_handshakes_total", Help: "TLS handshakes with clients."}, []string{"resumed"})
	metrics.fullHandshakes, metrics.resumedHandshakes = handshakes.WithLabelValues("false"), handshakes.WithLabelValues("true")
	responses := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "escrowd_answers_total", Help: "Answers to clients, batch items included, by operation and result.",
	}, []string{"operation", "result"})
	for operation, operationName := range operationNames {
		for code, refusal := range refusals {
			metrics.responses[operation][code] = sync.OnceValue(func() prometheus.Counter {
				return responses.WithLabelValues(operationName, formatResult(refusal.problem))
			})
		}
	}
	durations := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "escrowd_http_request_duration_seconds", Help: "Time from the request header to the end of the response.",
		Buckets: DurationBuckets,
	}, []string{"method", "route"})
	for _, route := range routes {
		metrics.durations = append(metrics.durations, sync.OnceValue(func() prometheus.Observer {
			return durations.WithLabelValues(route.Method, route.Pattern)
		}))
		if route.Pattern == linestream.Path {
			metrics.streamDuration = metrics.durations[route.index]
		}
		if route.Pattern == "/v1/grants" || route.Pattern == "/v1/batch" || route.Pattern == linestream.Path {
			metrics.saleDurations = append(metrics.saleDurations, metrics.durations[route.index])
		}
	}
	return metrics
}

func formatResult(problem *Problem) string {
	if problem == nil {
		return "ok"
	}
	return cmp.Or(problem.reason, problem.code)
}

func (metrics *metrics) countResponse(operation protocol.Operation, response *protocol.Response) {
	metrics.responses[operation][response.Code]().Inc()
	if response.Replayed {
		metrics.replays.Inc()
	}
	if response.Code == protocol.CodeOverloaded {
		metrics.shedCounts[shedRequestLimit].Add(1)
	}
}

// countHandshake has the signature of tls.Config.VerifyConnection, and accepts every connection.
func (metrics *metrics) countHandshake(state tls.ConnectionState) error {
	if state.DidResume {
		metrics.resumedHandshakes.Inc()
	} else {
		metrics.fullHandshakes.Inc()
	}
	return nil
}

func (metrics *metrics) countRejection(problem *Problem) {
	metrics.rejections.WithLabelValues(formatResult(problem)).Inc()
}

func (metrics *metrics) observeDuration(route *Route, duration time.Duration) {
	metrics.durations[route.index]().Observe(duration.Seconds())
}

func (server *Server) handleMetrics(exchange *Exchange) { server.metrics.handler(exchange.http) }

// nodeCollector exports the backend's status at each scrape.
type nodeCollector struct {
	backend Backend
	// credentials is nil without TLS.
	credentials *credentials.Store
}

var wordBoundary = regexp.MustCompile(`([a-z0-9])([A-Z])`)

// Describe sends nothing, which makes the collector unchecked: the backend may not run yet.
func (nodeCollector) Describe(chan<- *prometheus.Desc) {}

func (collector nodeCollector) Collect(output chan<- prometheus.Metric) {
	status, cluster := collector.backend.GetStatus(), collector.backend.GetCluster()
	collector.collectHealth(output, cluster, &status)
	collectStorage(output, &status)
	for field, value := range reflect.ValueOf(status.Counters).Fields() {
		name := strings.ToLower(wordBoundary.ReplaceAllString(field.Name, "${1}_${2}"))
		description := prometheus.NewDesc("escrowd_"+name+"_total", "Count of "+strings.ReplaceAll(name, "_", " ")+".", nil, nil)
		output <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(value.Uint()))
	}
}
