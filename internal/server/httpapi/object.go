package httpapi

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/tinylib/msgp/msgp"

	"github.com/escrowd/escrowd/internal/base/pathname"
)

const (
	// maxExcerptLength bounds the part of an invalid value that an error repeats.
	maxExcerptLength = 80
)

// field identifies a member of a request body.
type field uint8

const (
	fieldOp field = iota
	fieldID
	fieldPool
	fieldQuantity
	fieldTTL
	fieldGrantID
	fieldDelta
	fieldLimit
	fieldSiteWeights
	fieldOpensAt
	fieldReference
	fieldChannel
	fieldClosesAt
	fieldWindows
	fieldTimeout
	fieldIDCount
	fieldItems
	fieldIfState
	fieldDurability
	fieldParent
	fieldAnyOf
	fieldMinQuantity
	fieldAdd
	fieldRemove
	fieldCount
)

var fieldNames = [fieldCount]string{
	"op", "id", "pool", "quantity", "ttl_ms", "grant_id", "delta", "limit", "site_weights", "opens_at",
	"reference", "channel", "closes_at", "windows", "timeout_ms",
	"count", "items", "if_state", "durability",
	"parent", "any_of", "min_quantity", "add", "remove",
}

// bodyDecoder reads one request body.
type bodyDecoder struct {
	jsontext.Decoder
	body   []byte
	source bytes.Buffer
	// packed replaces the other fields while isPacked is set.
	packed   packedReader
	isPacked bool
}

// start begins to decode body. Duplicate names and invalid UTF-8 are left for object to reject, so
// that they fail only the batch item that contains them.
func (decoder *bodyDecoder) start(body []byte) {
	decoder.body, decoder.isPacked = body, false
	decoder.source = *bytes.NewBuffer(body)
	decoder.Reset(&decoder.source, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
}

// readValue returns the next value as a part of the body, which outlives the next read.
func (decoder *bodyDecoder) readValue() (jsontext.Value, error) {
	if decoder.isPacked {
		return decoder.packed.readValue()
	}
	value, err := decoder.ReadValue()
	if err != nil {
		return nil, describeSyntaxError(err)
	}
	end := int(decoder.InputOffset())
	return decoder.body[end-len(value) : end], nil
}

// startArray begins to decode value, which is a member of parent. It reports false unless that is an array.
func (decoder *bodyDecoder) startArray(parent *object, value jsontext.Value) bool {
	if parent.isPacked {
		decoder.isPacked = true
		return decoder.packed.startArray(value)
	}
	decoder.start(value)
	return value.Kind() == '[' && decoder.readDelimiter() == nil
}

// hasElement reports whether the array of startArray has a further element.
func (decoder *bodyDecoder) hasElement() bool {
	if decoder.isPacked {
		return len(decoder.packed.unread) > 0
	}
	return decoder.PeekKind() != ']'
}

// readDelimiter consumes one of "{}[]" that PeekKind has found.
func (decoder *bodyDecoder) readDelimiter() error {
	_, err := decoder.ReadToken()
	return describeSyntaxError(err)
}

// finish rejects anything but white space after the top-level value.
func (decoder *bodyDecoder) finish() error {
	if rest := bytes.TrimLeft(decoder.body[decoder.InputOffset():], " \t\r\n"); len(rest) > 0 {
		return fmt.Errorf("body has trailing data=%s after its JSON value", formatExcerpt(rest))
	}
	return nil
}

func describeSyntaxError(err error) error {
	if err == nil {
		return nil
	}
	if syntaxError, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return fmt.Errorf("body is not valid JSON at offset=%d (path=%s): %w",
			syntaxError.ByteOffset, formatExcerpt([]byte(syntaxError.JSONPointer)), syntaxError.Err)
	}
	if errors.Is(err, io.EOF) {
		return errors.New("body is empty: expected a JSON object")
	}
	return err
}

// object holds the undecoded members of one JSON object or MessagePack map. Its methods take each member once and keep
// the first error, so a parser is a list of takes followed by finish.
type object struct {
	values [fieldCount]jsontext.Value
	// untaken has one bit per field that is present and not yet taken.
	untaken uint32
	// isPacked is set if values are MessagePack.
	isPacked bool
	err      error
}

