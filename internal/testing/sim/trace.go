package sim

import (
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// tracer hashes everything that the nodes emit. Writing the readable trace never changes a run.
type tracer struct {
	digest *xxhash.Digest
	output io.Writer
}

func newTracer(output io.Writer) tracer { return tracer{xxhash.New(), output} }

// GetTraceHash returns a hash of every packet and response so far, and of its time.
func (simulator *Simulator) GetTraceHash() uint64 { return simulator.tracer.digest.Sum64() }

func (simulator *Simulator) hashOutput(destination uint64, payload []byte) {
	var header [16]byte
	binary.LittleEndian.PutUint64(header[:], uint64(simulator.now))
	binary.LittleEndian.PutUint64(header[8:], destination)
	_, _ = simulator.tracer.digest.Write(header[:]) // It never fails.
	_, _ = simulator.tracer.digest.Write(payload)
}

func (simulator *Simulator) isTracing() bool { return simulator.tracer.output != nil }

func (simulator *Simulator) traceEvent(format string, arguments ...any) {
	if simulator.isTracing() {
		_, _ = fmt.Fprintf(simulator.tracer.output, "%10.6f %s\n", simulator.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// recordFault counts and traces a fault.
func (simulator *Simulator) recordFault(name string, details ...any) {
	simulator.Schedule(0, simulator.updateContacts) // The caller has yet to apply the fault.
	simulator.statistics["fault: "+name]++
	for index, detail := range details {
		if id, isNode := detail.(topology.NodeID); isNode {
			details[index] = formatID(id)
		}
	}
	simulator.traceEvent("fault %s %v", name, details)
}

// tracePacket writes one line per message. Replication messages are opaque, and are omitted.
func (simulator *Simulator) tracePacket(verb string, from, to topology.NodeID, packet *protocol.Packet) {
	if !simulator.isTracing() {
		return
	}
	prefix := fmt.Sprintf("%s %s>%s", verb, formatID(from), formatID(to))
	traceMessages(simulator, prefix, packet.Requests)
	traceMessages(simulator, prefix, packet.Responses)
	traceMessages(simulator, prefix, packet.LeaderQueries)
	traceMessages(simulator, prefix, packet.LeaderNotices)
	for _, envelope := range packet.Envelopes {
		prefix := fmt.Sprintf("%s shard %s>%s term=%d", prefix, formatID(envelope.From), formatID(envelope.To), envelope.Term)
		if envelope.RequestsIncarnation || envelope.RecordedIncarnation != 0 {
			simulator.traceEvent("%s RequestsIncarnation:%v RecordedIncarnation:%d", prefix, envelope.RequestsIncarnation, envelope.RecordedIncarnation)
		}
		traceMessages(simulator, prefix, envelope.Transfers)
		traceMessages(simulator, prefix, envelope.Demands)
		traceMessages(simulator, prefix, envelope.PoolNotices)
		traceMessages(simulator, prefix, envelope.LeaseRequests)
		traceMessages(simulator, prefix, envelope.LeaseGrants)
		traceMessages(simulator, prefix, envelope.LeaseAcks)
		traceMessages(simulator, prefix, envelope.Handoffs)
		traceMessages(simulator, prefix, envelope.Placements)
		simulator.traceStream(prefix, envelope.Stream)
	}
}

func (simulator *Simulator) traceStream(prefix string, packet *protocol.StreamPacket) {
	if packet == nil {
		return
	}
	header := *packet
	header.Records = nil
	simulator.traceEvent("%s %+v", prefix, header)
	for encoded, err := packet.Records, error(nil); len(encoded) > 0 && err == nil; {
		var record protocol.LinkRecord
		encoded, err = record.UnmarshalMsg(encoded)
		simulator.traceEvent("%s record pool=%q query=%v demand=%v prefetch=%v report=%+v totals=%v details=%+v",
			prefix, record.Pool, record.Query, record.Demand, record.Prefetch, record.Report, record.Totals, record.Details)
	}
}

func traceMessages[Message any](simulator *Simulator, prefix string, messages []Message) {
	for _, message := range messages {
		simulator.traceEvent("%s %T%+v", prefix, message, message)
	}
}

// newLogger returns a logger that writes to the trace and to haltRecords.
func (simulator *Simulator) newLogger(id topology.NodeID) *slog.Logger {
	level := slog.LevelError
	if simulator.isTracing() {
		level = slog.LevelDebug
	}
	return slog.New(slog.NewTextHandler(logWriter{simulator, id}, &slog.HandlerOptions{
		Level: level,
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Attr{}
			}
			return attribute
		},
	}))
}

type logWriter struct {
	simulator *Simulator
	node      topology.NodeID
}

func (writer logWriter) Write(line []byte) (int, error) {
	record := formatID(writer.node) + " " + strings.TrimSpace(string(line))
	if strings.Contains(record, "shard is halted") {
		writer.simulator.haltRecords = append(writer.simulator.haltRecords, record)
	}
	writer.simulator.traceEvent("log %s", record)
	return len(line), nil
}

// Statistics counts faults, responses and protocol events by name.
type Statistics map[string]uint64

// Add adds the counts of other.
func (statistics Statistics) Add(other Statistics) {
	for name, count := range other {
		statistics[name] += count
	}
}

func (statistics Statistics) String() string {
	var table strings.Builder
	for _, name := range slices.Sorted(maps.Keys(statistics)) {
		fmt.Fprintf(&table, "%12d  %s\n", statistics[name], name)
	}
	return table.String()
}

// GetStatistics returns the counts so far, including those of processes that have ended.
func (simulator *Simulator) GetStatistics() Statistics {
	statistics := maps.Clone(simulator.statistics)
	for _, node := range simulator.nodes {
		if node.process != nil {
			statistics.Add(node.process.getStatistics())
		}
	}
	return statistics
}
