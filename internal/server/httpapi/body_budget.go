package httpapi

import (
	"container/list"
	"net"
	"sync"
	"time"
)

const (
	// maxBufferedBytes bounds the sum of the bodies in progress that exceed smallBodySize.
	maxBufferedBytes = 32 << 20
	// minEvictionAge keeps a burst of fast uploads from evicting each other.
	minEvictionAge = 500 * time.Millisecond
)

// upload is one body's share of a bodyBudget. Only the budget's methods use its fields.
type upload struct {
	conn          net.Conn
	startedAt     time.Time
	reservedBytes int
	// element is nil unless the body is still arriving.
	element   *list.Element
	isEvicted bool
}

// bodyBudget divides maxBufferedBytes between request bodies. When it is exhausted, the uploads that have been
// arriving for longest lose their share, so a stalled or slow client cannot block another.
type bodyBudget struct {
	mutex         sync.Mutex
	reservedBytes int
	// arriving holds *upload, oldest first.
	arriving list.List
}

// growReservation raises the share of target to size bytes, or reports false.
func (budget *bodyBudget) growReservation(target *upload, size int) bool {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	if target.isEvicted {
		return false
	}
	if target.element == nil {
		target.startedAt, target.element = time.Now(), budget.arriving.PushBack(target)
	}
	for budget.reservedBytes+size-target.reservedBytes > maxBufferedBytes {
		oldest := budget.arriving.Front().Value.(*upload)
		if oldest == target || time.Since(oldest.startedAt) < minEvictionAge {
			return false
		}
		budget.arriving.Remove(oldest.element)
		budget.setReservation(oldest, 0)
		oldest.element, oldest.isEvicted = nil, true
		_ = oldest.conn.SetReadDeadline(time.Now()) // Fails only if the read has failed too.
	}
	budget.setReservation(target, size)
	return true
}

// finishUpload makes target exempt from eviction, and reports whether it has been evicted already.
func (budget *bodyBudget) finishUpload(target *upload) (isEvicted bool) {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	if target.element != nil {
		budget.arriving.Remove(target.element)
		target.element = nil
	}
	return target.isEvicted
}

func (budget *bodyBudget) releaseReservation(target *upload) {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	budget.setReservation(target, 0)
}

func (budget *bodyBudget) setReservation(target *upload, size int) {
	budget.reservedBytes += size - target.reservedBytes
	target.reservedBytes = size
}
