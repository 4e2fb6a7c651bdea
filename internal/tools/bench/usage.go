package bench

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

const scrapeTimeout = 900 * time.Millisecond

// Indexes of the counters in Usage.
const (
	counterCPUSeconds = iota
	counterPeerMessages
	counterRebalanceMessages
	counterTransfers
	counterFsyncs
	counterElections
	counterDiskBytes
	counterCount
)

var counterMetrics = [counterCount]string{
	"process_cpu_seconds_total", "escrowd_peer_messages_sent_total", "escrowd_rebalance_messages_total",
	"escrowd_transfers_total", "escrowd_fsyncs_total", "escrowd_elections_total", "escrowd_disk_written_bytes_total",
}

// Usage is what a set of nodes used in one second.
type Usage struct {
	Counters [counterCount]float64
	// MemoryBytes is the sum, and MaxMemoryBytes the largest, of the nodes' resident memory.
	MemoryBytes, MaxMemoryBytes float64
	// MaxCores is the CPU usage of the busiest node.
	MaxCores float64
}

func (usage *Usage) add(other *Usage) {
	for index, value := range other.Counters {
		usage.Counters[index] += value
	}
	usage.MemoryBytes += other.MemoryBytes
	usage.MaxMemoryBytes = max(usage.MaxMemoryBytes, other.MaxMemoryBytes)
	usage.MaxCores = max(usage.MaxCores, other.MaxCores)
}

// addUsage adds the usage of one second to a series.
func addUsage(series []Usage, second int, usage *Usage) []Usage {
	series = append(series, make([]Usage, max(second+1-len(series), 0))...)
	series[second].add(usage)
	return series
}

// scrape is one reading of a node's cumulative counters.
type scrape struct {
	Usage
	processStart float64
}

// subtract returns the usage since the previous scrape. After a restart, that is everything that the
// new process has counted; what the old one did after its last scrape is lost.
func (current scrape) subtract(previous scrape) Usage {
	if current.processStart == previous.processStart && current.Counters[counterFsyncs] >= previous.Counters[counterFsyncs] {
		for index, value := range previous.Counters {
			current.Counters[index] -= value
		}
	}
	return current.Usage
}

// monitorUsage scrapes the part's nodes at every second of the traffic.
func (run *Run) monitorUsage(ctx context.Context) (series []Usage) {
	client := run.Cluster.newMonitorClient(scrapeTimeout)
	defer client.http.CloseIdleConnections()
	var mutex sync.Mutex
	var group sync.WaitGroup
	addresses := run.Cluster.listPartAddresses(run.Part)
	for index, address := range addresses {
		// Scrapes are staggered, so that they do not disturb the load all at once.
		offset := -startDelay * time.Duration(index) / time.Duration(len(addresses)) / 2
		group.Go(func() {
			var previous *scrape
			var previousAt time.Time
			for second := -1; run.sleepUntil(ctx, time.Duration(second+1)*time.Second+offset); second++ {
				current, err := client.scrapeNode(ctx, address)
				if err != nil {
					continue
				}
				if previous != nil {
					usage := current.subtract(*previous)
					usage.MaxCores = usage.Counters[counterCPUSeconds] / max(time.Since(previousAt).Seconds(), 1) // A scrape may have failed.
					mutex.Lock()
					series = addUsage(series, second, &usage)
					mutex.Unlock()
				}
				previous, previousAt = &current, time.Now()
			}
		})
	}
	group.Wait()
	return series
}

// ReadMetrics scrapes a node. getValue returns the sum of a metric's series.
func (cluster *Cluster) ReadMetrics(ctx context.Context, address string) (getValue func(name string) float64, err error) {
	client := cluster.newMonitorClient(scrapeTimeout)
	defer client.http.CloseIdleConnections()
	return client.readMetrics(ctx, address)
}

func (client *monitorClient) readMetrics(ctx context.Context, address string) (getValue func(name string) float64, err error) {
	err = client.getPage(ctx, address, "/metrics", func(response *http.Response) error {
		parser := expfmt.NewTextParser(model.UTF8Validation)
		families, err := parser.TextToMetricFamilies(response.Body)
		getValue = func(name string) (sum float64) {
			for _, metric := range families[name].GetMetric() {
				sum += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
			}
			return sum
		}
		return err
	})
	return getValue, err
}

func (client *monitorClient) scrapeNode(ctx context.Context, address string) (result scrape, err error) {
	getValue, err := client.readMetrics(ctx, address)
	if err != nil {
		return result, err
	}
	for index, name := range counterMetrics {
		result.Counters[index] = getValue(name)
	}
	result.MemoryBytes = getValue("process_resident_memory_bytes")
	result.MaxMemoryBytes, result.processStart = result.MemoryBytes, getValue("process_start_time_seconds")
	return result, nil
}
