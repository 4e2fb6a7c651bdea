// Package admission decides which work a server starts when it cannot start all of it. See journal/admission-queue.md.
package admission

// Class is a kind of work. An overloaded server sheds the higher values first.
type Class uint8

// Classes.
const (
	ClassCompletion Class = iota // A confirm, extension, release or cancel.
	ClassOrder                   // A grant, or any other write of a seller.
	ClassControl                 // Health checks, monitoring, discovery and administration.
	ClassRead                    // Any other read, and requests that are rejected.
	classCount
)

// GetItemClass returns the class of a batch item or a stream's call, given its member op.
func GetItemClass(operation string) Class {
	switch operation {
	case "confirm", "extend", "release", "cancel":
		return ClassCompletion
	case "get":
		return ClassRead
	default:
		return ClassOrder
	}
}

// minCompletionReserve exceeds the orders that one batch, or one read of a stream, can add beyond their limit.
const minCompletionReserve = 2048

// ScaleLimit returns the number of calls in progress at which the class is shed, if orders are shed at orderLimit.
func (class Class) ScaleLimit(orderLimit int) int {
	switch class {
	case ClassCompletion:
		return orderLimit + max(orderLimit/2, minCompletionReserve)
	case ClassRead:
		return orderLimit - orderLimit/4
	default:
		return orderLimit
	}
}
