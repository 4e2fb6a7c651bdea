package protocol

import "time"

//go:generate go tool msgp -file known_until.go -io=false -tests=false
//msgp:vartuple CopyAge KnownUntilLimit

// CopyAge is the time since a holder or a retired replica last had all that its leader had committed, on that node's monotonic clock.
type CopyAge struct {
	ID  CopyID
	Age time.Duration
}

// KnownUntilLimit is what a recovery knows about a log besides the times of its records, which come from the clocks of
// the lost machines. Its times are from the operator's clock. The zero value limits nothing. It is stored on disk.
type KnownUntilLimit struct {
	// IsUnknown says that the log may continue after a rollback, so that writes from before its end may be lost.
	IsUnknown bool
	// CompleteAtMillis, unless it is 0, is a time before which the log has every commit.
	CompleteAtMillis int64
	// InheritedAtMillis is later than every write of the log.
	InheritedAtMillis int64
}

// LimitTime returns the time after which commits may be lost, or 0 if that is unknown, given that of the last record.
func (limit KnownUntilLimit) LimitTime(recordMillis int64) int64 {
	switch {
	case limit.IsUnknown:
		return 0
	case limit.CompleteAtMillis != 0:
		return min(recordMillis, limit.CompleteAtMillis)
	case limit.InheritedAtMillis != 0 && recordMillis > limit.InheritedAtMillis:
		return 0
	}
	return recordMillis
}
