package shard

import (
	"time"
)

// uploadTimeout is the time after the last chunk request at which a leader drops its image.
const uploadTimeout = 2 * time.Second

// upload is an encoded image that followers are fetching. The log after it is retained meanwhile.
type upload struct {
	index    uint64
	data     []byte // Nil until the image is encoded.
	deadline time.Duration
}

func (s *supervisor) expireUpload() {
	if s.upload != nil && s.replica.host.clock >= s.upload.deadline {
		s.upload = nil
	}
}

func (s *supervisor) serveChunk(to memberID, request *chunkRequest) (err error) {
	if request.Offset < 0 || !s.replica.state.membership.hasMember(to) {
		return nil
	}
	var response *chunk
	if request.IsImage {
		response, err = s.readImageChunk(to, request)
	} else {
		response, err = s.readRecordChunk(request)
	}
	if err != nil {
		return err
	}
	if s.upload != nil {
		s.upload.deadline = s.replica.host.clock + uploadTimeout
	}
	if response != nil {
		s.replica.sendEnvelope(&envelope{To: to, Chunk: response})
	}
	return nil
}

func (s *supervisor) readRecordChunk(request *chunkRequest) (*chunk, error) {
	records := s.replica.state.records
	response := &chunk{Offset: request.Offset, TotalSize: records.GetLength()}
	if request.Offset > response.TotalSize {
		return response, nil
	}
	// A matching checksum also shows that the offset is a record boundary.
	checksum, err := records.GetChecksum(request.Offset)
	if response.IsMismatch = checksum != request.Checksum; err != nil || response.IsMismatch {
		return response, err
	}
	chunkBytes := s.replica.host.config.Tuning.ChunkBytes
	if request.IsSmall {
		chunkBytes = max(1, chunkBytes/smallChunkDivisor)
	}
	response.Data, err = records.ReadRaw(request.Offset, chunkBytes)
	return response, err
}

// readImageChunk returns nil while the image is being encoded.
func (s *supervisor) readImageChunk(to memberID, request *chunkRequest) (*chunk, error) {
	r := s.replica
	// An image that the log no longer continues is finished only for a follower that has begun it.
	if s.upload == nil || (s.upload.index < r.log.compacted.Index && s.upload.index != request.ImageIndex) {
		return nil, s.startUpload(to)
	}
	if s.upload.data == nil {
		return nil, nil
	}
	response := &chunk{ImageIndex: s.upload.index, TotalSize: int64(len(s.upload.data))}
	if request.ImageIndex == s.upload.index {
		response.Offset = min(request.Offset, response.TotalSize)
	}
	remainder := s.upload.data[response.Offset:]
	response.Data = remainder[:min(len(remainder), r.host.config.Tuning.ChunkBytes)]
	return response, nil
}

// startUpload captures an image, encodes it off the event loop, and then sends its first chunk to requester.
func (s *supervisor) startUpload(requester memberID) error {
	r := s.replica
	captured, rows, err := r.state.captureImage()
	if err != nil {
		return err
	}
	started := &upload{index: captured.Applied.Index}
	s.upload = started
	var data []byte
	r.host.config.Executor.Submit(func() error {
		captured.Rows = rows.encode()
		data = appendEncoding(nil, &captured)
		return nil
	}, func(error) {
		if started.data = data; r.supervisor == s && s.upload == started {
			err := s.serveChunk(requester, &chunkRequest{IsImage: true, ImageIndex: started.index})
			r.host.setError(r.host.wrapShardError(r.shard, err))
		}
	})
	return nil
}
