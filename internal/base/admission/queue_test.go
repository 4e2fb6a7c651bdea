package admission

import (
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/escrowd/escrowd/internal/testing/fakeclock"
)

const roundDuration = 10 * time.Millisecond

// model is a queue on one thread, whose rounds last roundDuration of virtual time.
type model struct {
	*Queue
	orderRoom                     atomic.Int64
	admittedCounts, refusedCounts [classCount]atomic.Int64
}

func runModel(t *testing.T, test func(*testing.T, *model)) {
	fakeclock.RunTest(t, func(t *testing.T) {
		model := &model{}
		model.orderRoom.Store(math.MaxInt)
		model.Queue = NewQueue(func(class Class) int {
			if class == ClassOrder {
				return int(model.orderRoom.Load())
			}
			return math.MaxInt
		}, func() { time.Sleep(roundDuration) })
		test(t, model)
		time.Sleep(2 * MaxWait)
	})
}

func (model *model) startRequests(class Class, count int) {
	for range count {
		go func() {
			if isAdmitted, _ := model.Admit(class); isAdmitted {
				model.admittedCounts[class].Add(1)
			} else {
				model.refusedCounts[class].Add(1)
			}
		}()
	}
	synctest.Wait()
}

func assertCountsAfter(t *testing.T, delay time.Duration, counts *[classCount]atomic.Int64, expected [classCount]int64) {
	t.Helper()
	time.Sleep(delay)
	synctest.Wait()
	for class := range classCount {
		if count := counts[class].Swap(0); count != expected[class] {
			t.Errorf("class=%d has count=%d, expected %d", class, count, expected[class])
		}
	}
}

func TestRoundsAdmitByClassAndStarveNone(t *testing.T) {
	runModel(t, func(t *testing.T, model *model) {
		model.startRequests(ClassRead, 1000)
		model.startRequests(ClassControl, 9)
		model.startRequests(ClassOrder, 200)
		model.startRequests(ClassCompletion, 150)
		assertCountsAfter(t, 0, &model.admittedCounts, [...]int64{0, 0, 0, 128})
		for _, expected := range [][classCount]int64{{104, 8, 8, 8}, {46, 73, 1, 8}, {0, 119, 0, 9}, {0, 0, 0, 16}} {
			assertCountsAfter(t, roundDuration, &model.admittedCounts, expected)
		}
		if model.IsOverloaded() {
			t.Error("waiting reads count as an overload, which would delay the connections of sellers")
		}
	})
}

func TestOrdersWaitForRoomUntilMaxWait(t *testing.T) {
	runModel(t, func(t *testing.T, model *model) {
		model.orderRoom.Store(0)
		model.startRequests(ClassOrder, 10)
		model.startRequests(ClassCompletion, 10)
		model.startRequests(ClassRead, 10)
		assertCountsAfter(t, 0, &model.admittedCounts, [classCount]int64{ClassCompletion: 10})
		model.orderRoom.Store(3)
		assertCountsAfter(t, roundDuration, &model.admittedCounts, [classCount]int64{ClassOrder: 3, ClassRead: 8})
		model.orderRoom.Store(0)
		assertCountsAfter(t, MaxWait-2*roundDuration, &model.refusedCounts, [classCount]int64{})
		if !model.IsOverloaded() {
			t.Error("waiting orders do not count as an overload")
		}
		assertCountsAfter(t, 3*roundDuration, &model.refusedCounts, [classCount]int64{ClassOrder: 7})
	})
}

func TestModerateLoadNeverWaits(t *testing.T) {
	runModel(t, func(t *testing.T, model *model) {
		for index := range 5000 {
			if isAdmitted, wait := model.Admit(Class(index) % classCount); !isAdmitted || wait > 0 {
				t.Fatalf("request index=%d has isAdmitted=%t and wait=%v", index, isAdmitted, wait)
			}
			time.Sleep(roundDuration / 50)
		}
	})
}

// BenchmarkAdmitWithoutOverload includes the goroutine that starts each round, but not the system calls of its barrier.
func BenchmarkAdmitWithoutOverload(b *testing.B) {
	queue := NewQueue(func(Class) int { return math.MaxInt }, func() {})
	for b.Loop() {
		queue.Admit(ClassOrder)
	}
}
