package bench

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/tools/history"
	"github.com/escrowd/escrowd/internal/tools/loadgen"
	"github.com/escrowd/escrowd/internal/tools/workload"
)

const mebibyte = 1 << 20

// Report is the result of a run. Its JSON form is the output of --json.
type Report struct {
	Workload  string `json:"workload"`
	RunID     string `json:"run"`
	Driver    string `json:"driver"`
	IDKind    string `json:"ids"`
	NodeCount int    `json:"nodes"`
	PartCount int    `json:"parts"`
	Passed    bool   `json:"passed"`
	// Problems lists what fails the run apart from History.
	Problems  []string         `json:"problems"`
	History   *history.Verdict `json:"history"`
	ClockSkew Milliseconds     `json:"clock_skew_ms"`
	// Ordinary and Hot describe the site-prefixed attempts that arrive while their show has seats.
	Ordinary Waits `json:"ordinary_shows"`
	Hot      Waits `json:"hot_shows"`
	// WithSeats is both together. Early is its attempts whose pools are under 80% allocated at their arrival.
	WithSeats           Waits              `json:"attempts_with_seats"`
	Early               Waits              `json:"early_attempts"`
	Attempts            Waits              `json:"attempts"`
	WorstSeconds        WorstSecondsReport `json:"worst_seconds"`
	Reads               Waits              `json:"reads"`
	IncompleteReadCount int64              `json:"incomplete_reads"`
	// Waits holds each class of requests over all streams.
	Waits          map[string]Waits  `json:"waits"`
	Streams        []StreamReport    `json:"streams"`
	Sites          []SiteReport      `json:"sites"`
	AnswerCount    int64             `json:"answers"`
	Failures       map[string]int64  `json:"failed_tries"`
	Seats          SeatReport        `json:"seats"`
	CutSales       workload.CutSales `json:"during_cuts"`
	Audit          AuditReport       `json:"audit"`
	Cost           CostReport        `json:"cost"`
	Time           TimeReport        `json:"time"`
	GeneratorLag   Waits             `json:"generator_lag"`
	FloorRoundTrip Waits             `json:"floor_round_trip"`
	FloorFsync     Waits             `json:"floor_fsync"`
	Faults         []FaultReport     `json:"faults"`
	Seconds        []SecondReport    `json:"seconds"`
}

// Milliseconds is a wait. That of a request without a response is infinite, which JSON shows as null.
type Milliseconds float64

func convertWait(wait time.Duration) Milliseconds {
	if wait == loadgen.InfiniteWait {
		return Milliseconds(math.Inf(1))
	}
	return Milliseconds(wait.Microseconds()) / 1000
}

// MarshalJSON implements json.Marshaler.
func (wait Milliseconds) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(wait), 0) {
		return []byte("null"), nil
	}
	return strconv.AppendFloat(nil, float64(wait), 'f', -1, 64), nil
}

// Waits summarizes a histogram.
type Waits struct {
	Count           int64        `json:"count"`
	UnansweredCount int64        `json:"unanswered"`
	P50             Milliseconds `json:"p50_ms"`
	P90             Milliseconds `json:"p90_ms"`
	P99             Milliseconds `json:"p99_ms"`
	P999            Milliseconds `json:"p999_ms"`
	Max             Milliseconds `json:"max_ms"`
}

// SummarizeWaits returns the percentiles of a histogram.
func SummarizeWaits(histogram *loadgen.Histogram) Waits {
	getPercentile := func(percent float64) Milliseconds { return convertWait(histogram.GetPercentile(percent)) }
	return Waits{histogram.GetCount(), histogram.UnansweredCount, getPercentile(50), getPercentile(90), getPercentile(99), getPercentile(99.9), getPercentile(100)}
}

