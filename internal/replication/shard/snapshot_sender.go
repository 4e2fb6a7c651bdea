package shard

import (
	"cmp"
	"errors"
	"math"
	"math/bits"
	"time"

	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
)

// uploadTimeout is the time after the last chunk request at which a leader drops its image.
const uploadTimeout = 2 * time.Second

// retainedRowsFactor times the size of the rows is added to the log that a leader retains.
const retainedRowsFactor = 4

// urgentChunkFactor enlarges the chunks for a follower without which the shard commits nothing.
const urgentChunkFactor = 4

// getMinSizeShift returns the shift that takes chunkBytes up to defaultChunkBytes. One chunk travels per round trip, so
// a lower limit would bound the rate of an urgent transfer below that of the link.
func getMinSizeShift(chunkBytes int) int8 {
	return -int8(bits.Len(uint(defaultChunkBytes / chunkBytes / 2)))
}

// getMaxRetainedLogSize bounds the log that is kept for a follower that is catching up. The bound grows with the rows,
// like the duration of a snapshot transfer, which is wasted if the entries of that time are gone.
func (r *replica) getMaxRetainedLogSize() int {
	return retainedLogFactor*r.manager.config.Tuning.LogCacheBytes + retainedRowsFactor*r.checkpointer.rowBytes
}

// upload is an image that followers are fetching. The log after it is retained meanwhile.
type upload struct {
	index    uint64
	image    image
	rows     rowTable
	deadline time.Duration
	// nextKey starts the rows from nextRowOffset on.
	nextRowOffset int
	nextKey       string
}

// snapshotProgress holds the highest offsets that a follower has requested since its match last rose. A follower that
// fails in each transfer, as on a full disk, only requests the same ones again.
type snapshotProgress struct {
	recordOffset, rowOffset int64
	isInstalling            bool
}

// recordRequest reports whether request goes beyond all earlier ones.
func (p *snapshotProgress) recordRequest(request *chunkRequest) bool {
	previous := *p
	switch {
	case request.IsImage:
		p.rowOffset = max(p.rowOffset, request.Offset)
	case request.Offset == math.MaxInt64:
		p.isInstalling = true
	default:
		p.recordOffset = max(p.recordOffset, request.Offset)
	}
	return *p != previous
}

func (s *supervisor) expireUpload() {
	if s.upload != nil && s.replica.manager.clock >= s.upload.deadline {
		s.upload = nil
	}
}

func (s *supervisor) serveChunk(to group.MemberID, request *chunkRequest) error {
	if request.Offset < 0 || !s.replica.state.membership.HasMember(to) {
		return nil
	}
	chunkBytes, isUrgent := s.replica.manager.config.Tuning.ChunkBytes, !s.replica.state.membership.HasQuorum(s.canAcknowledge)
	if isUrgent {
		chunkBytes = urgentChunkFactor * chunkBytes << -max(min(request.SizeShift, 0), getMinSizeShift(chunkBytes))
	}
	if request.IsImage || request.IsSmall { // Rows cost more to encode than records do to read.
		chunkBytes /= smallChunkDivisor
	}
	chunkBytes = max(1, chunkBytes>>max(request.SizeShift, 0), s.replica.manager.config.Tuning.ChunkBytes*urgentChunkFactor>>maxSizeShift)
	sendChunk := func(response *chunk) {
		if s.upload != nil {
			s.upload.deadline = s.replica.manager.clock + uploadTimeout
		}
		response.IsUrgent = isUrgent
		s.replica.sendEnvelope(&envelope{To: to, Chunk: response})
	}
	if !request.IsImage {
		s.readRecordChunk(request, chunkBytes, sendChunk)
		return nil
	}
	response, err := s.readImageChunk(request, chunkBytes)
	if err == nil {
		sendChunk(response)
	}
	return err
}

// canAcknowledge reports whether a member is responsive and is not known to need a snapshot.
func (s *supervisor) canAcknowledge(id group.MemberID) bool {
	if id == s.replica.id {
		return true
	}
	member := s.getFollower(id)
	return s.isResponsive(id) && cmp.Or(member.match, member.assumedMatch) >= s.replica.raft.GetCompacted().Index
}

func (s *supervisor) readRecordChunk(request *chunkRequest, chunkBytes int, sendChunk func(*chunk)) {
	r := s.replica
	response := &chunk{Offset: request.Offset, TotalSize: r.state.records.GetLength()}
	response.DiskBytes, response.RowBytes = r.state.records.MeasureUsage().DiskBytes, r.checkpointer.currentRowBytes
	if request.Offset > response.TotalSize {
		sendChunk(response)
		return
	}
	r.state.records.ReadRaw(request.Offset, request.Checksum, chunkBytes, func(data []byte, err error) {
		response.Data, response.IsMismatch = data, errors.Is(err, recordlog.ErrChunkMismatch)
		if (r.checkRead(err) == nil || response.IsMismatch) && r.supervisor == s {
			sendChunk(response)
		}
	})
}

// readImageChunk returns a copy of the image that has only some of its rows. Offset and TotalSize count rows, so
// a chunk costs the same however large the image is.
func (s *supervisor) readImageChunk(request *chunkRequest, chunkBytes int) (*chunk, error) {
	r := s.replica
	// An image that the log no longer continues is finished only for a follower that has begun it.
	if s.upload == nil || (s.upload.index < r.raft.GetCompacted().Index && s.upload.index != request.ImageIndex) {
		captured, rows, err := r.state.captureImage()
		if err != nil {
			return nil, err
		}
		s.upload = &upload{index: captured.Applied.Index, image: captured, rows: rows}
	}
	response := &chunk{ImageIndex: s.upload.index, TotalSize: int64(s.upload.rows.CountRows())}
	if request.ImageIndex == s.upload.index {
		response.Offset = min(request.Offset, response.TotalSize)
	}
	part := s.upload.image
	part.Rows = s.upload.encodeRows(int(response.Offset), chunkBytes)
	response.Data = appendEncoding(nil, &part)
	return response, nil
}

// encodeRows searches for rowOffset only if the request does not continue the previous one.
func (u *upload) encodeRows(rowOffset, chunkBytes int) []byte {
	if rowOffset != u.nextRowOffset {
		key, found := u.rows.GetKeyAt(rowOffset)
		if !found {
			return nil
		}
		u.nextKey = key
	}
	data, rowCount, nextKey := u.rows.encodePart(nil, u.nextKey, chunkBytes)
	if u.nextRowOffset = rowOffset + rowCount; rowCount > 0 {
		u.nextKey = nextKey
	}
	return data
}
