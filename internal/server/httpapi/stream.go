package httpapi

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/escrowd/escrowd/internal/base/admission"
	"github.com/escrowd/escrowd/internal/base/callframe"
	"github.com/escrowd/escrowd/internal/base/linestream"
	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const (
	// maxUnwrittenLines is the backlog at which a stream is no longer read, until its client reads. Calls
	// in progress do not count: the node limits those by shard and pool, so that slow ones block no others.
	maxUnwrittenLines = 1024
)

// stream serves one GET /v1/stream. This file reads its calls, and stream_writer.go writes their results.
type stream struct {
	server *Server
	conn   *linestream.Conn
	// authorization is the handshake's header. It is checked again for each read, since tokens can be revoked.
	authorization []byte
	// writerWakeup follows new events, and readerWakeup their removal.
	writerWakeup, readerWakeup protocol.Wakeup

	// Only the reader uses these.
	decoder   bodyDecoder
	nextIndex int64

	mutex  sync.Mutex
	events []streamEvent
	// unwrittenCount is the number of lines of events.
	unwrittenCount int
	// pendingCount is the number of calls that the backend has not completed.
	pendingCount int
	// pendingTickCount runs while calls are pending and nothing is written, and idleTickCount while nothing is read.
	pendingTickCount, idleTickCount int
	isEnded                         bool
}

// streamBatch is the valid calls of one read.
type streamBatch struct {
	protocol.Submission
	stream *stream
	calls  []streamCall
	// completed lists the requests in order of completion. It never grows past its capacity, so events can share it.
	completed      []int
	unwrittenCount int
	startedAt      time.Time
}

// streamCall is what a result needs beside its request and response.
type streamCall struct {
	index int64
	// leader has decided the call if isForwarded is set.
	leader        topology.NodeID
	isForwarded   bool
	needsJSONBody bool
}

var streamBatchPool = sync.Pool{New: func() any { return &streamBatch{} }}

func newStream(server *Server, conn *linestream.Conn, authorization []byte) *stream {
	return &stream{
		server: server, conn: conn, authorization: authorization,
		writerWakeup: make(protocol.Wakeup, 1), readerWakeup: make(protocol.Wakeup, 1),
	}
}

// serveCalls returns when the connection has ended.
func (stream *stream) serveCalls() {
	var writer sync.WaitGroup
	writer.Go(stream.writeEvents)
	for stream.waitForRoom() {
		lines, err := stream.conn.ReadLines()
		if err != nil {
			break
		}
		stream.handleLines(lines)
	}
	stream.endStream()
	writer.Wait()
}

func (stream *stream) endStream() {
	stream.mutex.Lock()
	stream.isEnded = true
	stream.mutex.Unlock()
	stream.conn.Close()
	stream.writerWakeup.Signal()
	stream.readerWakeup.Signal()
}

// waitForRoom reports false if the stream has ended.
func (stream *stream) waitForRoom() bool {
	for {
		stream.mutex.Lock()
		hasRoom, isEnded := stream.unwrittenCount < maxUnwrittenLines, stream.isEnded
		stream.idleTickCount = 0
		stream.mutex.Unlock()
		if hasRoom || isEnded {
			return !isEnded
		}
		<-stream.readerWakeup
	}
}

func (stream *stream) handleLines(lines []byte) {
	server := stream.server
	token, isAuthenticated := server.authenticate(stream.authorization)
	switch {
	case !isAuthenticated:
		stream.rejectLines(lines, problemUnauthorized, unauthorizedDetail)
	case server.streams.isDraining.Load():
		stream.rejectLines(lines, refusals[protocol.CodeHomeUnreachable].problem, "the node is stopping")
	default:
		for lines = stream.submitLines(lines, &token); len(lines) > 0 && stream.waitForRoom(); {
			lines = stream.submitLines(lines, &token)
		}
	}
}

