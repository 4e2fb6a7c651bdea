package linestream

import "context"

type parkingObserverKey struct{}

// WithParkingObserver returns a context whose call runs observeParking each time that a node reports, with status 102, that the
// call waits. observeParking must not block.
func WithParkingObserver(ctx context.Context, observeParking func()) context.Context {
	return context.WithValue(ctx, parkingObserverKey{}, observeParking)
}

// ReportParking runs the observer of ctx, if it has one.
func ReportParking(ctx context.Context) {
	if observeParking, isFound := ctx.Value(parkingObserverKey{}).(func()); isFound {
		observeParking()
	}
}
