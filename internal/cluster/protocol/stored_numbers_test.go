package protocol

import "testing"

func assertNumberedFrom[Enum ~uint8](t *testing.T, first Enum, values ...Enum) {
	t.Helper()
	for index, value := range values {
		if expected := first + Enum(index); value != expected {
			t.Errorf("%T at index=%d has number=%d, but released data directories store %d", value, index, value, expected)
		}
	}
}

func TestStoredNumbersAreThoseOfReleasedFormats(t *testing.T) {
	assertNumberedFrom(t, 1, OperationGrant, OperationGetGrant, OperationConfirm, OperationRelease, OperationCancel,
		OperationAdjust, OperationCreatePool, OperationDeletePool, OperationReadPools, OperationListGrants,
		OperationReadSite, OperationIncreaseLimit, OperationHandoff, OperationExpire, OperationUnclaim)
	assertNumberedFrom(t, 17, OperationExtend)
	assertNumberedFrom(t, 1, CodeOK, CodeSoldOut, CodeCancelled, CodeExpired, CodeReleased, CodeIDConflict,
		CodeReleaseExceedsGrant, CodeLimitTooLarge, CodeGrantNotFound, CodePoolNotFound, CodePoolExists, CodePoolDeleted,
		CodePoolInUse, CodeInvalidRequest, CodeUnsafeName, CodeRightsUnreachable, CodeHomeUnreachable, CodeOverloaded, CodeTimeout,
		CodeConfirmed, CodePoolRequired, CodePoolNotInGrant, CodeReservedPoolName)
	assertNumberedFrom(t, 0, EventNone, EventGranted, EventHeld, EventConfirmed, EventExtended, EventReleased, EventExpired, EventCancelled, EventAdjusted, EventPurged)
	assertNumberedFrom(t, 10, EventCreated, EventScheduled, EventOpened, EventClosed, EventDeleted)
	assertNumberedFrom(t, 20, OperationOpenPool, OperationClosePool, OperationPlacePool)
	assertNumberedFrom(t, 24, CodePoolClosed, CodeTooManySaleCalls)
	assertNumberedFrom(t, 1, OutcomeGranted, OutcomeSoldOut, OutcomeCancelled)
	assertNumberedFrom(t, 0, StateNone, StateHeld, StateConfirmed, StateReleased, StateExpired)
}