var classNames = [loadgen.ClassCount]struct{ key, label string }{
	loadgen.ClassGrants:          {"grants", "grants"},
	loadgen.ClassRefusals:        {"refusals", "refusals"},
	loadgen.ClassLateRefusals:    {"late_refusals", "refusals from 1 s after the sell-out"},
	loadgen.ClassOpenReleases:    {"open_releases", "releases, open pools"},
	loadgen.ClassSoldOutReleases: {"sold_out_releases", "releases, sold-out pools"},
	loadgen.ClassExtensions:      {"extensions", "extensions"},
	loadgen.ClassExchanges:       {"exchanges", "exchanges"},
	loadgen.ClassConfirms:        {"confirms", "confirms"},
	loadgen.ClassBareAttempts:    {"bare_attempts", "bare ids: attempts"},
	loadgen.ClassBareFollowUps:   {"bare_follow_ups", "bare ids: releases and confirms"},
	loadgen.ClassDuplicates:      {"duplicates", "duplicates"},
}

// StreamReport describes one stream.
type StreamReport struct {
	Waits        map[string]Waits `json:"waits"`
	GrantedUnits int64            `json:"granted_seats"`
	// These two count all traffic of the cluster during the stream, per seat that the stream got.
	RebalanceMessagesPerSeat float64 `json:"rebalance_messages_per_seat"`
	PeerMessagesPerSeat      float64 `json:"peer_messages_per_seat"`
}

// SiteReport describes one site's attempts on ordinary shows.
type SiteReport struct {
	Name             string `json:"name"`
	Waits            Waits  `json:"ordinary_shows"`
	UnavailableCount int64  `json:"attempts_with_503"`
	ClientCount      int    `json:"clients"`
}

// SeatReport compares the seats that are sold at the end with an ideal central counter.
type SeatReport struct {
	Sold      int64 `json:"sold"`
	IdealSold int64 `json:"ideal_sold"`
	// The next three cover the pools in which the ideal counter refuses an attempt.
	SoldOutPoolCount int   `json:"sold_out_pools"`
	SoldOutSold      int64 `json:"sold_in_sold_out_pools"`
	SoldOutIdealSold int64 `json:"ideal_sold_in_sold_out_pools"`
	// Missed is the seats left that a refused or waiting buyer could have had.
	Missed int64 `json:"missed"`
}

// AuditReport sums the final audits.
type AuditReport struct {
	PoolCount     int   `json:"pools"`
	BalancedCount int   `json:"balanced_pools"`
	Limit         int64 `json:"limit"`
	Allocated     int64 `json:"allocated"`
	Free          int64 `json:"free"`
	InFlight      int64 `json:"in_flight"`
	// Duration is the time of the first pass over all pools.
	Duration Milliseconds `json:"duration_ms"`
}

// CostReport describes what all nodes together used.
type CostReport struct {
	CPUMicroseconds    float64 `json:"cpu_us_per_answer"`
	PeerMessages       float64 `json:"peer_messages_per_answer"`
	RebalanceMessages  float64 `json:"rebalance_messages_per_answer"`
	Transfers          float64 `json:"transfers_per_answer"`
	Fsyncs             float64 `json:"fsyncs_per_answer"`
	DiskBytes          float64 `json:"disk_bytes_per_answer"`
	TransfersPerSecond float64 `json:"transfers_per_s"`
	Elections          float64 `json:"elections"`
	PeakMemory         float64 `json:"peak_memory_mib"`
	PeakNodeMemory     float64 `json:"peak_node_memory_mib"`
	PeakNodeCores      float64 `json:"peak_node_cores"`
	// ProxyCPUMicroseconds is not a part of CPUMicroseconds. It includes POST /v1/ids.
	ProxyCPUMicroseconds float64 `json:"proxy_cpu_us_per_answer,omitempty"`
}

// FaultReport describes one injected fault.
type FaultReport struct {
	Start       workload.Seconds `json:"at_s"`
	Duration    workload.Seconds `json:"for_s"`
	Description string           `json:"description"`
}

