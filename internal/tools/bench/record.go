package bench

import (
	"bufio"
	"compress/gzip"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/tools/history"
	"github.com/escrowd/escrowd/internal/tools/loadgen"
	"github.com/escrowd/escrowd/internal/tools/workload"
)

const recordVersion = 2

// Record is the result of one part of a run, of its audit, or of one machine's sampler. Records merge into a Report.
// gob matches fields by name, so renaming one, at any depth, needs a new recordVersion.
type Record struct {
	Version int
	Header  Header
	// Start is time 0 of a part or a sampler, or the time of the audit.
	Start time.Time
	// Problems lists what fails the run apart from the history.
	Problems []string

	// Audits and AuditDuration, the time of the first pass over all pools, are set only in the audit's record.
	Audits        []history.Audit
	AuditDuration time.Duration

	// Machines is set in a sampler's record, and in that of a run that is not split.
	Machines []Machine

	// The other fields are set only in a part's record.
	Parts []workload.Part
	// TrafficEnd is when the last request of the traffic ended.
	TrafficEnd     time.Time
	Driver, IDKind string
	Ideal          []workload.IdealPool
	Measurements   loadgen.Measurements
	Usage          []Usage
	Floor          Floor
	Summary        *history.Summary
}

// Header is the same in all records of a run.
type Header struct {
	RunID, WorkloadName string
	WorkloadHash        uint64
	SiteNames           []string
	NodeCount           int
	Shards              map[topology.ShardID]ShardNames
	SiteByNode          map[string]string
	// Streams holds the start and the end of each stream.
	Streams []workload.Range
	Faults  []FaultReport
}

func (run *Run) newRecord() *Record {
	encoded, _ := json.Marshal(run.Workload) // A valid workload has no value that JSON lacks.
	header := Header{RunID: run.Cluster.RunID, WorkloadName: run.Workload.Name, WorkloadHash: xxhash.Sum64(encoded)}
	for siteIndex, site := range run.Cluster.Cluster.Sites {
		header.SiteNames = append(header.SiteNames, site.Name)
		header.NodeCount += len(run.Cluster.ListAddresses(siteIndex))
	}
	header.addLayout(run.Cluster.Cluster)
	for _, stream := range run.Workload.Streams {
		header.Streams = append(header.Streams, workload.Range{stream.Start, *stream.End})
	}
	if run.checkFaults() == nil {
		for _, fault := range run.listOwnFaults() {
			header.Faults = append(header.Faults, FaultReport{fault.Start, fault.Duration, describeFault(run.Cluster.Cluster, &fault)})
		}
	}
	return &Record{Version: recordVersion, Header: header}
}

// WriteFile creates the file at path and passes it to write.
func WriteFile(path string, write func(io.Writer) error) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	buffered := bufio.NewWriter(file)
	return errors.Join(write(buffered), buffered.Flush(), file.Close())
}

// Write writes the record in the format that ReadRecord reads.
func (record *Record) Write(output io.Writer) error {
	compressor, err := zstd.NewWriter(output, zstd.WithEncoderLevel(zstd.SpeedBetterCompression))
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(compressor).Encode(record), compressor.Close())
}

// ReadRecord reads the record file at path.
func ReadRecord(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decompressor, err := zstd.NewReader(file)
	if err != nil {
		return nil, err
	}
	defer decompressor.Close()
	record := &Record{}
	if err = gob.NewDecoder(decompressor).Decode(record); err == nil {
		_, err = io.Copy(io.Discard, decompressor) // The checksum comes last.
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a complete record of escrowd bench: %w", path, err)
	}
	if record.Version != recordVersion {
		return nil, fmt.Errorf("%s has version=%d, expected %d", path, record.Version, recordVersion)
	}
	return record, nil
}

// WriteHistory writes every call that SendPart recorded as gzipped JSON Lines.
func (run *Run) WriteHistory(output io.Writer) error {
	compressor, _ := gzip.NewWriterLevel(output, gzip.BestSpeed) // The level is valid.
	encoder := json.NewEncoder(compressor)
	for _, calls := range run.generator.ListCalls() {
		for index := range calls {
			if err := encoder.Encode(&calls[index]); err != nil {
				return err
			}
		}
	}
	return compressor.Close()
}

