package workload

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

const (
	maxUnits        = 1<<53 - 1
	maxSiteCount    = 255
	maxNodesPerSite = 10_000
	maxPoolCount    = 1_000_000
	maxStreamCount  = 1000
	maxAttemptCount = 2e9
	maxSeconds      = Seconds(24 * 60 * 60)
)

// validator collects the errors of the fields under one path.
type validator struct {
	path   string
	errors *[]error
}

func (parent validator) enterField(format string, arguments ...any) validator {
	return validator{parent.path + fmt.Sprintf(format, arguments...) + ".", parent.errors}
}

func (parent validator) require(isValid bool, field string, value any, requirement string) bool {
	if !isValid {
		*parent.errors = append(*parent.errors, fmt.Errorf("%s%s=%v %s", parent.path, field, value, requirement))
	}
	return isValid
}

func requireBetween[T cmp.Ordered](parent validator, field string, value, lowest, highest T) bool {
	return parent.require(value >= lowest && value <= highest, field, value, fmt.Sprintf("must be from %v to %v", lowest, highest))
}

func (parent validator) requirePositive(field string, value Seconds) bool {
	return parent.require(value >= 0.001 && value <= maxSeconds, field, value, fmt.Sprintf("is required and must be from 0.001 to %v", maxSeconds))
}

func (parent validator) requireRange(field string, value Range) {
	parent.require(value[0] >= 0 && value[0] <= value[1] && value[1] <= maxSeconds, field, value, fmt.Sprintf("must be [min, max] with 0 <= min <= max <= %v", maxSeconds))
}

func (parent validator) requireWeights(field string, weights []float64) {
	parent.require(len(weights) > 0 && slices.Min(weights) >= 0 && slices.Max(weights) > 0 && slices.Max(weights) <= 1e15,
		field, weights, "must have weights from 0 to 1e15, and at least one above 0")
}

// validate checks every field and fills in the defaults.
func (workload *Workload) validate() error {
	root := validator{errors: new([]error)}
	workload.Cluster.validate(root.enterField("cluster"))
	root.requirePositive("duration_s", workload.Duration)
	poolCount := 0
	for index, group := range workload.Pools {
		field := root.enterField("pools[%d]", index)
		if group.Parent != nil && requireBetween(field, "parent", *group.Parent, 0, poolCount-1) && len(*root.errors) == 0 {
			field.require(len(workload.ListAncestors(uint32(*group.Parent)))+2 <= protocol.MaxPoolLevels, "parent", *group.Parent, "is at the last level")
			parentGroup, _ := workload.findGroup(uint32(*group.Parent))
			field.require(parentGroup.OpensAt == 0, "parent", *group.Parent, "must have no opens_at_s")
		}
		if requireBetween(field, "count", group.Count, 1, maxPoolCount) {
			poolCount += group.Count
		}
		requireBetween(field, "limit", group.Limit, 0, maxUnits)
		requireBetween(field, "opens_at_s", group.OpensAt, 0, max(workload.Duration, 0))
	}
	requireBetween(root, "shows", workload.ShowCount, 0, maxPoolCount)
	requireBetween(root, "the number of pools", poolCount*min(max(workload.ShowCount, 1), maxPoolCount), 1, maxPoolCount)
	requireBetween(root, "the number of streams", len(workload.Streams), 1, maxStreamCount)
	// The remaining checks and defaults depend on the fields above.
	if len(*root.errors) > 0 {
		return errors.Join(*root.errors...)
	}
	var attemptCount float64
	for index := range workload.Streams {
		stream := &workload.Streams[index]
		stream.fillDefaults(workload)
		stream.validate(root.enterField("streams[%d]", index), workload, poolCount)
		attemptCount += stream.Rate * (1 + stream.ReadsPerAttempt) * float64(*stream.End-stream.Start)
	}
	root.require(attemptCount <= maxAttemptCount, "the number of attempts and reads", attemptCount, fmt.Sprintf("must be at most %v", maxAttemptCount))
	for index := range workload.Faults {
		workload.Faults[index].validate(root.enterField("faults[%d]", index), workload)
	}
	if workload.RandomFaults != nil {
		workload.RandomFaults.validate(root.enterField("random_faults"), workload)
	}
	return errors.Join(*root.errors...)
}