// SecondReport describes one second of the run.
type SecondReport struct {
	Ordinary     Waits            `json:"ordinary_shows"`
	Hot          Waits            `json:"hot_shows"`
	Refusals     Waits            `json:"refusals"`
	RequestCount int64            `json:"requests"`
	AnswerCount  int64            `json:"answers"`
	GrantCount   int64            `json:"granted"`
	RefusalCount int64            `json:"refused"`
	Failures     map[string]int64 `json:"failed_tries,omitempty"`
	CPUCores     float64          `json:"cpu_cores"`
	MaxNodeCores float64          `json:"max_node_cores"`
	Transfers    float64          `json:"transfers"`
	Memory       float64          `json:"memory_mib"`
}

// GetError describes why the run failed, or returns nil.
func (report *Report) GetError() error {
	err := report.History.GetError()
	if report.History.IDCount == 0 {
		err = errors.Join(err, errors.New("nothing was checked: the history has id_count=0"))
	}
	for _, problem := range report.Problems {
		err = errors.Join(err, errors.New(problem))
	}
	return err
}

func divideOrZero(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return dividend / divisor
}

func newReport(record *Record) *Report {
	header, measurements := &record.Header, &record.Measurements
	report := &Report{
		Workload: header.WorkloadName, RunID: header.RunID, Driver: record.Driver, IDKind: record.IDKind, NodeCount: header.NodeCount,
		PartCount: len(record.Parts), Problems: record.Problems, Faults: header.Faults, Failures: map[string]int64{},
		History: record.Summary.Check(record.Audits), ClockSkew: convertWait(record.Summary.Options.ClockSkew),
		Ordinary: SummarizeWaits(&measurements.Ordinary), Hot: SummarizeWaits(&measurements.Hot),
		GeneratorLag: SummarizeWaits(&measurements.Lag), CutSales: measurements.CutSales,
		FloorRoundTrip: SummarizeWaits(&record.Floor.RoundTrip), FloorFsync: SummarizeWaits(&record.Floor.Fsync),
	}
	var withSeats loadgen.Histogram
	withSeats.Merge(&measurements.Ordinary)
	withSeats.Merge(&measurements.Hot)
	report.WithSeats, report.Early, report.Attempts = SummarizeWaits(&withSeats), SummarizeWaits(&measurements.Early), SummarizeWaits(&measurements.Attempts)
	for index, site := range measurements.Sites {
		report.Sites = append(report.Sites, SiteReport{header.SiteNames[index], SummarizeWaits(&site.Waits), site.UnavailableCount, site.ClientCount})
	}
	report.addStreams(record)
	report.addReads(&measurements.Reads)
	report.addSeconds(record)
	report.WorstSeconds = findWorstSeconds(report.Seconds, header.Streams)
	report.addCost(record.Usage)
	report.Cost.ProxyCPUMicroseconds = divideOrZero(float64(measurements.ProxyCPUTime.Microseconds()), float64(report.AnswerCount))
	report.Time = newTimeReport(record)
	report.addSeats(record)
	report.addAudits(record.Audits)
	report.Audit.Duration = convertWait(record.AuditDuration)
	report.Passed = report.GetError() == nil
	return report
}

func sumUsage(series []Usage) (total Usage) {
	for index := range series {
		total.add(&series[index])
	}
	return total
}

func (report *Report) addStreams(record *Record) {
	var noResponseCount int64
	var totals [loadgen.ClassCount]loadgen.Histogram
	for index, stream := range record.Measurements.Streams {
		window := record.Header.Streams[index]
		end := min(int(math.Ceil(float64(window[1]))), len(record.Usage))
		usage, seats := sumUsage(record.Usage[min(int(window[0]), end):end]), float64(stream.GrantedUnits)
		added := StreamReport{
			Waits: map[string]Waits{}, GrantedUnits: stream.GrantedUnits,
			RebalanceMessagesPerSeat: divideOrZero(usage.Counters[counterRebalanceMessages], seats),
			PeerMessagesPerSeat:      divideOrZero(usage.Counters[counterPeerMessages], seats),
		}
		for class := range loadgen.ClassCount {
			added.Waits[classNames[class].key] = SummarizeWaits(&stream.Waits[class])
			totals[class].Merge(&stream.Waits[class])
			if class != loadgen.ClassLateRefusals {
				noResponseCount += stream.Waits[class].UnansweredCount
			}
		}
		report.Streams = append(report.Streams, added)
	}
	report.Waits = map[string]Waits{}
	for class := range totals {
		report.Waits[classNames[class].key] = SummarizeWaits(&totals[class])
	}
	if noResponseCount > 0 {
		report.Problems = append(report.Problems, fmt.Sprintf("%d requests got no final answer within the drain timeout", noResponseCount))
	}
}

