// Package workload reads workload files and expands them into attempts and faults. Every expansion
// is a pure function of the file.
package workload

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// Seconds is a time from the start of traffic, or a duration.
type Seconds float64

// GetDuration converts seconds to a time.Duration.
func (seconds Seconds) GetDuration() time.Duration {
	return time.Duration(float64(seconds) * float64(time.Second))
}

// Range is a closed interval of durations, [min, max].
type Range [2]Seconds

// Workload is a workload file, with every default filled in. docs/benchmarking.md describes the fields.
type Workload struct {
	Name         string        `json:"name"`
	Description  string        `json:"description"`
	Seed         int64         `json:"seed"`
	Cluster      Cluster       `json:"cluster"`
	ShowCount    int           `json:"shows,omitzero"`
	Pools        []PoolGroup   `json:"pools"`
	Duration     Seconds       `json:"duration_s"`
	Streams      []Stream      `json:"streams"`
	Faults       []Fault       `json:"faults"`
	RandomFaults *RandomFaults `json:"random_faults"`
}

// Cluster is the size and the link latency of a cluster.
type Cluster struct {
	SiteCount    int        `json:"sites"`
	NodesPerSite int        `json:"nodes_per_site"`
	RoundTrips   RoundTrips `json:"rtt_ms"`
}

// RoundTrips holds inter-site round trips in milliseconds: Matrix if it is not nil, else Uniform.
type RoundTrips struct {
	Uniform float64
	Matrix  [][]float64
}

// UnmarshalJSONFrom reads a number or a matrix.
func (roundTrips *RoundTrips) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	if decoder.PeekKind() == '[' {
		return json.UnmarshalDecode(decoder, &roundTrips.Matrix)
	}
	return json.UnmarshalDecode(decoder, &roundTrips.Uniform)
}

// GetRoundTrip returns the round trip between two different sites.
func (cluster *Cluster) GetRoundTrip(siteA, siteB int) time.Duration {
	milliseconds := cluster.RoundTrips.Uniform
	if cluster.RoundTrips.Matrix != nil {
		milliseconds = cluster.RoundTrips.Matrix[siteA][siteB]
	}
	return time.Duration(milliseconds * float64(time.Millisecond))
}

// PoolGroup is a run of pools with one limit.
type PoolGroup struct {
	Count int   `json:"count"`
	Limit int64 `json:"limit"`
	// OpensAt is 0 for pools that are open from the start.
	OpensAt Seconds `json:"opens_at_s"`
	// Parent is the index of a pool of an earlier group, in the same show.
	Parent *int `json:"parent,omitzero"`
}

// Stream is one Poisson process of buy attempts.
type Stream struct {
	Start             Seconds           `json:"start_s"`
	End               *Seconds          `json:"end_s"`
	Rate              float64           `json:"rate"`
	ReadsPerAttempt   float64           `json:"reads_per_attempt,omitzero"`
	SiteWeights       []float64         `json:"site_weights"`
	Shows             *ShowRange        `json:"shows,omitzero"`
	Pools             PoolRange         `json:"pools"`
	ExtraItems        []PoolRange       `json:"extra_items,omitzero"`
	AnyOf             int               `json:"any_of,omitzero"`
	MinQuantity       int               `json:"min_quantity,omitzero"`
	QuantityWeights   map[int64]float64 `json:"quantity_weights"`
	ForeignIDFraction float64           `json:"foreign_id_fraction"`
	DuplicateFraction float64           `json:"duplicate_fraction"`
	DuplicateDelay    *Range            `json:"duplicate_delay_s"`
	ReleaseFraction   float64           `json:"release_fraction"`
	ReleaseDelay      *Range            `json:"release_delay_s"`
	ExchangeFraction  float64           `json:"exchange_fraction,omitzero"`
	HoldFraction      float64           `json:"hold_fraction"`
	HoldTTL           Seconds           `json:"hold_ttl_s"`
	ExtendFraction    float64           `json:"extend_fraction"`
	ConfirmFraction   float64           `json:"confirm_fraction"`
	ConfirmDelay      *Range            `json:"confirm_delay_s"`
}

