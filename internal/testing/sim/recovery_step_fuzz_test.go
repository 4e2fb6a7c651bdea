package sim

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

// stepMutator changes random fields of valid recovery steps.
type stepMutator struct {
	*rand.Rand
	texts []string
}

func (mutator stepMutator) mutateValue(value reflect.Value) {
	switch {
	case value.CanInt():
		value.SetInt([]int64{0, 1, 2, 7, 1000, 60_000, -1, -5, protocol.MaxUnits, -protocol.MaxUnits, math.MaxInt64, math.MinInt64}[mutator.IntN(12)])
	case value.CanUint():
		value.SetUint([]uint64{mutator.Uint64N(9), mutator.Uint64N(60), math.MaxUint64}[mutator.IntN(3)])
	case value.Kind() == reflect.Bool:
		value.SetBool(!value.Bool())
	case value.Kind() == reflect.String:
		value.SetString(mutator.texts[mutator.IntN(len(mutator.texts))])
	case value.Kind() == reflect.Struct:
		mutator.mutateValue(value.Field(mutator.IntN(value.NumField())))
	case value.Kind() == reflect.Array, value.CanFloat():
	case !value.IsNil() && mutator.IntN(8) == 0:
		value.SetZero()
	case value.Kind() == reflect.Pointer:
		if value.IsNil() {
			value.Set(reflect.New(value.Type().Elem()))
		}
		mutator.mutateValue(value.Elem())
	default:
		if value.Len() == 0 || mutator.IntN(4) == 0 {
			value.Set(reflect.Append(value, reflect.Zero(value.Type().Elem())))
		}
		mutator.mutateValue(value.Index(mutator.IntN(value.Len())))
	}
}

func (mutator stepMutator) drawImport(id string) protocol.Import {
	makeCart := func(minQuantity int64) *protocol.Cart {
		return &protocol.Cart{Items: []protocol.Item{{Pool: "other", Quantity: 2}, {Pool: showPool, Quantity: 2}}, MinQuantity: minQuantity}
	}
	decisions := []protocol.Request{
		{Operation: protocol.OperationGrant, Pool: showPool, Quantity: 3, TTLMillis: 60_000},
		{Operation: protocol.OperationGrant, Cart: makeCart(0), TTLMillis: 60_000},
		{Operation: protocol.OperationGrant, Cart: makeCart(1)},
		{Operation: protocol.OperationAdjust, Pool: showPool, Quantity: -2},
		{Operation: protocol.OperationIncreaseLimit, Pool: showPool, Quantity: 2, Query: &protocol.Query{}},
		{Operation: protocol.OperationCreatePool, Pool: "other", Quantity: 100},
	}
	imported := protocol.Import{Request: decisions[mutator.IntN(len(decisions))], IsForced: mutator.IntN(2) == 0}
	if request := &imported.Request; request.Operation != protocol.OperationCreatePool {
		request.ID, imported.OperationIDs = id, []protocol.OperationID{{ID: "release"}}
	}
	if request := imported.Request; request.Operation == protocol.OperationAdjust {
		imported.State = &protocol.OrderState{Outcome: protocol.OutcomeGranted}
	} else if request.Operation == protocol.OperationGrant {
		imported.State = &protocol.OrderState{
			Version: mutator.Uint64N(6), Outcome: protocol.OutcomeGranted, State: protocol.State(1 + mutator.IntN(4)), IsAmended: true, ExpiresAtMillis: wallEpoch.Milliseconds() + mutator.Int64N(60_000),
			Chosen: protocol.Item{Pool: showPool, Quantity: 2}, Items: []protocol.Item{{Pool: "other", Quantity: 2}, {Pool: showPool, Quantity: 3 + mutator.Int64N(2)}},
		}
		if imported.State.State <= protocol.StateConfirmed {
			imported.State.Items[mutator.IntN(2)].Remaining = 1 + mutator.Int64N(2)
		}
	}
	for mutator.IntN(3) == 0 {
		mutator.mutateValue(reflect.ValueOf(&imported).Elem())
	}
	return imported
}

func TestMutatedRecoveryStepsStopNoNode(t *testing.T) {
	t.Parallel()
	steps := []protocol.RecoveryStep{
		protocol.RecoveryStepReadLog, protocol.RecoveryStepCompareLog, protocol.RecoveryStepAppendLog, protocol.RecoveryStepFinishLog, protocol.RecoveryStepReadPools,
		protocol.RecoveryStepListHolds, protocol.RecoveryStepListRaises, protocol.RecoveryStepReadUpdate, protocol.RecoveryStepSettle, protocol.RecoveryStepImport,
	}
	for seed := range uint64(longtest.SelectSweep(10, 100)) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 1000)
			mutator := stepMutator{rand.New(rand.NewPCG(seed, 0)), []string{"", showPool, "other", "parent", "@s0/0:1", strings.Repeat("x", 255), strings.Repeat("x", 1024)}}
			scenario.expectCode(protocol.CodeOK, 0, makeGrant("@s0/0:1", 7))
			scenario.RunFor(time.Second)
			scenario.replaceSite(0)
			for range 300 {
				recovery := protocol.RecoveryRequest{
					Step: protocol.RecoveryStepImport, RecoveriesHash: scenario.cluster.HashRecoveries(),
					Imports: []protocol.Import{mutator.drawImport(fmt.Sprint("@s0/0:", mutator.IntN(100)))}, Settlements: []protocol.Settlement{{Pool: showPool, CreatedLimit: 1000}},
				}
				if mutator.IntN(3) == 0 {
					recovery.Step = steps[mutator.IntN(len(steps))]
					for _, field := range []any{&recovery.Log, &recovery.Chunk, &recovery.Cursor, &recovery.Settlements[0], &recovery.CompactedGeneration} {
						mutator.mutateValue(reflect.ValueOf(field).Elem())
					}
				}
				request := protocol.Request{Operation: protocol.OperationRecoverShard, Query: &protocol.Query{Recovery: &recovery}}
				if recovery.Step < protocol.RecoveryStepDescribe {
					request.Operation = protocol.OperationRecoverNode
				}
				body, _ := request.MarshalMsg(nil)
				if decoded, err := protocol.DecodeRecoveryStep(body); err == nil {
					scenario.submitOnce(0, decoded)
				}
			}
		})
	}
}