func (report *Report) addReads(reads *loadgen.ReadMeasurements) {
	report.Reads, report.IncompleteReadCount = SummarizeWaits(&reads.Waits), reads.IncompleteCount
	if reads.UnexpectedCount > 0 {
		report.Problems = append(report.Problems, fmt.Sprintf("%d availability reads got neither their pool's status nor a 503", reads.UnexpectedCount))
	}
}

func (report *Report) addSeconds(record *Record) {
	for index, second := range record.Measurements.Seconds {
		added := SecondReport{
			Ordinary: SummarizeWaits(&second.Ordinary), Hot: SummarizeWaits(&second.Hot), Refusals: SummarizeWaits(&second.Refusals),
			RequestCount: second.RequestCount, AnswerCount: second.AnswerCount, GrantCount: second.GrantCount, RefusalCount: second.RefusalCount, Failures: second.Failures,
		}
		if index < len(record.Usage) {
			usage := &record.Usage[index]
			added.CPUCores, added.Transfers, added.Memory = usage.Counters[counterCPUSeconds], usage.Counters[counterTransfers], usage.MemoryBytes/mebibyte
			added.MaxNodeCores = usage.MaxCores
		}
		report.Seconds = append(report.Seconds, added)
		report.AnswerCount += second.AnswerCount
		for reason, count := range second.Failures {
			report.Failures[reason] += count
		}
	}
}

func (report *Report) addCost(series []Usage) {
	total := sumUsage(series)
	getPerResponse := func(counter int) float64 { return divideOrZero(total.Counters[counter], float64(report.AnswerCount)) }
	report.Cost = CostReport{
		CPUMicroseconds: 1e6 * getPerResponse(counterCPUSeconds), PeerMessages: getPerResponse(counterPeerMessages),
		RebalanceMessages: getPerResponse(counterRebalanceMessages), Transfers: getPerResponse(counterTransfers), Fsyncs: getPerResponse(counterFsyncs),
		DiskBytes:          getPerResponse(counterDiskBytes),
		TransfersPerSecond: divideOrZero(total.Counters[counterTransfers], float64(len(series))),
		Elections:          total.Counters[counterElections], PeakNodeMemory: total.MaxMemoryBytes / mebibyte, PeakNodeCores: total.MaxCores,
	}
	for _, usage := range series {
		report.Cost.PeakMemory = max(report.Cost.PeakMemory, usage.MemoryBytes/mebibyte)
	}
}

func (report *Report) addSeats(record *Record) {
	seats := &report.Seats
	seats.Missed = report.History.RefusedUnits
	pools := slices.Concat(record.Measurements.Pools, make([]loadgen.PoolMeasurements, len(record.Ideal)))
	for index, ideal := range record.Ideal {
		pool := &pools[index]
		seats.Sold += pool.Sold
		seats.IdealSold += ideal.Sold
		if ideal.SoldOutAt != deadline.Never {
			seats.SoldOutPoolCount++
			seats.SoldOutSold += pool.Sold
			seats.SoldOutIdealSold += ideal.Sold
		}
		if left := ideal.Limit - pool.Sold; left >= pool.SmallestWaiting {
			seats.Missed += min(left, pool.WaitingUnits)
		}
	}
}

func (report *Report) addAudits(audits []history.Audit) {
	total := &report.Audit
	for _, audit := range audits {
		total.PoolCount++
		total.Limit += audit.Limit
		total.Allocated += audit.Allocated
		total.Free += audit.Free
		total.InFlight += audit.InFlight
		if audit.Balanced {
			total.BalancedCount++
		}
	}
}
