package admission

import (
	"runtime"
	"slices"
	"sync"
	"time"
)

const (
	// MaxWait is below a caller's timeout of 1 s. A shorter wait makes waiting callers repeat more often, and a
	// refusal costs a quarter of a grant.
	MaxWait = 750 * time.Millisecond
	// roundBudgetPerThread is the number of requests that one round admits.
	roundBudgetPerThread = 128
	// Each class may use 1/reservedShareDivisor of a round before any higher class, so that none starves.
	reservedShareDivisor = 16
	// Queued reads get at most 1/readShareDivisor of a round beyond that, even if nothing else waits. A grant takes about four
	// rounds, so full rounds of reads would delay it several times over.
	readShareDivisor = 16
	// minOverloadWait is a few rounds, so that a short burst is no overload.
	minOverloadWait = 20 * time.Millisecond
	// roomPollInterval is the length of a round that admitted nothing because the backend had no room.
	roomPollInterval = time.Millisecond
)

// Queue admits a bounded number of requests per round, and makes the rest wait by class. A round lasts until the process has
// read every socket that was ready, so it follows the CPU, and a slow disk or peer does not lengthen it.
//
// Without it, an overload waits in the network poller, whose single queue also holds the peers' packets.
type Queue struct {
	getRoom         func(Class) int
	waitForRoundEnd func()
	waiterPool      sync.Pool

	mutex sync.Mutex
	// budget is what remains of roundBudget.
	budget, roundBudget int
	waiters             [classCount]waiterList
	// isDispatching is set while a goroutine runs dispatchRounds.
	isDispatching bool
}

// NewQueue returns an empty queue. getRoom returns how many more requests of a class the backend accepts, and must not block.
func NewQueue(getRoom func(Class) int, waitForRoundEnd func()) *Queue {
	queue := &Queue{getRoom: getRoom, waitForRoundEnd: waitForRoundEnd}
	queue.waiterPool.New = func() any { return &waiter{result: make(chan bool, 1)} }
	queue.refillBudget()
	return queue
}

// Admit returns when a request may start, or with isAdmitted=false after MaxWait.
// wait is 0 unless the request was queued.
func (queue *Queue) Admit(class Class) (isAdmitted bool, wait time.Duration) {
	queue.mutex.Lock()
	isAdmitted = queue.budget > 0 && !queue.hasWaitersUpTo(class) && queue.getRoom(class) > 0
	if !queue.isDispatching && (!isAdmitted || queue.budget < queue.roundBudget/2) {
		queue.isDispatching = true
		go queue.dispatchRounds()
	}
	if isAdmitted {
		queue.budget--
		queue.mutex.Unlock()
		return true, 0
	}
	queued := queue.waiterPool.Get().(*waiter)
	defer queue.waiterPool.Put(queued)
	queued.queuedAt = time.Now()
	queue.waiters[class].pushWaiter(queued)
	queue.mutex.Unlock()
	isAdmitted = <-queued.result
	return isAdmitted, time.Since(queued.queuedAt)
}

// IsOverloaded reports whether an order or a completion has been waiting for minOverloadWait.
func (queue *Queue) IsOverloaded() bool {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	return slices.ContainsFunc(queue.waiters[:ClassOrder+1], func(list waiterList) bool {
		return list.head != nil && time.Since(list.head.queuedAt) >= minOverloadWait
	})
}

func (queue *Queue) hasWaitersUpTo(class Class) bool {
	return slices.ContainsFunc(queue.waiters[:class+1], func(list waiterList) bool { return list.head != nil })
}

func (queue *Queue) refillBudget() {
	queue.roundBudget = roundBudgetPerThread * runtime.GOMAXPROCS(0)
	queue.budget = queue.roundBudget
}

func (queue *Queue) dispatchRounds() {
	for {
		queue.waitForRoundEnd()
		hasWaiters, hasAdmitted := queue.startRound()
		if !hasWaiters {
			return
		}
		if !hasAdmitted {
			time.Sleep(roomPollInterval)
		}
	}
}

func (queue *Queue) startRound() (hasWaiters, hasAdmitted bool) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.refillBudget()
	now, admittedCount := time.Now(), 0
	for class := range classCount {
		for list := &queue.waiters[class]; list.head != nil && now.Sub(list.head.queuedAt) >= MaxWait; {
			list.popWaiter().result <- false
		}
		admittedCount += queue.admitWaiters(class, min(queue.roundBudget/reservedShareDivisor, queue.getRoom(class)-admittedCount))
	}
	for class := Class(0); class < classCount && !hasWaiters; class++ {
		budget := queue.budget
		if class == ClassRead {
			budget = min(budget, queue.roundBudget/readShareDivisor)
		}
		admittedCount += queue.admitWaiters(class, min(budget, queue.getRoom(class)-admittedCount))
		hasWaiters = queue.waiters[class].head != nil
	}
	queue.isDispatching = hasWaiters
	return hasWaiters, admittedCount > 0
}

// admitWaiters admits up to maxCount waiters of class, oldest first.
func (queue *Queue) admitWaiters(class Class, maxCount int) (count int) {
	for list := &queue.waiters[class]; list.head != nil && count < maxCount; count++ {
		queue.budget--
		list.popWaiter().result <- true
	}
	return count
}

type waiter struct {
	next     *waiter
	queuedAt time.Time
	// result receives isAdmitted.
	result chan bool
}

// waiterList is first in, first out. tail is valid unless head is nil.
type waiterList struct{ head, tail *waiter }

func (list *waiterList) pushWaiter(added *waiter) {
	if list.head == nil {
		list.head = added
	} else {
		list.tail.next = added
	}
	list.tail = added
}

func (list *waiterList) popWaiter() *waiter {
	oldest := list.head
	list.head, oldest.next = oldest.next, nil
	return oldest
}
