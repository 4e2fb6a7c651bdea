package protocol

// Executor selects the shard that executes an operation.
type Executor uint8

// Executors.
const (
	ExecutorNone         Executor = iota // The operation is unknown, or internal to a shard.
	ExecutorHome                         // The home shard of Request.ID.
	ExecutorOrigin                       // The origin of Request.Pool.
	ExecutorParentOrigin                 // The origin of the first of Query.Ancestors.
	ExecutorQueriedShard                 // Query.Shard.
)

// OperationProperties describes an Operation, whose number implies nothing.
type OperationProperties struct {
	Executor      Executor
	RequiresQuery bool
}

var operationProperties = [1 << 8]OperationProperties{
	OperationRecoverShard:  {Executor: ExecutorQueriedShard, RequiresQuery: true},
	OperationGrant:         {Executor: ExecutorHome},
	OperationGetGrant:      {Executor: ExecutorHome},
	OperationConfirm:       {Executor: ExecutorHome},
	OperationRelease:       {Executor: ExecutorHome},
	OperationCancel:        {Executor: ExecutorHome},
	OperationExtend:        {Executor: ExecutorHome},
	OperationAmend:         {Executor: ExecutorHome},
	OperationRegisterChild: {Executor: ExecutorParentOrigin, RequiresQuery: true},
	OperationRejectChild:   {Executor: ExecutorParentOrigin, RequiresQuery: true},
	OperationAdjust:        {Executor: ExecutorHome},
	OperationCreatePool:    {Executor: ExecutorOrigin},
	OperationDeletePool:    {Executor: ExecutorOrigin, RequiresQuery: true},
	OperationUnclaim:       {Executor: ExecutorHome, RequiresQuery: true},
	OperationIncreaseLimit: {Executor: ExecutorOrigin},
	OperationOpenPool:      {Executor: ExecutorQueriedShard, RequiresQuery: true},
	OperationPlacePool:     {Executor: ExecutorQueriedShard, RequiresQuery: true},
	OperationSchedulePool:  {Executor: ExecutorQueriedShard, RequiresQuery: true},
	OperationClosePool:     {Executor: ExecutorQueriedShard, RequiresQuery: true},
	OperationReadPools:     {Executor: ExecutorQueriedShard, RequiresQuery: true},
	OperationReadChanges:   {Executor: ExecutorQueriedShard, RequiresQuery: true},
	OperationListGrants:    {Executor: ExecutorQueriedShard, RequiresQuery: true},
	OperationReadEvents:    {Executor: ExecutorQueriedShard, RequiresQuery: true},
	OperationVerifyRaise:   {Executor: ExecutorOrigin, RequiresQuery: true},
	OperationReadSite:      {Executor: ExecutorQueriedShard, RequiresQuery: true},
}

// GetProperties returns the zero value for an operation that is unknown, or internal to a shard.
func (operation Operation) GetProperties() OperationProperties { return operationProperties[operation] }

// IsSale reports whether the operation allocates free units to a grant.
func (operation Operation) IsSale() bool {
	return operation == OperationGrant || operation == OperationAmend
}

var retryableCodes = [1 << 8]bool{
	CodeRightsUnreachable: true, CodeHomeUnreachable: true, CodeOverloaded: true, CodeTimeout: true, CodeRecovering: true, CodeCopyUnreachable: true,
	CodeStaleCall: true,
}

// IsRetryable reports whether the request is undecided, or not known to be decided.
func (code Code) IsRetryable() bool { return retryableCodes[code] }
