package protocol

// OperationFenceDeletion is the first step of a deletion: see "Delayed deletions" in spec/adjustments.md. It reads Pool,
// Query.Force, and Query.Rejection, which is the refusal that the node is about to give, or 0. Its code is CodePoolDeleted or
// CodeOK, and Response.Claim is the fence.
//
// An OperationDeletePool with a fence in Query.Claim gets CodeCancelled if the same deletion has been refused since.
const OperationFenceDeletion Operation = 16
