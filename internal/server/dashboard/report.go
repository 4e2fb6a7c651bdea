package dashboard

import (
	"maps"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// ReportPath is the route at which every node serves its Report.
const ReportPath = "/dashboard/report"

// Report is what one node knows about itself. Its size does not depend on the number of nodes.
type Report struct {
	Node     string `json:"node"`
	IsReady  bool   `json:"ready"`
	Counters `json:",inline"`
	// Links is indexed by the peers' site.
	Links         []LinkSummary `json:"links"`
	LedShardCount int           `json:"led_shard_count"`
}

// Counters are cumulative since the node started.
type Counters struct {
	StartedAtMillis int64     `json:"started_at_ms"`
	UptimeSeconds   float64   `json:"uptime_s"`
	Responses       Responses `json:"answers"`
	// CallCount counts the grant and batch calls, and Waits is their cumulative histogram.
	CallCount float64      `json:"call_count"`
	Waits     []WaitBucket `json:"waits"`
}

// Responses holds the counts or rates of the responses to grant requests, replays included.
type Responses struct {
	Granted     float64 `json:"granted"`
	SoldOut     float64 `json:"sold_out"`
	Unavailable float64 `json:"unavailable"`
	Closed      float64 `json:"closed"`
}

// WaitBucket counts the calls that took at most BoundSeconds.
type WaitBucket struct {
	BoundSeconds float64 `json:"bound_s"`
	Count        float64 `json:"count"`
}

// LinkSummary counts node-to-node paths by state.
type LinkSummary struct {
	Direct      int `json:"direct"`
	Relayed     int `json:"relayed"`
	Unreachable int `json:"unreachable"`
	// RoundTripMillis is the least of the direct paths, or 0 if none has been measured.
	RoundTripMillis float64 `json:"rtt_ms"`
}

// MakeReport condenses a node's status.
func MakeReport(cluster *topology.Cluster, status *protocol.NodeStatus, isReady bool, counters Counters) Report {
	report := Report{Node: cluster.GetNode(status.Node).Name, IsReady: isReady, Counters: counters, Links: SummarizeLinks(cluster, status.Links)}
	for _, replica := range status.Replicas {
		if replica.IsLeader() {
			report.LedShardCount++
		}
	}
	return report
}

// SummarizeLinks returns one summary per site, by site index.
func SummarizeLinks(cluster *topology.Cluster, links []protocol.LinkStatus) []LinkSummary {
	summaries := make([]LinkSummary, len(cluster.Sites))
	for _, link := range links {
		switch summary := &summaries[link.Peer.GetSiteIndex()]; {
		case !link.Reachable:
			summary.Unreachable++
		case link.Relayed:
			summary.Relayed++
		default:
			summary.add(LinkSummary{Direct: 1, RoundTripMillis: float64(link.RoundTrip) / float64(time.Millisecond)})
		}
	}
	return summaries
}

func (summary *LinkSummary) add(other LinkSummary) {
	summary.Direct += other.Direct
	summary.Relayed += other.Relayed
	summary.Unreachable += other.Unreachable
	if other.RoundTripMillis > 0 && (summary.RoundTripMillis == 0 || other.RoundTripMillis < summary.RoundTripMillis) {
		summary.RoundTripMillis = other.RoundTripMillis
	}
}

// rates sums the per-second increases of Counters over nodes.
type rates struct {
	responses Responses
	calls     float64
	// waits maps a bucket's bound to its rate.
	waits map[float64]float64
}

// addInterval adds one node's rates between two of its reports.
func (sum *rates) addInterval(previous, current *Counters) {
	seconds := current.UptimeSeconds - previous.UptimeSeconds
	sum.responses.Granted += (current.Responses.Granted - previous.Responses.Granted) / seconds
	sum.responses.SoldOut += (current.Responses.SoldOut - previous.Responses.SoldOut) / seconds
	sum.responses.Unavailable += (current.Responses.Unavailable - previous.Responses.Unavailable) / seconds
	sum.responses.Closed += (current.Responses.Closed - previous.Responses.Closed) / seconds
	sum.calls += (current.CallCount - previous.CallCount) / seconds
	if sum.waits == nil {
		sum.waits = map[float64]float64{}
	}
	for index, bucket := range current.Waits {
		sum.waits[bucket.BoundSeconds] += (bucket.Count - previous.Waits[index].Count) / seconds
	}
}

// Wait locates a quantile in the histogram.
type Wait struct {
	BoundMillis float64 `json:"bound_ms"`
	// ExceedsBound is set if the quantile lies above the last bucket, and not within BoundMillis.
	ExceedsBound bool `json:"exceeds_bound"`
}

// findWait returns nil if there were no calls.
func (sum *rates) findWait(quantile float64) (wait *Wait) {
	if sum.calls == 0 {
		return nil
	}
	for _, bound := range slices.Sorted(maps.Keys(sum.waits)) {
		if wait = (&Wait{bound * 1000, sum.waits[bound] < quantile*sum.calls}); !wait.ExceedsBound {
			break
		}
	}
	return wait
}
