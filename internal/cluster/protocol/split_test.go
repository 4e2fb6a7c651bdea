package protocol

import (
	"fmt"
	"maps"
	"math/rand"
	"reflect"
	"slices"
	"testing"
	"testing/quick"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

// collectItems appends the elements of each slice field to items, by field name. It finds the fields by
// reflection, so a new field that Split omits fails the test. Retirements belongs to the header of every part.
func collectItems(items map[string][]string, container reflect.Value, header string) (itemCount int) {
	for field, value := range container.Fields() {
		if stream, isStream := reflect.TypeAssert[*StreamPacket](value); isStream && stream != nil {
			items[field.Name] = append(items[field.Name], fmt.Sprint(header, *stream))
			itemCount++
		}
		for index := 0; value.Kind() == reflect.Slice && field.Name != "Retirements" && index < value.Len(); index++ {
			if envelope, isEnvelope := reflect.TypeAssert[Envelope](value.Index(index)); isEnvelope {
				itemCount += collectItems(items, value.Index(index), fmt.Sprint(envelope.From, envelope.To, envelope.Term))
			} else {
				items[field.Name] = append(items[field.Name], fmt.Sprint(header, value.Index(index)))
				itemCount++
			}
		}
	}
	return itemCount
}

func TestSplitKeepsEveryItemAndBoundsEveryPacket(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		generated, _ := quick.Value(reflect.TypeFor[Packet](), rand.New(rand.NewSource(rapid.Int64().Draw(t, "seed"))))
		packet, maxBytes := generated.Interface().(Packet), rapid.IntRange(0, 4000).Draw(t, "maxBytes")
		envelope, _ := quick.Value(reflect.TypeFor[Envelope](), rand.New(rand.NewSource(rapid.Int64().Draw(t, "envelopeSeed"))))
		packet.Envelopes = append(packet.Envelopes, envelope.Interface().(Envelope))
		expected, actual := map[string][]string{}, map[string][]string{}
		collectItems(expected, reflect.ValueOf(packet), "")
		packet.Split(maxBytes, func(part *Packet) {
			encoded, _ := part.MarshalMsg(nil)
			if itemCount := collectItems(actual, reflect.ValueOf(*part), ""); len(encoded) > maxBytes && itemCount > 1 {
				t.Fatalf("a part with itemCount=%d has size=%d", itemCount, len(encoded))
			}
		})
		if !maps.EqualFunc(actual, expected, slices.Equal) {
			t.Fatalf("the parts hold %v, expected %v", actual, expected)
		}
	})
}

func TestDecoderAcceptsLargestPackets(t *testing.T) {
	packet := Packet{Replication: append(make([][]byte, MaxPacketBytes/2), make([]byte, MaxReplicationBytes))}
	packet.LeaderQueries = slices.Grow(packet.LeaderQueries, MaxPacketBytes)[:MaxPacketBytes]
	packet.Split(MaxPacketBytes, func(part *Packet) {
		encoded, _ := part.MarshalMsg(nil)
		if _, err := new(Packet).UnmarshalMsg(encoded); err != nil {
			t.Fatalf("decode a packet of size=%d: %v", len(encoded), err)
		}
	})
}
