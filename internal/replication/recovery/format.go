package recovery

import "github.com/escrowd/escrowd/internal/replication/group"

//go:generate go tool msgp -file format.go -io=false -tests=false
//msgp:vartuple Evidence RecordPrefix PollResponse
//msgp:replace Mark with:uint8
//msgp:limit arrays:4096

// Evidence is what a shard is known to have committed.
type Evidence struct {
	// Incarnation is 0 if it is unknown.
	Incarnation uint64
	// HasServed means that the incarnation may have executed requests.
	HasServed  bool
	Membership group.Membership
	Committed  group.Position
	// Records is the record log as of Committed.
	Records RecordPrefix
}

// RecordPrefix identifies the first Length bytes of a record log. The zero value means unknown,
// since even an empty log has the checksum of its header.
type RecordPrefix struct {
	Length   int64
	Checksum uint32
}

// PollResponse describes the durable state of a replica at a time after it received the request.
type PollResponse struct {
	Nonce uint64
	Term  uint64
	Last  group.Position
	// IsVoter is set if the sender is a voter of the membership that it has applied.
	IsVoter bool
	// IsProven is as of Last and Pending, unlike the envelope's.
	IsProven bool
	// Mark is 0 unless the sender's disk may lack synced writes.
	Mark Mark
	// IsHalted means that the sender has found that no voter's log reaches the evidence.
	IsHalted bool
	// HasPassedPoll is set once the sender's process has ended its own poll, and IsActive while it is caught up too.
	HasPassedPoll, IsActive bool
	Evidence                Evidence
	// Pending lists the results of the unapplied changes in the sender's log.
	Pending []group.Membership
	// HasJoinedCreation distinguishes a log without entries from an empty disk.
	HasJoinedCreation bool
	// HasCreationRecord is set if the sender knows of no commit, but its machine has recorded that the shard exists.
	HasCreationRecord bool
}
