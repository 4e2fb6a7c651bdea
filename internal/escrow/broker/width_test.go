package broker

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/affinity"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

type delayedWidthHint struct {
	arrivesAt          time.Duration
	clientIndex, width int
}

// widthModel is one pool's broker in a site of 200 shards, and 40 clients that learn the width only from its results.
type widthModel struct {
	estimator    widthEstimator
	random       *rand.Rand
	now, latency time.Duration
	clientWidths [40]int
	hints        []delayedWidthHint
	peakWidth    int
}

func newWidthModel(seed uint64, latency time.Duration) *widthModel {
	cluster := &topology.Cluster{Sites: []topology.Site{{ShardCount: 200, BrokerCount: 40}}}
	return &widthModel{
		estimator: newWidthEstimator(cluster, cluster.GetBroker("pool", 0), "pool"),
		random:    rand.New(rand.NewPCG(seed, 0)), now: time.Minute, latency: latency,
	}
}

func (model *widthModel) sendAttempts(rate float64, duration time.Duration) {
	for end := model.now + duration; model.now < end; model.now += time.Duration(model.random.ExpFloat64() / rate * float64(time.Second)) {
		for ; len(model.hints) > 0 && model.hints[0].arrivesAt <= model.now; model.hints = model.hints[1:] {
			model.clientWidths[model.hints[0].clientIndex] = model.hints[0].width
		}
		if clientIndex := model.random.IntN(len(model.clientWidths)); model.random.IntN(max(model.clientWidths[clientIndex], 1)) == 0 {
			model.estimator.recordAttempt(model.now)
			width := int(model.estimator.getHint(model.now))
			model.hints, model.peakWidth = append(model.hints, delayedWidthHint{model.now + model.latency, clientIndex, width}), max(model.peakWidth, width)
		}
	}
}

func TestSurgeWidensEveryClientWithinMilliseconds(t *testing.T) {
	for seed := range uint64(50) {
		model := newWidthModel(seed, 5*time.Millisecond)
		model.sendAttempts(13_000, 50*time.Millisecond)
		for clientIndex, width := range model.clientWidths {
			if width < 10 {
				t.Fatalf("seed=%d: client=%d has width=%d after 50 ms at 13,000 attempts/s, expected at least 10", seed, clientIndex, width)
			}
		}
	}
}

func TestWidthFollowsRateWithoutOvershoot(t *testing.T) {
	for _, test := range []struct{ rate, minHint, maxHint int }{{400, 0, 0}, {2000, 3, 5}, {13_000, 17, 28}, {60_000, 75, 130}, {200_000, 200, 200}} {
		for seed := range uint64(10) {
			model := newWidthModel(seed, time.Duration(1+3*seed)*time.Millisecond)
			model.sendAttempts(float64(test.rate), 3*time.Second)
			if hint := int(model.estimator.getHint(model.now)); hint < test.minHint || model.peakWidth > test.maxHint {
				t.Errorf("seed=%d: hint=%d and peakWidth=%d, expected %+v", seed, hint, model.peakWidth, test)
			}
		}
	}
}

func TestWidthHalvesAfterSurge(t *testing.T) {
	for _, laterRate := range []float64{20, 300} {
		model := newWidthModel(1, 5*time.Millisecond)
		model.sendAttempts(13_000, time.Second)
		for expected := model.estimator.getHint(model.now) / 2; expected > 0; expected /= 2 {
			model.sendAttempts(laterRate, affinity.WidthHalfLife)
			if width := max(model.estimator.getHint(model.now), 1); width != expected {
				t.Fatalf("laterRate=%v: width=%d, expected %d", laterRate, width, expected)
			}
		}
	}
}

func TestOneBatchWidensOnlyAtFirstRanksAndOnlyToBrokers(t *testing.T) {
	cluster := &topology.Cluster{Sites: []topology.Site{{ShardCount: 200, BrokerCount: 10}}}
	for rank, expected := range []uint16{10, 10, 10, 0} {
		estimator := newWidthEstimator(cluster, cluster.GetPoolShard("pool", 0, rank), "pool")
		for range 10_000 {
			estimator.recordAttempt(time.Minute)
		}
		if hint := estimator.getHint(time.Minute); hint != expected {
			t.Errorf("rank=%d: hint=%d, expected %d", rank, hint, expected)
		}
	}
}
