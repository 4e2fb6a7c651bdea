package protocol

import (
	"bytes"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/tinylib/msgp/msgp"
)

func encodeStep(recovery RecoveryRequest) []byte {
	body, _ := (&Request{Operation: OperationRecoverShard, Query: &Query{Shard: 1, Recovery: &recovery}}).MarshalMsg(nil)
	return body
}

// fillContainers gives each pointer and slice below value one element, without recursion, and calls visit with each slice.
func fillContainers(value reflect.Value, parents []reflect.Type, visit func(slice reflect.Value)) {
	switch value.Kind() {
	case reflect.Struct:
		for _, field := range value.Fields() {
			fillContainers(field, append(parents, value.Type()), visit)
		}
	case reflect.Pointer:
		if !slices.Contains(parents, value.Type().Elem()) {
			value.Set(reflect.New(value.Type().Elem()))
			fillContainers(value.Elem(), parents, visit)
		}
	case reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		fillContainers(value.Index(0), parents, visit)
		visit(value)
	default:
	}
}

// Zero values take the most memory per encoded byte.
func TestStepWithAnyLongSliceIsScanned(t *testing.T) {
	var recovery RecoveryRequest
	fillContainers(reflect.ValueOf(&recovery).Elem(), []reflect.Type{reflect.TypeFor[Report]()}, func(slice reflect.Value) {
		previous := slice.Slice(0, 1)
		slice.Set(reflect.MakeSlice(slice.Type(), 5000, 5000))
		if err := scanStep(encodeStep(recovery)); err != nil {
			t.Errorf("type=%s: %v", slice.Type(), err)
		}
		slice.Set(previous)
	})
}

func TestStepWithForeignFieldOrLongNameIsRefused(t *testing.T) {
	longName := strings.Repeat("x", maxStepNameBytes+1)
	for _, request := range []Request{
		{Operation: OperationGrant, Query: &Query{Recovery: &RecoveryRequest{}}},
		{Operation: OperationRecoverShard},
		{Operation: OperationRecoverShard, Query: &Query{}},
		{Operation: OperationRecoverShard, Query: &Query{Recovery: &RecoveryRequest{}, Ancestors: []string{"venue"}}},
		{Operation: OperationRecoverShard, ID: "id", Query: &Query{Recovery: &RecoveryRequest{}}},
		{Operation: OperationRecoverShard, IsRemote: true, Query: &Query{Recovery: &RecoveryRequest{}}},
		{Operation: OperationRecoverShard, Query: &Query{Recovery: &RecoveryRequest{Settlements: []Settlement{{Pool: longName}}}}},
		{Operation: OperationRecoverShard, Query: &Query{Recovery: &RecoveryRequest{Imports: []Import{{Lineages: [][]string{{longName}}}}}}},
		{Operation: OperationRecoverShard, Query: &Query{Recovery: &RecoveryRequest{Imports: []Import{{Request: Request{ID: strings.Repeat("x", 70_000)}}}}}},
	} {
		body, _ := request.MarshalMsg(nil)
		if _, err := DecodeRecoveryStep(body); err == nil {
			t.Errorf("body=%.100q is accepted", body)
		}
	}
}

func FuzzDecodeRecoveryStep(f *testing.F) {
	valid := encodeStep(RecoveryRequest{Step: RecoveryStepImport, Cursor: "END", Imports: []Import{{Request: Request{ID: "id"}, State: &OrderState{}}}})
	prefix, _, _ := bytes.Cut(valid, []byte("END"))
	importsStart := slices.Concat(prefix, []byte("END"))
	operationIDsStart := slices.Concat(importsStart, msgp.AppendArrayHeader(nil, 1), msgp.AppendArrayHeader(nil, 3), msgp.AppendArrayHeader(nil, 0), msgp.AppendNil(nil))
	f.Add(valid)
	f.Add(bytes.Repeat(slices.Concat(operationIDsStart, msgp.AppendArrayHeader(nil, 1<<20), msgp.AppendArrayHeader(nil, 1)), 4))
	f.Add(bytes.Repeat(slices.Concat(operationIDsStart, msgp.AppendArrayHeader(nil, 1), msgp.AppendArrayHeader(nil, 1)), 1000))
	f.Add(slices.Concat(operationIDsStart, msgp.AppendArrayHeader(nil, 1<<18), bytes.Repeat(msgp.AppendArrayHeader(nil, 0), 1<<18+100)))
	f.Fuzz(func(t *testing.T, body []byte) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, _ = DecodeRecoveryStep(body)
		runtime.ReadMemStats(&after)
		if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > 2*maxStepExpansion*uint64(len(body))+1<<20 {
			t.Errorf("bodySize=%d took allocatedBytes=%d", len(body), allocatedBytes)
		}
	})
}
