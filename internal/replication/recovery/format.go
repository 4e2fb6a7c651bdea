package recovery

import "github.com/escrowd/escrowd/internal/replication/group"

//go:generate go tool msgp -file format.go -io=false -tests=false
//msgp:vartuple Evidence RecordPrefix PollResponse Watermark
//msgp:replace group.MemberID with:uint64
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

// RecordPrefix identifies the first Length bytes of a record log. The zero value means unknown, since even an empty log
// has the checksum of its header.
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
	// IsProven is as of Last and Pending.
	IsProven bool
	// IsActive is set once the sender's process has finished its own recovery.
	IsActive bool
	Evidence Evidence
	// Pending lists the results of the unapplied changes in the sender's log.
	Pending []group.Membership
}

// Watermark describes the last write of a replica on which an output may depend. It is stored outside the disk.
type Watermark struct {
	Incarnation     uint64
	HasServed       bool
	Member          group.MemberID
	RunID, Sequence uint64
	Committed       group.Position
	Records         RecordPrefix
}