// MergeRecords checks and reports a run, given the records of all its parts, of its audit and of any
// samplers. It modifies the records.
func MergeRecords(records []*Record) (*Report, error) {
	var merged, audit *Record
	var samplers []*Record
	var problems []string
	for _, record := range records {
		problems = append(problems, record.Problems...)
		if first := &records[0].Header; record.Header.RunID != first.RunID || record.Header.WorkloadHash != first.WorkloadHash {
			return nil, fmt.Errorf("the records mix run=%s workload_hash=%x with run=%s workload_hash=%x",
				first.RunID, first.WorkloadHash, record.Header.RunID, record.Header.WorkloadHash)
		}
		switch {
		case record.Summary == nil && len(record.Machines) > 0:
			samplers = append(samplers, record)
		case record.Summary == nil:
			audit = record
		case merged == nil:
			merged = record
		default:
			if err := merged.mergePart(record); err != nil {
				return nil, err
			}
		}
	}
	if merged == nil {
		return nil, errors.New("the records must include every part and the audit")
	}
	if err := errors.Join(merged.checkCoverage(), merged.mergeSamplers(samplers)); err != nil {
		return nil, err
	}
	if err := merged.Summary.Merge(summarizeCreations(merged.Ideal, merged.Summary.Options)); err != nil {
		return nil, err
	}
	if err := merged.mergeAudit(audit); err != nil {
		problems = append(problems, err.Error()) // The run fails, but its figures and other checks stay available.
	}
	merged.Problems = problems
	return newReport(merged), nil
}

func (record *Record) mergeSamplers(samplers []*Record) error {
	for _, sampler := range samplers {
		machine := sampler.Machines[0]
		if !sampler.Start.Equal(record.Start) {
			return fmt.Errorf("the samples of machine=%s have start=%v, but the parts have start=%v", machine.Name, sampler.Start, record.Start)
		}
		if slices.ContainsFunc(record.Machines, func(other Machine) bool { return other.Name == machine.Name }) {
			return fmt.Errorf("two records have the samples of machine=%s", machine.Name)
		}
		record.Machines = append(record.Machines, machine)
	}
	return nil
}

// mergeAudit leaves every pool's audit incomplete if it fails.
func (record *Record) mergeAudit(audit *Record) error {
	record.Audits = makeIncompleteAudits(len(record.Ideal))
	if audit == nil {
		return errors.New("the records lack the audit")
	}
	if overlap := record.TrafficEnd.Sub(audit.Start); overlap > 0 {
		return fmt.Errorf("the audit is void: it started %v before the traffic ended", overlap)
	}
	record.Audits, record.AuditDuration = audit.Audits, audit.AuditDuration
	for index := range record.Audits {
		record.Audits[index].Time = audit.Start.Sub(record.Start)
	}
	return nil
}

func (record *Record) mergePart(other *Record) error {
	if !other.Start.Equal(record.Start) {
		return fmt.Errorf("the parts have start=%v and start=%v", record.Start, other.Start)
	}
	record.Parts = append(record.Parts, other.Parts...)
	if other.TrafficEnd.After(record.TrafficEnd) {
		record.TrafficEnd = other.TrafficEnd
	}
	record.Measurements.Merge(&other.Measurements)
	record.Floor.RoundTrip.Merge(&other.Floor.RoundTrip)
	record.Floor.Fsync.Merge(&other.Floor.Fsync)
	for second := range other.Usage {
		record.Usage = addUsage(record.Usage, second, &other.Usage[second])
	}
	return record.Summary.Merge(other.Summary)
}

// checkCoverage requires that every attempt belongs to exactly one part.
func (record *Record) checkCoverage() error {
	for siteIndex, siteName := range record.Header.SiteNames {
		parts := slices.DeleteFunc(slices.Clone(record.Parts), func(part workload.Part) bool {
			return part.Site != workload.AllSites && part.Site != siteIndex
		})
		slices.SortFunc(parts, func(a, b workload.Part) int { return a.Index - b.Index })
		isComplete, names := len(parts) > 0, []string{}
		for index, part := range parts {
			isComplete = isComplete && part.Index == index && part.Count == len(parts) && part.IsByShard == parts[0].IsByShard
			names = append(names, fmt.Sprintf("%d/%d", part.Index+1, part.Count))
		}
		if !isComplete {
			return fmt.Errorf("site=%s has parts=%v, expected each of 1/n to n/n once, all with or all without --by-shard", siteName, names)
		}
	}
	return nil
}
