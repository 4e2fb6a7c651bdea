package client

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/go-json-experiment/json"
)

func FuzzScannerAgreesWithJSON(f *testing.F) {
	const decision = `{"id":"a","pool":"show","quantity":20,"outcome":"granted","expires_at":"2027-01-15T08:00:00.123Z"}`
	const soldOut = `{"type":"about:blank","title":"Conflict","status":409,"code":"sold_out","detail":"id=a was refused"}`
	const line = `{"index":10,"spread":true,"load":17,"status":201,"body":` + decision + "}\n"
	_, isDecision := scanDecision([]byte(decision), "a")
	if _, isSoldOut := scanSoldOut([]byte(soldOut)); !isDecision || !isSoldOut || !scanResult([]byte(line), &resultLine{}) {
		f.Fatal("the scanner does not read a node's layout")
	}
	for _, cart := range []string{
		`{"id":"a","items":[{"pool":"p","quantity":2},{"pool":"q","quantity":1}],"outcome":"granted"}`,
		`{"id":"a","outcome":"granted","state":"confirmed","items":[{"pool":"p","quantity":2,"remaining":1}]}`,
	} {
		if _, isScanned := scanDecision([]byte(cart), "a"); !isScanned {
			f.Fatalf("the scanner does not read cart=%s", cart)
		}
		f.Add([]byte(cart))
	}
	for _, seed := range []string{decision, soldOut, line, `{"id":"\u0061","pool":"é","quantity":01,"outcome":"granted"}`} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		var grant Grant
		if scanned, isScanned := scanDecision(input, "a"); isScanned &&
			(json.Unmarshal(input, &grant) != nil || !reflect.DeepEqual(scanned, grant)) {
			t.Errorf("input=%q: got grant=%+v, expected %+v", input, scanned, grant)
		}
		var problem Error
		if detail, isScanned := scanSoldOut(input); isScanned && (json.Unmarshal(input, &problem) != nil || !problem.Is(ErrSoldOut) || detail != problem.Detail) {
			t.Errorf("input=%q: got detail=%q, expected problem=%+v", input, detail, problem)
		}
		var scanned, decoded resultLine
		if scanResult(input, &scanned) && scanned.Body.IsValid() &&
			(json.Unmarshal(input, &decoded) != nil || scanned.Index != decoded.Index || scanned.Status != decoded.Status || scanned.IsSpread != decoded.IsSpread || scanned.Load != decoded.Load ||
				!bytes.Equal(bytes.TrimSpace(scanned.Body), decoded.Body)) {
			t.Errorf("input=%q: got result=%+v, expected %+v", input, scanned, decoded)
		}
	})
}
