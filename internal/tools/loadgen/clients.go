package loadgen

import (
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/tools/workload"
)

const maxConcurrentStarts = 16

// startPerSite calls start count times for each site that has attempts. The result is indexed by site.
func startPerSite[T any](siteRates []float64, count int, start func(siteIndex int) (T, error)) ([][]T, error) {
	var group errgroup.Group
	group.SetLimit(maxConcurrentStarts)
	started := make([][]T, len(siteRates))
	for siteIndex, rate := range siteRates {
		if rate > 0 {
			started[siteIndex] = make([]T, count)
		}
		for index := range started[siteIndex] {
			group.Go(func() (err error) {
				started[siteIndex][index], err = start(siteIndex)
				return err
			})
		}
	}
	return started, group.Wait()
}

// readUnusedIDs makes a client open the connections that its ids of idKind will use.
func readUnusedIDs(site *topology.Site, idKind string, readID func(id string)) {
	shardCount := site.ShardCount
	if idKind != IDsHashed {
		shardCount = site.GetBrokerCount()
	}
	var group sync.WaitGroup
	for index := range shardCount {
		group.Go(func() { readID(fmt.Sprintf("@%s/%d:warm-up", site.Name, index)) })
	}
	group.Wait()
}

// selectClient returns the client that sends all of an attempt's requests. Any other would send a duplicate to the
// same node. A hash keeps each client's arrivals Poisson.
func selectClient[T any](clientsBySite [][]T, attempt *workload.Attempt) T {
	var sequence [8]byte
	binary.LittleEndian.PutUint64(sequence[:], attempt.Sequence)
	clients := clientsBySite[attempt.Site]
	return clients[xxhash.Sum64(sequence[:])%uint64(len(clients))]
}
