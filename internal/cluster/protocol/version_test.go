package protocol

import (
	"bytes"
	"testing"

	"github.com/tinylib/msgp/msgp"
)

func TestPacketsOfOtherBuildsDecode(t *testing.T) {
	sent := Packet{ClusterVersion: 4, Requests: []ForwardedRequest{{CallID: 7}}, QueriedAt: 9}
	encoded, _ := sent.MarshalMsg(nil)
	fieldCount, fields, _ := msgp.ReadArrayHeaderBytes(encoded)
	longer := msgp.AppendMapStrStr(append(msgp.AppendArrayHeader(nil, fieldCount+1), fields...), map[string]string{"unknown": "field"})
	shorter := msgp.AppendUint8(msgp.AppendArrayHeader(nil, 1), 4)

	var reused Packet
	for _, test := range []struct {
		input    []byte
		expected Packet
	}{{longer, sent}, {shorter, Packet{ClusterVersion: 4}}} {
		reused.Reset()
		remainder, err := reused.UnmarshalMsg(test.input)
		actual, _ := reused.MarshalMsg(nil)
		if expected, _ := test.expected.MarshalMsg(nil); err != nil || len(remainder) > 0 || !bytes.Equal(actual, expected) {
			t.Errorf("input=%x: packet=%+v remainder=%x err=%v, expected %+v", test.input, reused, remainder, err, test.expected)
		}
	}
}
