package ledger

import (
	"encoding/binary"
	"fmt"
	"iter"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// A record's value is a header and a body. The header has all that compaction and the event feed read, so neither
// depends on the kinds of bodies. docs/formats.md specifies it.
const (
	// headerMarker starts no MessagePack value, and therefore no value without a header.
	headerMarker = 0xc1
	// The fixed part is the marker, the time, the event type and the number of pools.
	headerTimeSize    = 6
	fixedHeaderSize   = 3 + headerTimeSize
	headerFlagsOffset = 1 + headerTimeSize
	// permanentFlag shares the byte of the event type.
	permanentFlag = 0x80
)

// recordHeader is a decoded header. Its slices are parts of the value.
type recordHeader struct {
	// isPresent is false in records of formats 1 to 5, and in those that belong to no pool or id.
	isPresent bool
	// isPermanent keeps the record after the deletion of its pools.
	isPermanent bool
	timeMillis  int64
	eventType   protocol.EventType
	// pools holds a name and the event's units for each pool.
	pools    []byte
	changeID []byte
}

// change is the event that a record is written for. The zero value is none.
type change struct {
	eventType protocol.EventType
	// id is that of the release, extension or adjustment.
	id string
	// pool is "" if the change affects the remaining units of every pool of the grant.
	pool  string
	units int64
	// itemUnits, unless it is nil, replaces both with the units of each item.
	itemUnits []int64
}

// getEventUnits is 0 for a deleted pool, because nothing would tell a reader that has passed the purge of a missed event.
func (ledger *Ledger) getEventUnits(c *change, pool string, remainingUnits int64) int64 {
	switch {
	case c.eventType == protocol.EventNone || ledger.isPoolDeleted([]byte(pool)):
		return 0
	case c.pool == "":
		return remainingUnits
	case c.pool == pool:
		return c.units
	default:
		return 0
	}
}

// appendHeader appends the header of a record that lives as long as owner does.
func (ledger *Ledger) appendHeader(buffer []byte, owner *Record, cause *change) []byte {
	buffer = binary.LittleEndian.AppendUint64(append(buffer, headerMarker), uint64(max(ledger.wallMillis, 0)))
	typeAndCount, choices := buffer[len(buffer)-2:], owner.getOrder().Choices
	typeAndCount[0], typeAndCount[1] = byte(cause.eventType), byte(len(owner.Items)+len(choices))
	// The steps of a raise run on two shards, which learn of a deletion at different times.
	if owner.IsAdjustment || cause.eventType == protocol.EventPurged {
		typeAndCount[0] |= permanentFlag
	}
	if len(owner.Items) == 0 && owner.Pool != "" {
		typeAndCount[1]++
		buffer = appendHeaderPool(buffer, owner.Pool, ledger.getEventUnits(cause, owner.Pool, owner.Remaining))
	}
	for index := range owner.Items {
		item := &owner.Items[index]
		units := item.Remaining
		if cause.itemUnits != nil {
			units = cause.itemUnits[index]
		}
		buffer = appendHeaderPool(buffer, item.Pool, ledger.getEventUnits(cause, item.Pool, units))
	}
	for _, name := range choices {
		buffer = appendHeaderPool(buffer, name, 0)
	}
	if cause.eventType == protocol.EventNone {
		return buffer
	}
	return protowire.AppendString(buffer, cause.id)
}

func appendHeaderPool(buffer []byte, name string, units int64) []byte {
	return binary.AppendVarint(protowire.AppendString(buffer, name), units)
}

// decodeHeaderPool returns a size of 0 if data does not start with a pool.
func decodeHeaderPool(data []byte) (name []byte, units int64, size int) {
	name, nameSize := protowire.ConsumeBytes(data)
	if nameSize < 0 {
		return nil, 0, 0
	}
	units, unitsSize := binary.Varint(data[nameSize:])
	if unitsSize <= 0 {
		return nil, 0, 0
	}
	return name, units, nameSize + unitsSize
}

func splitRecord(value []byte) (header recordHeader, body []byte, err error) {
	if len(value) == 0 || value[0] != headerMarker {
		return header, value, nil
	}
	if len(value) < fixedHeaderSize {
		return header, nil, newHeaderError(value)
	}
	flags, poolCount := value[headerFlagsOffset], value[headerFlagsOffset+1]
	header = recordHeader{
		isPresent: true, isPermanent: flags&permanentFlag != 0, eventType: protocol.EventType(flags &^ permanentFlag),
		timeMillis: int64(binary.LittleEndian.Uint64(value[1:]) & (1<<(8*headerTimeSize) - 1)),
	}
	body = value[fixedHeaderSize:]
	for range poolCount {
		_, _, size := decodeHeaderPool(body)
		if size == 0 {
			return recordHeader{}, nil, newHeaderError(value)
		}
		body = body[size:]
	}
	header.pools = value[fixedHeaderSize : len(value)-len(body)]
	if header.eventType != protocol.EventNone {
		var size int
		if header.changeID, size = protowire.ConsumeBytes(body); size < 0 {
			return recordHeader{}, nil, newHeaderError(value)
		}
		body = body[size:]
	}
	return header, body, nil
}

func newHeaderError(value []byte) error {
	return fmt.Errorf("record value=%x has an incomplete header", value)
}

// rangePools yields the name of each pool, and the units of it that the event affects.
func (header *recordHeader) rangePools() iter.Seq2[[]byte, int64] {
	return func(yield func([]byte, int64) bool) {
		for data := header.pools; len(data) > 0; {
			name, units, size := decodeHeaderPool(data)
			if !yield(name, units) {
				return
			}
			data = data[size:]
		}
	}
}