// cutLine splits off the first line or frame. A blank line is no call.
func (stream *stream) cutLine(lines []byte) (line, rest []byte, isCall bool) {
	if stream.conn.HasFrames() {
		return callframe.CutFrame(lines)
	}
	line, rest, _ = bytes.Cut(lines, []byte("\n"))
	return line, rest, !isBlank(line)
}

func isBlank(line []byte) bool { return len(bytes.TrimSpace(line)) == 0 }

// rejectLines gives all calls one result without parsing them.
func (stream *stream) rejectLines(lines []byte, problem *Problem, detail string) {
	callCount := 0
	for len(lines) > 0 {
		_, rest, isCall := stream.cutLine(lines)
		if lines = rest; isCall {
			callCount++
		}
	}
	stream.rejectCalls(callCount, problem, detail)
}

func (stream *stream) rejectCalls(callCount int, problem *Problem, detail string) {
	if callCount == 0 {
		return
	}
	stream.server.metrics.rejections.WithLabelValues(formatResult(problem)).Add(float64(callCount))
	if problem == problemOverloaded {
		stream.server.shedCounts[shedRequestLimit].Add(uint64(callCount))
	}
	stream.addEvent(streamEvent{rejection: &streamRejection{stream.nextIndex, callCount, problem, detail}})
	stream.nextIndex += int64(callCount)
	stream.writerWakeup.Signal()
}

// submitLines starts the calls of up to maxBatchItems lines, and returns the other lines.
func (stream *stream) submitLines(lines []byte, token *credentials.Token) []byte {
	batch := streamBatchPool.Get().(*streamBatch)
	batch.Requests, batch.Timeouts, batch.calls = batch.Requests[:0], batch.Timeouts[:0], batch.calls[:0]
	hasRoom := func(class admission.Class) bool { return stream.server.backend.GetStreamRoom(class) > 0 }
	isShedding, shedCount := !hasRoom(admission.ClassRead), 0
	for lineCount := 0; len(lines) > 0 && lineCount < maxBatchItems; lineCount++ {
		line, rest, isCall := stream.cutLine(lines)
		if lines = rest; !isCall {
			continue
		}
		// Consecutive shed calls share one result and are not parsed, which keeps an overload's refusals cheap.
		if isShedding && !hasRoom(stream.scanClass(line)) {
			shedCount++
			continue
		}
		stream.rejectCalls(shedCount, problemOverloaded, overloadedDetail)
		shedCount = 0
		switch request, options, err := stream.parseLine(line); {
		case request.Operation != protocol.OperationGetGrant && token.Role < credentials.RoleSell:
			stream.rejectCalls(1, ProblemForbidden, formatForbiddenDetail(token.Role, credentials.RoleSell))
		case err != nil:
			stream.rejectCalls(1, problemInvalidRequest, err.Error())
		default:
			if err := applyScope(token.Scope, &request); err != nil {
				stream.rejectCalls(1, ProblemForbidden, err.Error())
				continue
			}
			batch.Requests, batch.Timeouts = append(batch.Requests, request), append(batch.Timeouts, options.Timeout)
			batch.calls = append(batch.calls, streamCall{index: stream.nextIndex, needsJSONBody: options.NeedsJSONBody})
			stream.nextIndex++
		}
	}
	stream.rejectCalls(shedCount, problemOverloaded, overloadedDetail)
	count := len(batch.Requests)
	if count == 0 {
		streamBatchPool.Put(batch)
		return lines
	}
	batch.Responses = slices.Grow(batch.Responses[:0], count)[:count]
	batch.completed = slices.Grow(batch.completed[:0], count)
	batch.stream, batch.Observer, batch.Wakeup = stream, batch, stream.writerWakeup
	batch.unwrittenCount, batch.startedAt = count, time.Now()
	stream.mutex.Lock()
	stream.pendingCount += count
	stream.mutex.Unlock()
	stream.server.streams.activity.Signal()
	stream.server.backend.SubmitObserved(&batch.Submission)
	return lines
}
