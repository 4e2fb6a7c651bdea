package dashboard

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// scoreHalfLife keeps rows from swapping with each reading, and keeps a pool first after its rush.
	scoreHalfLife      = 30 * time.Second
	maxRankedPoolCount = 1000
)

// poolRanking scores each pool with its decaying peak of requests per second.
type poolRanking struct {
	mutex     sync.Mutex
	scores    map[string]float64
	updatedAt time.Time
}

// rankPools takes ownership of the current rates, and returns the busiest pool first.
func (ranking *poolRanking) rankPools(rates map[string]float64) []string {
	ranking.mutex.Lock()
	defer ranking.mutex.Unlock()
	decay := math.Exp2(-float64(time.Since(ranking.updatedAt)) / float64(scoreHalfLife))
	for name, score := range ranking.scores {
		rates[name] = max(rates[name], score*decay)
	}
	names := slices.SortedFunc(maps.Keys(rates), func(left, right string) int {
		return cmp.Or(cmp.Compare(rates[right], rates[left]), cmp.Compare(left, right))
	})
	for _, name := range names[min(len(names), maxRankedPoolCount):] {
		delete(rates, name)
	}
	ranking.scores, ranking.updatedAt = rates, time.Now()
	return names
}
