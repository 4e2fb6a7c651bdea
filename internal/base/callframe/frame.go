// Package callframe is the binary encoding of a stream's calls and results, which the Go client and the proxy use.
// docs/formats.md describes it, and journal/binary-frames.md has the alternatives.
package callframe

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"
)

// Subprotocol is the value of Sec-WebSocket-Protocol that selects this encoding.
const Subprotocol = "escrowd.frames.1"

const (
	// sizeWidth is the width of the size that precedes each frame's payload.
	sizeWidth = 2
	// callHeaderSize is the size of the timeout and the flags that precede a call's item.
	callHeaderSize = 3
	flagJSONBody   = 1
)

// CutFrame splits the first frame off input. It returns isComplete=false, and all of input, if that has only a part of one.
func CutFrame(input []byte) (payload, rest []byte, isComplete bool) {
	if len(input) < sizeWidth {
		return nil, input, false
	}
	end := sizeWidth + int(binary.LittleEndian.Uint16(input))
	if len(input) < end {
		return nil, input, false
	}
	return input[sizeWidth:end:end], input[end:], true
}

// GetCompleteSize returns the size of the complete frames at the start of input.
func GetCompleteSize(input []byte) int {
	rest := input
	for isComplete := true; isComplete; {
		_, rest, isComplete = CutFrame(rest)
	}
	return len(input) - len(rest)
}

// CallOptions are the parts of a call's frame beside its item.
type CallOptions struct {
	// Timeout is 0 for the node's own. It is sent in whole milliseconds, and must be below 65 s.
	Timeout time.Duration
	// NeedsJSONBody requests Result.Body for a success too.
	NeedsJSONBody bool
}

// AppendCall appends the frame of item, which is an encoded Call or a JSON object.
func AppendCall(output []byte, options CallOptions, item []byte) []byte {
	output = binary.LittleEndian.AppendUint16(output, uint16(callHeaderSize+len(item)))
	output = binary.LittleEndian.AppendUint16(output, uint16(options.Timeout.Milliseconds()))
	var flags byte
	if options.NeedsJSONBody {
		flags = flagJSONBody
	}
	return append(append(output, flags), item...)
}

// ParseCall is the inverse of AppendCall, for the payload of a frame. item is not empty.
func ParseCall(payload []byte) (options CallOptions, item []byte, err error) {
	if len(payload) <= callHeaderSize {
		return options, nil, fmt.Errorf("frame has size=%d, expected more than %d bytes", len(payload), callHeaderSize)
	}
	flags := payload[callHeaderSize-1]
	if flags&^flagJSONBody != 0 {
		return options, nil, fmt.Errorf("frame has unknown flags=%#x", flags)
	}
	return CallOptions{time.Duration(binary.LittleEndian.Uint16(payload)) * time.Millisecond, flags == flagJSONBody}, payload[callHeaderSize:], nil
}

// IsJSON reports whether item, which is not empty, is JSON. No MessagePack map begins with a brace.
func IsJSON(item []byte) bool { return item[0] == '{' }

// AppendResult appends the frame of result.
func AppendResult(output []byte, result *Result) []byte {
	start := len(output)
	output, _ = result.MarshalMsg(append(output, 0, 0)) // Fails only for types that a Result does not contain.
	binary.LittleEndian.PutUint16(output[start:], uint16(len(output)-start-sizeWidth))
	return output
}

// ParseResult overwrites result with the payload of a frame. It reuses the memory of result.Body and result.Pool.
func ParseResult(payload []byte, result *Result) error {
	*result = Result{Body: result.Body[:0], Pool: result.Pool[:0]}
	rest, err := result.UnmarshalMsg(payload)
	if err == nil && len(rest) > 0 {
		return errors.New("result frame has trailing bytes")
	}
	return err
}