func (cluster *Cluster) validate(field validator) {
	requireBetween(field, "sites", cluster.SiteCount, 1, maxSiteCount)
	requireBetween(field, "nodes_per_site", cluster.NodesPerSite, 1, maxNodesPerSite)
	requireBetween(field, "rtt_ms", cluster.RoundTrips.Uniform, 0, 10_000)
	matrix := cluster.RoundTrips.Matrix
	isSquare := len(matrix) == cluster.SiteCount && !slices.ContainsFunc(matrix, func(row []float64) bool { return len(row) != len(matrix) })
	if matrix == nil || !field.require(isSquare, "rtt_ms", matrix, fmt.Sprintf("must have sites=%d rows and columns", cluster.SiteCount)) {
		return
	}
	for row := range matrix {
		for column, value := range matrix[row][:row+1] {
			name := fmt.Sprintf("rtt_ms[%d][%d]", row, column)
			requireBetween(field, name, value, 0, 10_000)
			field.require(value == matrix[column][row], name, value, fmt.Sprintf("must equal rtt_ms[%d][%d]=%v", column, row, matrix[column][row]))
		}
	}
}

func (stream *Stream) fillDefaults(workload *Workload) {
	stream.End = new(min(*cmp.Or(stream.End, &workload.Duration), workload.Duration))
	stream.DuplicateDelay = cmp.Or(stream.DuplicateDelay, &Range{0, 1})
	stream.ReleaseDelay = cmp.Or(stream.ReleaseDelay, &Range{1, 10})
	stream.ConfirmDelay = cmp.Or(stream.ConfirmDelay, &Range{0, stream.HoldTTL})
	if workload.ShowCount > 0 {
		stream.Shows = cmp.Or(stream.Shows, &ShowRange{})
	}
	if stream.SiteWeights == nil {
		stream.SiteWeights = slices.Repeat([]float64{1}, workload.Cluster.SiteCount)
	}
	if stream.QuantityWeights == nil {
		stream.QuantityWeights = map[int64]float64{1: 1}
	}
}

func (stream *Stream) validate(field validator, workload *Workload, poolCount int) {
	requireBetween(field, "start_s", stream.Start, 0, *stream.End)
	field.require(stream.Rate > 0 && stream.Rate <= 1e8, "rate", stream.Rate, "is required and must be above 0 and at most 1e8")
	if field.require(len(stream.SiteWeights) == workload.Cluster.SiteCount, "site_weights", stream.SiteWeights, fmt.Sprintf("must have sites=%d entries", workload.Cluster.SiteCount)) {
		field.requireWeights("site_weights", stream.SiteWeights)
	}
	if stream.Shows != nil && field.require(workload.ShowCount > 0, "shows", "{...}", "requires the workload's field shows") {
		stream.Shows.validate(field.enterField("shows"), workload.ShowCount)
	}
	stream.Pools.validate(field.enterField("pools"), poolCount)
	requireBetween(field, "extra_items length", len(stream.ExtraItems), 0, maxExtraItems)
	for index := range stream.ExtraItems {
		stream.ExtraItems[index].validate(field.enterField("extra_items[%d]", index), poolCount)
	}
	stream.validateOrders(field, workload)
	quantities, weights := stream.listQuantities()
	for _, quantity := range quantities {
		requireBetween(field, "quantity_weights key", quantity, 1, maxUnits)
	}
	field.requireWeights("quantity_weights", weights)
	requireBetween(field, "reads_per_attempt", stream.ReadsPerAttempt, 0, 1e6)
	requireBetween(field, "foreign_id_fraction", stream.ForeignIDFraction, 0, 1)
	requireBetween(field, "duplicate_fraction", stream.DuplicateFraction, 0, 1)
	requireBetween(field, "release_fraction", stream.ReleaseFraction, 0, 1)
	requireBetween(field, "hold_fraction", stream.HoldFraction, 0, 1)
	requireBetween(field, "extend_fraction", stream.ExtendFraction, 0, 1)
	requireBetween(field, "confirm_fraction", stream.ConfirmFraction, 0, 1)
	field.requireRange("duplicate_delay_s", *stream.DuplicateDelay)
	field.requireRange("release_delay_s", *stream.ReleaseDelay)
	if stream.HoldFraction > 0 && field.requirePositive("hold_ttl_s", stream.HoldTTL) {
		field.requireRange("confirm_delay_s", *stream.ConfirmDelay)
	}
}

// validate also fills in the default count.
func (pools *PoolRange) validate(field validator, poolCount int) {
	pools.Count = cmp.Or(pools.Count, new(poolCount-pools.First))
	if requireBetween(field, "first", pools.First, 0, poolCount-1) {
		requireBetween(field, "count", *pools.Count, 1, poolCount-pools.First)
	}
	requireBetween(field, "zipf", pools.Zipf, 0, 100)
}

func (stream *Stream) listQuantities() (quantities []int64, weights []float64) {
	quantities = slices.Sorted(maps.Keys(stream.QuantityWeights))
	for _, quantity := range quantities {
		weights = append(weights, stream.QuantityWeights[quantity])
	}
	return quantities, weights
}