// readObject reads the next value into target. It returns syntax errors, after which the body
// cannot be read further, and leaves every other error in target.
func (decoder *bodyDecoder) readObject(target *object) error {
	if decoder.isPacked {
		return decoder.packed.readObject(target)
	}
	*target = object{}
	if decoder.PeekKind() != '{' {
		value, err := decoder.readValue()
		target.fail("request=%s must be a JSON object", formatExcerpt(value))
		return err
	}
	if err := decoder.readDelimiter(); err != nil {
		return err
	}
	for decoder.PeekKind() != '}' {
		name, err := decoder.readValue()
		if err != nil {
			return err
		}
		value, err := decoder.readValue()
		if err != nil {
			return err
		}
		name, _ = unquote(name) // A name with invalid UTF-8 is unknown.
		target.addMember(name, value)
	}
	return decoder.readDelimiter()
}

func (object *object) addMember(name []byte, value jsontext.Value) {
	index := slices.IndexFunc(fieldNames[:], func(fieldName string) bool { return fieldName == string(name) })
	switch {
	case index < 0:
		object.fail("unknown field %s=%s", formatExcerpt(name), object.formatValue(value))
	case object.values[index] != nil:
		object.fail("duplicate field %s=%s", name, object.formatValue(value))
	default:
		object.values[index] = value
		if object.hasField(field(index)) {
			object.untaken |= 1 << index
		}
	}
}

func (object *object) fail(format string, arguments ...any) {
	if object.err == nil {
		object.err = fmt.Errorf(format, arguments...)
	}
}

// hasField treats null as omitted, since generated clients send it for an unset member.
func (object *object) hasField(name field) bool {
	return object.values[name] != nil && !object.isNull(name)
}

func (object *object) isNull(name field) bool { return string(object.values[name]) == "null" }

// takeValue returns a required member, or nil if it is absent.
func (object *object) takeValue(name field) jsontext.Value {
	if !object.hasField(name) {
		object.fail("field %s is required", fieldNames[name])
	}
	object.untaken &^= 1 << name
	return object.values[name]
}

// takeText returns a required string member. The result may alias the body.
func (object *object) takeText(name field) []byte {
	value := object.takeValue(name)
	if object.isPacked {
		if text, _, err := msgp.ReadStringZC(value); err == nil {
			return text
		}
	}
	if object.isPacked || value.Kind() != '"' {
		object.fail("%s=%s must be a string", fieldNames[name], object.formatValue(value))
		return nil
	}
	text, err := unquote(value)
	if err != nil {
		object.fail("%s=%s must be valid UTF-8 without unpaired surrogates", fieldNames[name], formatExcerpt(value))
	}
	return text
}

// takeName returns a copy of a required id or pool name.
func (object *object) takeName(name field) string {
	text := string(object.takeText(name))
	if object.err == nil {
		object.err = validateName(fieldNames[name], text)
	}
	return text
}

// takeInteger returns a required integer member.
func (object *object) takeInteger(name field, minimum, maximum int64) int64 {
	value := object.takeValue(name)
	if object.err != nil {
		return 0
	}
	if object.isPacked {
		number, _, err := msgp.ReadInt64Bytes(value)
		if err != nil || number < minimum || number > maximum {
			object.err = makeRangeError(fieldNames[name], object.formatValue(value), minimum, maximum)
			return 0
		}
		return number
	}
	var number int64
	number, object.err = parseInteger(fieldNames[name], value, minimum, maximum)
	return number
}

// finish returns the first error, or rejects a member that the operation does not take.
func (object *object) finish() error {
	if object.untaken != 0 {
		index := bits.TrailingZeros32(object.untaken)
		object.fail("unknown field %s=%s", fieldNames[index], object.formatValue(object.values[index]))
	}
	return object.err
}

func unquote(quoted jsontext.Value) ([]byte, error) {
	if bytes.IndexByte(quoted, '\\') < 0 {
		return quoted[1 : len(quoted)-1], nil
	}
	return jsontext.AppendUnquote(nil, quoted)
}

func parseInteger(fieldName string, value jsontext.Value, minimum, maximum int64) (int64, error) {
	number, err := strconv.ParseInt(string(value), 10, 64)
	if err != nil || number < minimum || number > maximum {
		return 0, makeRangeError(fieldName, formatExcerpt(value), minimum, maximum)
	}
	return number, nil
}

func makeRangeError(fieldName, excerpt string, minimum, maximum int64) error {
	return fmt.Errorf("%s=%s must be an integer from %d to %d", fieldName, excerpt, minimum, maximum)
}

// validateName checks an id or a pool name.
func validateName(fieldName, name string) error { return pathname.Validate(fieldName, name) }

func formatExcerpt(value []byte) string {
	if len(value) > maxExcerptLength {
		return string(value[:maxExcerptLength]) + "..."
	}
	return string(value)
}
