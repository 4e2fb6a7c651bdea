package recovery

// Mark is the set of reasons why a replica's disk may lack synced writes. Like an empty disk, a marked one confirms
// no other. The mark lasts until the replica has caught up, so neither a restart nor another voter's return ends it.
// Two unmarked disks share one with every commit's quorum, so the latest directories can return in any order.
type Mark uint8

// The reasons for a mark.
const (
	// MarkDamaged: the node has dropped damaged data, or a file is missing.
	MarkDamaged Mark = 1 << iota
	// MarkOld: the disk is behind its watermark, or the shard has halted on it and nothing suggests that it only lags.
	MarkOld
	// MarkSuspected: another shard has halted on this data directory, or the disk is known to lack only an election.
	// An idle shard's latest disks do, after it has had a leader on restored ones. Or the member has recovered on another disk,
	// or the shard has halted on a disk that may only lag.
	MarkSuspected
	// MarkCopied: the files are copies, so the originals may have had later writes.
	MarkCopied
	// MarkRefilling: the voter began to catch up from an empty log.
	MarkRefilling
)

// isKnownLoss reports whether the mark contradicts a vouch, which states that no disk was restored or damaged.
func (mark Mark) isKnownLoss() bool { return mark&(MarkDamaged|MarkOld) != 0 }

// IsProofVoid reports whether the mark outranks a matching watermark, which is stale on a machine that the node had left.
func (mark Mark) IsProofVoid() bool { return mark&(MarkOld|MarkSuspected) != 0 }

// describeDisk completes "the disk ...".
func (mark Mark) describeDisk() string {
	switch {
	case mark&MarkDamaged != 0:
		return "is damaged"
	case mark&MarkOld != 0:
		return "is old"
	case mark&MarkSuspected != 0:
		return "may be old"
	case mark&MarkCopied != 0:
		return "is a copy"
	}
	return "was empty"
}

// GetMark returns 0 for a proven replica, also while its file still has a mark.
func (s *State) GetMark() Mark {
	if s.IsProven {
		return 0
	}
	return s.Replica.GetStoredMark()
}

// IsMarkedOld reports whether GetMark includes MarkOld.
func (s *State) IsMarkedOld() bool { return s.GetMark()&MarkOld != 0 }
