// Package wakeup wakes a goroutine without blocking the sender.
package wakeup

// Channel wakes one goroutine. Its capacity is 1.
type Channel chan struct{}

// Signal never blocks.
func (channel Channel) Signal() {
	select {
	case channel <- struct{}{}:
	default:
	}
}
