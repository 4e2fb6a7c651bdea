package httpapi

import (
	"bytes"
	"fmt"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/tinylib/msgp/msgp"
)

// nullValue stands for a MessagePack nil. Its bytes are no single MessagePack value.
var nullValue = jsontext.Value("null")

// packedReader splits MessagePack into the members of objects, so that it shares the parsers and errors of JSON.
type packedReader struct{ unread []byte }

// parsePackedItem is parseBody for one MessagePack map.
func parsePackedItem(item []byte, target *object) {
	reader := packedReader{item}
	if err := reader.readObject(target); err != nil {
		target.err = err
	} else if len(reader.unread) > 0 {
		target.err = fmt.Errorf("item has trailing_size=%d bytes after its MessagePack map", len(reader.unread))
	}
}

// startArray takes exactly one value, so that the array ends with the input.
func (reader *packedReader) startArray(value []byte) (isArray bool) {
	var err error
	_, reader.unread, err = msgp.ReadArrayHeaderBytes(value)
	return err == nil
}

func (reader *packedReader) readValue() (jsontext.Value, error) {
	rest, err := msgp.Skip(reader.unread)
	if err != nil {
		return nil, describePackingError(err)
	}
	value := reader.unread[:len(reader.unread)-len(rest)]
	if reader.unread = rest; msgp.IsNil(value) {
		return nullValue, nil
	}
	return value, nil
}

// readObject is bodyDecoder.readObject.
func (reader *packedReader) readObject(target *object) error {
	*target = object{isPacked: true}
	memberCount, members, err := msgp.ReadMapHeaderBytes(reader.unread)
	if err != nil {
		value, err := reader.readValue()
		target.fail("request=%s must be a JSON object", target.formatValue(value))
		return err
	}
	for reader.unread = members; memberCount > 0; memberCount-- {
		var name []byte
		if name, reader.unread, err = msgp.ReadStringZC(reader.unread); err != nil {
			return describePackingError(err)
		}
		value, err := reader.readValue()
		if err != nil {
			return err
		}
		target.addMember(name, value)
	}
	return nil
}

func describePackingError(err error) error {
	return fmt.Errorf("item is not valid MessagePack: %w", err)
}

// formatValue returns an excerpt of one of the object's values, as JSON.
func (object *object) formatValue(value []byte) string {
	if !object.isPacked || bytes.Equal(value, nullValue) {
		return formatExcerpt(value)
	}
	if object.err != nil {
		return "" // Only the first error is reported, and a frame can have thousands.
	}
	var converted bytes.Buffer
	if _, err := msgp.UnmarshalAsJSON(&converted, value); err != nil {
		return fmt.Sprintf("0x%.*x", maxExcerptLength/2, value)
	}
	return formatExcerpt(converted.Bytes())
}
