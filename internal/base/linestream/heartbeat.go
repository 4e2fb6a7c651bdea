package linestream

import "context"

const (
	// HeartbeatHeader makes an export send HeartbeatByte for each round of reads without a line. Its reader can then tell a
	// filter that matches nothing from a stalled node.
	HeartbeatHeader = "Escrowd-Heartbeat"
	// HeartbeatByte occurs nowhere else in JSON Lines, whose strings escape it.
	HeartbeatByte = '\t'
)

type heartbeatObserverKey struct{}

// WithHeartbeatObserver returns a context whose export runs observeHeartbeat for the heartbeats that it reads.
func WithHeartbeatObserver(ctx context.Context, observeHeartbeat func()) context.Context {
	return context.WithValue(ctx, heartbeatObserverKey{}, observeHeartbeat)
}

// ReportHeartbeat runs the observer of ctx, if it has one.
func ReportHeartbeat(ctx context.Context) {
	if observeHeartbeat, isFound := ctx.Value(heartbeatObserverKey{}).(func()); isFound {
		observeHeartbeat()
	}
}