// PoolRange selects the pools of a stream. The pool of rank r has the weight r^-Zipf.
type PoolRange struct {
	First int     `json:"first"`
	Count *int    `json:"count"`
	Zipf  float64 `json:"zipf"`
	// IsByLimit multiplies each weight by the pool's limit.
	IsByLimit bool `json:"by_limit,omitzero"`
}

// Load reads and validates the workload file at path.
func Load(path string) (*Workload, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read workload: %w", err)
	}
	workload, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("workload %s: %w", path, err)
	}
	return workload, nil
}

// Parse decodes and validates a workload. Unknown fields, repeated fields and null are errors.
func Parse(data []byte) (*Workload, error) {
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	workload := &Workload{}
	if err := json.Unmarshal(data, workload, json.RejectUnknownMembers(true)); err != nil {
		return nil, describeJSONError(data, err)
	}
	if err := rejectNull(data); err != nil {
		return nil, err
	}
	if err := workload.validate(); err != nil {
		return nil, err
	}
	return workload, nil
}

// rejectNull finds the first null in valid JSON. json.Unmarshal reads it as a zero value.
func rejectNull(data []byte) error {
	for decoder := jsontext.NewDecoder(bytes.NewReader(data)); decoder.PeekKind() != 0; {
		if token, _ := decoder.ReadToken(); token.Kind() == 'n' {
			return fmt.Errorf("line %d: field %q must not be null", getLine(data, decoder.InputOffset()), decoder.StackPointer())
		}
	}
	return nil
}

func getLine(data []byte, offset int64) int {
	return 1 + bytes.Count(data[:min(int(offset), len(data))], []byte("\n"))
}

func describeJSONError(data []byte, err error) error {
	if syntaxError, found := errors.AsType[*jsontext.SyntacticError](err); found {
		return fmt.Errorf("line %d: invalid JSON at %q: %w", getLine(data, syntaxError.ByteOffset), syntaxError.JSONPointer, syntaxError.Err)
	}
	semanticError, found := errors.AsType[*json.SemanticError](err)
	switch {
	case !found:
		return err
	case errors.Is(err, json.ErrUnknownName):
		return fmt.Errorf("line %d: unknown field %q", getLine(data, semanticError.ByteOffset), semanticError.JSONPointer)
	}
	return fmt.Errorf("line %d: field %q: %w", getLine(data, semanticError.ByteOffset), semanticError.JSONPointer, err)
}

// RangeGroups yields the index and the group of each pool of every show.
func (workload *Workload) RangeGroups(yield func(uint32, *PoolGroup) bool) {
	var index uint32
	for range max(workload.ShowCount, 1) {
		for groupIndex := range workload.Pools {
			for range workload.Pools[groupIndex].Count {
				if !yield(index, &workload.Pools[groupIndex]) {
					return
				}
				index++
			}
		}
	}
}

// ListLimits returns the limit of each pool.
func (workload *Workload) ListLimits() []int64 {
	var limits []int64
	for _, group := range workload.RangeGroups {
		limits = append(limits, group.Limit)
	}
	return limits
}

// ScaleLoad multiplies every rate and the inventory by factor, so that pools sell out at about the same times.
// It changes the number of shows if the workload has any, and otherwise every limit.
func (workload *Workload) ScaleLoad(factor float64) error {
	if !(factor > 0 && factor <= 1e6) {
		return fmt.Errorf("scale=%v must be above 0 and at most 1000000", factor)
	}
	for index := range workload.Streams {
		workload.Streams[index].Rate *= factor
	}
	if workload.ShowCount > 0 {
		workload.scaleShows(factor)
		return workload.validate()
	}
	for index := range workload.Pools {
		group := &workload.Pools[index]
		group.Limit = int64(min(max(float64(group.Limit)*factor, 1), 2*maxUnits))
	}
	return workload.validate()
}
