package protocol

import (
	"errors"
	"fmt"
	"reflect"

	"github.com/tinylib/msgp/msgp"
)

const (
	// maxStepDepth exceeds the nesting of every step, whose types are recursive.
	maxStepDepth = 16
	// maxStepExpansion exceeds the bytes of memory per byte of any step that a command encodes, apart from stepOverheadBytes.
	maxStepExpansion  = 24
	stepOverheadBytes = 16 << 10
	// maxStepNameBytes is the limit of a pool's name. Ids and cursors, which can include one, have maxStepTextBytes.
	maxStepNameBytes = 255
	maxStepTextBytes = 1024
)

// poolNameFields are the fields, of any type in a step, whose strings are names of pools.
var poolNameFields = map[string]bool{"Pool": true, "Pools": true, "Ancestors": true, "Lineages": true, "DeletedPools": true, "RefusedPool": true}

// DecodeRecoveryStep decodes and validates a step from outside the cluster, with memory in proportion to len(body).
func DecodeRecoveryStep(body []byte) (request Request, err error) {
	if err := scanStep(body); err != nil {
		return Request{}, err
	}
	if _, err := request.UnmarshalMsg(body); err != nil {
		return Request{}, err
	}
	if request.Operation != OperationRecoverShard && request.Operation != OperationRecoverNode || request.Query == nil || request.Query.Recovery == nil {
		return Request{}, fmt.Errorf("operation=%d is no recovery operation, or lacks Query.Recovery", request.Operation)
	}
	step := Request{Operation: request.Operation, Query: &Query{Shard: request.Query.Shard, Recovery: request.Query.Recovery}}
	if !reflect.DeepEqual(request, step) {
		return Request{}, errors.New("it has a field other than Operation, Query.Shard and Query.Recovery")
	}
	return step, step.Query.Recovery.validate()
}

func scanStep(body []byte) error {
	scanner := stepScanner{remainder: body, remainingBytes: maxStepExpansion*uint64(len(body)) + stepOverheadBytes}
	return scanner.scanValue(reflect.TypeFor[Request](), "", 0)
}

// stepScanner reads a body as the generated decoder would, which allocates each slice from its declared length, but allocates nothing.
type stepScanner struct {
	remainder []byte
	// remainingBytes is the memory that the rest of the body may take.
	remainingBytes uint64
}

// scanValue takes a nil valueType for a field of a later build, which the decoder skips.
func (scanner *stepScanner) scanValue(valueType reflect.Type, fieldName string, depth int) (err error) {
	switch encodedType := msgp.NextType(scanner.remainder); {
	case depth > maxStepDepth:
		return fmt.Errorf("field=%s is nested deeper than depth=%d", fieldName, maxStepDepth)
	case encodedType == msgp.ArrayType:
		return scanner.scanArray(valueType, fieldName, depth)
	case encodedType == msgp.MapType:
		return fmt.Errorf("field=%s is a map, which no step has", fieldName)
	case encodedType == msgp.StrType:
		maxLength := maxStepTextBytes
		if poolNameFields[fieldName] {
			maxLength = maxStepNameBytes
		}
		var text []byte
		if text, scanner.remainder, err = msgp.ReadStringZC(scanner.remainder); len(text) > maxLength {
			return fmt.Errorf("field=%s has length=%d, expected at most %d", fieldName, len(text), maxLength)
		}
	default:
		scanner.remainder, err = msgp.Skip(scanner.remainder)
	}
	return err
}

func (scanner *stepScanner) scanArray(arrayType reflect.Type, fieldName string, depth int) (err error) {
	var length uint32
	if length, scanner.remainder, err = msgp.ReadArrayHeaderBytes(scanner.remainder); err != nil {
		return err
	}
	var allocatedBytes uint64
	if arrayType != nil && arrayType.Kind() == reflect.Pointer {
		arrayType = arrayType.Elem()
		allocatedBytes = uint64(arrayType.Size())
	} else if arrayType != nil && arrayType.Kind() == reflect.Slice {
		allocatedBytes = uint64(length) * uint64(arrayType.Elem().Size())
	}
	if allocatedBytes > scanner.remainingBytes {
		return fmt.Errorf("field=%s with length=%d needs more memory than a body of this size can", fieldName, length)
	}
	scanner.remainingBytes -= allocatedBytes
	for index := 0; index < int(length) && err == nil; index++ {
		switch {
		case arrayType != nil && arrayType.Kind() == reflect.Slice:
			err = scanner.scanValue(arrayType.Elem(), fieldName, depth+1)
		case arrayType != nil && arrayType.Kind() == reflect.Struct && index < arrayType.NumField():
			field := arrayType.Field(index)
			err = scanner.scanValue(field.Type, field.Name, depth+1)
		default:
			err = scanner.scanValue(nil, fieldName, depth+1)
		}
	}
	return err
}
