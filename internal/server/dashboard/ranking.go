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
	// scoreHalfLife keeps a pool first among the idle ones after its peak.
	scoreHalfLife      = 30 * time.Second
	maxRankedPoolCount = 1000
	minScore           = 0.1
)

// poolRanking scores each pool with its decaying peak of requests per second.
type poolRanking struct {
	mutex     sync.Mutex
	scores    map[string]float64
	updatedAt time.Time
}

// rankPools orders pools by their current rates, and then by score.
func (ranking *poolRanking) rankPools(rates map[string]float64) []string {
	ranking.mutex.Lock()
	defer ranking.mutex.Unlock()
	decay := math.Exp2(-float64(time.Since(ranking.updatedAt)) / float64(scoreHalfLife))
	scores := maps.Clone(rates)
	for name, score := range ranking.scores {
		scores[name] = max(rates[name], score*decay)
	}
	names := slices.SortedFunc(maps.Keys(scores), func(left, right string) int {
		return cmp.Or(cmp.Compare(math.Round(rates[right]), math.Round(rates[left])), cmp.Compare(scores[right], scores[left]), cmp.Compare(left, right))
	})
	for _, name := range names[min(len(names), maxRankedPoolCount):] {
		delete(scores, name)
	}
	maps.DeleteFunc(scores, func(_ string, score float64) bool { return score < minScore })
	ranking.scores, ranking.updatedAt = scores, time.Now()
	return names
}

// forgetPools keeps deleted pools from occupying rows until their scores have decayed.
func (ranking *poolRanking) forgetPools(names []string) {
	ranking.mutex.Lock()
	defer ranking.mutex.Unlock()
	for _, name := range names {
		delete(ranking.scores, name)
	}
}
