package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/valyala/fasthttp"
	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/tools/bench"
	"github.com/escrowd/escrowd/internal/tools/loadgen"
)

// sendCall reports false for a 503 or an incomplete status, and returns an error for a wrong response.
type sendCall func(address string) (isServed bool, err error)

type phase struct {
	name      string
	addresses []string
	rate      int
	send      sendCall
}

type load struct {
	cluster *bench.Cluster
	nodes   []string
	http    fasthttp.Client
	// sentUnits counts the grant requests of each pool.
	sentUnits []atomic.Int64
}

func newLoad(cluster *bench.Cluster) *load {
	load := &load{cluster: cluster, http: fasthttp.Client{MaxConnsPerHost: 1024, MaxConnWaitTimeout: time.Minute}, sentUnits: make([]atomic.Int64, *poolCount)}
	for siteIndex := range cluster.Cluster.Sites {
		load.nodes = append(load.nodes, cluster.ListAddresses(siteIndex)...)
	}
	return load
}

// drawPool approximates a Zipf distribution with exponent 0.8.
func drawPool() int { return int(math.Pow(rand.Float64(), 5) * float64(*poolCount)) }

func (load *load) checkHealth(address string) (bool, error) {
	status, _, err := load.http.Get(nil, "http://"+address+"/healthz")
	return status == http.StatusOK, err
}

func (load *load) readStatus(address string) (bool, error) {
	index := drawPool()
	status, body, err := load.http.Get(nil, "http://"+address+"/v1/pools/"+formatPoolName(index))
	if err != nil || status == http.StatusServiceUnavailable {
		return false, err
	}
	var pool client.Pool
	if json.Unmarshal(body, &pool) != nil || pool.Name != formatPoolName(index) || pool.Limit != poolLimit || pool.Allocated > load.sentUnits[index].Load() {
		return false, fmt.Errorf("a read of pool=%s returned status=%d and body=%s", formatPoolName(index), status, body)
	}
	return pool.Complete, nil
}

// buyUnit draws its pool uniformly, which changes the most rows and sells none out.
func (load *load) buyUnit(address string) (bool, error) {
	request, response, index := fasthttp.AcquireRequest(), fasthttp.AcquireResponse(), rand.IntN(*poolCount)
	defer fasthttp.ReleaseRequest(request)
	defer fasthttp.ReleaseResponse(response)
	site := load.cluster.Cluster.Sites[slices.Index(load.nodes, address) / *nodesPerSite].Name
	load.sentUnits[index].Add(1)
	request.Header.SetMethod(http.MethodPost)
	request.Header.SetContentType("application/json")
	request.SetRequestURI("http://" + address + "/v1/grants")
	request.SetBodyString(fmt.Sprintf(`{"id":"@%s/8~%s:%d","pool":%[2]q,"quantity":1}`, site, formatPoolName(index), rand.Uint64()))
	err := load.http.Do(request, response)
	if status := response.StatusCode(); err == nil && status != http.StatusCreated && status != http.StatusServiceUnavailable {
		err = fmt.Errorf("a grant returned status=%d and body=%s", status, response.Body())
	}
	return response.StatusCode() == http.StatusCreated, err
}

// sendCalls is open loop. A call that was not served has an infinite wait.
func (current phase) sendCalls(waits *loadgen.Histogram) error {
	var group errgroup.Group
	var mutex sync.Mutex
	startedAt := time.Now()
	for index := range int(phaseDuration.Seconds() * float64(current.rate)) {
		arrival := startedAt.Add(time.Duration(index) * time.Second / time.Duration(current.rate))
		time.Sleep(time.Until(arrival))
		group.Go(func() error {
			isServed, err := current.send(current.addresses[index%len(current.addresses)])
			wait := time.Since(arrival)
			if !isServed {
				wait = loadgen.InfiniteWait
			}
			mutex.Lock()
			defer mutex.Unlock()
			waits.Record(wait)
			return err
		})
	}
	return group.Wait()
}

func (load *load) readUsage(ctx context.Context, addresses []string) (cpuSeconds, messageCount float64, err error) {
	for _, address := range addresses {
		getValue, err := load.cluster.ReadMetrics(ctx, address)
		if err != nil {
			return 0, 0, err
		}
		cpuSeconds, messageCount = cpuSeconds+getValue("process_cpu_seconds_total"), messageCount+getValue("escrowd_peer_messages_sent_total")
	}
	return cpuSeconds, messageCount, nil
}

// runPhase prints the cores and the messages of the processes at the phase's addresses.
func (load *load) runPhase(ctx context.Context, current phase) error {
	startedAt := time.Now()
	initialCPU, initialMessages, err := load.readUsage(ctx, current.addresses)
	if err != nil {
		return err
	}
	var reads, grants loadgen.Histogram
	var group errgroup.Group
	group.Go(func() error { return current.sendCalls(&reads) })
	group.Go(func() error { return phase{"grants", load.nodes, *readRate / 30, load.buyUnit}.sendCalls(&grants) })
	if err := group.Wait(); err != nil {
		return err
	}
	seconds := time.Since(startedAt).Seconds()
	cpu, messages, err := load.readUsage(ctx, current.addresses)
	fmt.Printf("%s: rate=%d cores=%.2f messages/s=%.0f p50=%s unserved=%d grant_p99=%s\n", current.name, current.rate, (cpu-initialCPU)/seconds,
		(messages-initialMessages)/seconds, formatWait(reads.GetPercentile(50)), reads.UnansweredCount, formatWait(grants.GetPercentile(99)))
	return err
}

func formatWait(wait time.Duration) string {
	if wait == loadgen.InfiniteWait {
		return "inf"
	}
	return fmt.Sprintf("%.2fms", wait.Seconds()*1000)
}

func (load *load) timeLists(query string, expectedCount int) error {
	var waits []string
	for range 5 {
		time.Sleep(150 * time.Millisecond) // No list shares the body of the previous one.
		startedAt := time.Now()
		_, body, err := load.http.Get(nil, "http://"+load.nodes[0]+"/v1/pools"+query)
		waits = append(waits, formatWait(time.Since(startedAt)))
		var page struct {
			Pools    []struct{} `json:"pools"`
			Complete bool       `json:"complete"`
		}
		if err != nil || json.Unmarshal(body, &page) != nil || !page.Complete || len(page.Pools) != expectedCount {
			return errors.Join(err, fmt.Errorf("a list has complete=%t and %d pools, expected %d", page.Complete, len(page.Pools), expectedCount))
		}
	}
	fmt.Printf("list of %d: %v\n", expectedCount, waits)
	return nil
}
