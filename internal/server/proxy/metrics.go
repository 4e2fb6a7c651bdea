package proxy

import (
	"cmp"
	"errors"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/escrowd/escrowd/api"
	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/server/httpapi"
)

// metrics holds the proxy's Prometheus series. Their names differ from a node's, so that a sum counts no call twice.
// No label value comes from a request.
type metrics struct {
	registry                *prometheus.Registry
	responses, results, ids *prometheus.CounterVec
	durations               *prometheus.HistogramVec
	callsInProgress         *prometheus.GaugeVec
}

func newMetrics(proxy *Proxy) *metrics {
	registry := httpapi.NewProcessRegistry()
	factory := promauto.With(registry)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "escrowd_proxy_ready", Help: "1 while /readyz responds with 200."}, func() float64 {
		if proxy.readiness.getError() != nil {
			return 0
		}
		return 1
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "escrowd_proxy_tokens", Help: "Tokens that have a client."},
		func() float64 { return float64(proxy.upstreams.countUpstreams()) })
	return &metrics{
		registry: registry,
		responses: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "escrowd_proxy_responses_total", Help: "HTTP responses to callers.",
		}, []string{"method", "route", "status"}),
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "escrowd_proxy_request_duration_seconds", Help: "Time from the request header to the end of the response.", Buckets: httpapi.DurationBuckets,
		}, []string{"method", "route"}),
		results: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "escrowd_proxy_results_total", Help: "Results of calls to the cluster after all retries, batch items included.",
		}, []string{"operation", "home_site", "result"}),
		ids: factory.NewCounterVec(prometheus.CounterOpts{Name: "escrowd_proxy_ids_total", Help: "Ids made."}, []string{"home_site"}),
		callsInProgress: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "escrowd_proxy_calls_in_progress", Help: "Calls on grants that wait for a node, batch items included.",
		}, []string{"home_site"}),
	}
}

func (metrics *metrics) observeResponse(method, route string, status int, duration time.Duration) {
	metrics.responses.WithLabelValues(method, route, strconv.Itoa(status)).Inc()
	metrics.durations.WithLabelValues(method, route).Observe(duration.Seconds())
}

// recordResult counts the result of a client's call, and logs it if the call is undecided or its token was refused.
func (proxy *Proxy) recordResult(operation, homeSite string, err error) {
	result := "ok"
	if err != nil {
		result = "no_response"
		problem, isProblem := errors.AsType[*client.Error](err)
		if isProblem {
			result = cmp.Or(problem.Reason, problem.Code)
		}
		if !isProblem || problem.Is(client.ErrUnavailable) || problem.Is(client.ErrUnexpectedResponse) || api.IsTokenRefusal(problem.Status) {
			proxy.failures.addFailure(failureKind{operation, homeSite, result}, err)
		}
	}
	proxy.metrics.results.WithLabelValues(operation, homeSite, result).Inc()
}
