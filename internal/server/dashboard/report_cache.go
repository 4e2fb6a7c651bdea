package dashboard

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/escrowd/escrowd/internal/base/resolver"
	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const (
	// minRoundInterval is just below the page's polling interval.
	minRoundInterval = 900 * time.Millisecond
	// roundTimeout bounds a caller's wait. A slower report is used by the next round.
	roundTimeout = 500 * time.Millisecond
	// responseTimeout is the age of a pending request at which its node counts as unresponsive.
	responseTimeout = 1200 * time.Millisecond
	// fetchTimeout is long so that a paused node's accept queue fills slowly.
	fetchTimeout = 10 * time.Second
	// maxRateInterval keeps an average over a long gap from being shown as a current rate.
	maxRateInterval = 5 * time.Second
	maxReportSize   = 1 << 20
)

// reportCache reads every node's Report from its client address, with at most one request per node
// in flight. The peer network would hide exactly the nodes that a cut makes interesting.
type reportCache struct {
	credentials *credentials.Store

	mutex          sync.Mutex
	sources        map[string]*reportSource
	roundStartedAt time.Time
	roundDone      <-chan struct{}
	// warmUpEnd is the earliest start of the second round after an idle period.
	warmUpEnd time.Time
}

// reportSource is the connection to one node, and its latest reports.
type reportSource struct {
	transport *http.Transport
	// requestedAt is zero unless a request is in flight.
	requestedAt       time.Time
	receivedAt        time.Time
	previous, current *Report
	err               error
}

// observation is the current knowledge of one node.
type observation struct {
	// report is nil if the node is unresponsive, or if err is set.
	report *Report
	// previous is nil unless it is a valid base for rates.
	previous *Report
	err      error
}

// observeNodes returns an observation for each node name. authorization is the caller's verified
// header, which every node of the cluster accepts.
func (cache *reportCache) observeNodes(cluster *topology.Cluster, authorization string) map[string]observation {
	done, warmUpEnd := cache.startRound(cluster, authorization)
	if delay := time.Until(warmUpEnd); delay > 0 {
		time.Sleep(delay)
		done, _ = cache.startRound(cluster, authorization)
	}
	<-done
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	observations := make(map[string]observation, len(cache.sources))
	for name, source := range cache.sources {
		observations[name] = source.getObservation(time.Now())
	}
	return observations
}

// startRound starts a round unless one is recent. done closes when that round has ended or reached roundTimeout.
func (cache *reportCache) startRound(cluster *topology.Cluster, authorization string) (done <-chan struct{}, warmUpEnd time.Time) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	now := time.Now()
	if now.Sub(cache.roundStartedAt) < minRoundInterval {
		return cache.roundDone, cache.warmUpEnd
	}
	// Behind a balancer each poll reaches another node, which then has no base for rates.
	if now.Sub(cache.roundStartedAt) >= maxRateInterval-roundTimeout {
		cache.warmUpEnd = now.Add(minRoundInterval)
	}
	round, endRound := context.WithTimeout(context.Background(), roundTimeout)
	cache.roundStartedAt, cache.roundDone = now, round.Done()
	var fetches sync.WaitGroup
	for siteIndex, site := range cluster.Sites {
		for _, node := range site.Nodes {
			if node.IsRemoved() {
				continue
			}
			source := cache.getSource(node.Name)
			if !source.requestedAt.IsZero() {
				continue
			}
			source.requestedAt = now
			fetches.Go(func() {
				report, err := fetchReport(source.transport, cache.formatURL(&node)+ReportPath, authorization)
				if err == nil && (report.Node != node.Name || len(report.Links) <= siteIndex) {
					report, err = nil, fmt.Errorf("got a report of node=%q with site_count=%d", report.Node, len(report.Links))
				}
				cache.mutex.Lock()
				defer cache.mutex.Unlock()
				source.previous, source.current, source.err = source.current, report, err
				source.requestedAt, source.receivedAt = time.Time{}, time.Now()
			})
		}
	}
	go func() {
		fetches.Wait()
		endRound()
	}()
	return cache.roundDone, cache.warmUpEnd
}

// getSource requires the mutex.
func (cache *reportCache) getSource(nodeName string) *reportSource {
	source := cache.sources[nodeName]
	if source == nil {
		dialer := &resolver.Dialer{Timeout: fetchTimeout}
		source = &reportSource{transport: &http.Transport{DialContext: dialer.DialContext, IdleConnTimeout: fetchTimeout}}
		// Each connection takes a new configuration, which follows a replaced certificate authority.
		source.transport.DialTLSContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			return dialer.DialTLS(ctx, network, address, cache.credentials.GetPeerConfig(nodeName))
		}
		cache.sources[nodeName] = source
	}
	return source
}

func (cache *reportCache) formatURL(node *topology.Node) string {
	if cache.credentials != nil {
		return "https://" + node.ClientAddress
	}
	return "http://" + node.ClientAddress
}

func fetchReport(transport *http.Transport, url, authorization string) (*Report, error) {
	request, err := http.NewRequest(http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", authorization)
	client := http.Client{
		Transport: transport, Timeout: fetchTimeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s returned status=%d", url, response.StatusCode)
	}
	var report Report
	if err := json.UnmarshalRead(io.LimitReader(response.Body, maxReportSize), &report); err != nil {
		return nil, fmt.Errorf("GET %s: %w", url, err)
	}
	return &report, nil
}

func (source *reportSource) getObservation(now time.Time) observation {
	isOverdue := !source.requestedAt.IsZero() && now.Sub(source.requestedAt) > responseTimeout
	if source.current == nil || isOverdue || now.Sub(source.receivedAt) > maxRateInterval {
		return observation{err: source.err}
	}
	result, previous, current := observation{report: source.current}, source.previous, source.current
	if previous != nil && previous.StartedAtMillis == current.StartedAtMillis && len(previous.Waits) == len(current.Waits) {
		if seconds := current.UptimeSeconds - previous.UptimeSeconds; seconds > 0 && seconds <= maxRateInterval.Seconds() {
			result.previous = previous
		}
	}
	return result
}
