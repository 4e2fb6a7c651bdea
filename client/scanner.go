package client

import (
	"bytes"
	"time"

	"github.com/go-json-experiment/json"
)

// scanner reads the exact layout that nodes write, without the reflection of package json. Any other
// layout, or an escape in a string, makes it fail, and the caller then uses that package.
type scanner struct {
	unread   []byte
	isFailed bool
}

// maxDigitCount keeps an integer within 64 bits.
const maxDigitCount = 18

func (scanner *scanner) skipOptional(literal string) bool {
	isPresent := len(scanner.unread) >= len(literal) && string(scanner.unread[:len(literal)]) == literal
	if isPresent {
		scanner.unread = scanner.unread[len(literal):]
	}
	return isPresent
}

func (scanner *scanner) skipRequired(literal string) {
	scanner.isFailed = !scanner.skipOptional(literal) || scanner.isFailed
}

// readInteger reads prefix and a non-negative integer.
func (scanner *scanner) readInteger(prefix string) (value int64) {
	scanner.skipRequired(prefix)
	unread, count := scanner.unread, 0
	for ; count < min(len(unread), maxDigitCount) && '0' <= unread[count] && unread[count] <= '9'; count++ {
		value = 10*value + int64(unread[count]-'0')
	}
	scanner.unread, scanner.isFailed = unread[count:], scanner.isFailed || count == 0 || count > 1 && unread[0] == '0'
	return value
}

// readString reads prefix, which ends with a quote, and the rest of a string of printable ASCII. To save an
// allocation, it returns the element of expected that equals the string, if there is one.
func (scanner *scanner) readString(prefix string, expected ...string) string {
	scanner.skipRequired(prefix)
	unread, count := scanner.unread, 0
	for count < len(unread) && ' ' <= unread[count] && unread[count] <= '~' && unread[count] != '"' && unread[count] != '\\' {
		count++
	}
	scanner.unread = unread[count:]
	scanner.skipRequired(`"`)
	for _, text := range expected {
		if text == string(unread[:count]) {
			return text
		}
	}
	return string(unread[:count])
}

// finishObject reports whether the whole input was read without a failure.
func (scanner *scanner) finishObject() bool {
	return !scanner.isFailed && string(scanner.unread) == "}"
}

// scanResult copies the body without validating it.
func scanResult(line []byte, target *result) (isScanned bool) {
	scanner := scanner{unread: line}
	scanned := result{Index: scanner.readInteger(`{"index":`), Count: 1, Body: target.Body[:0]}
	if scanner.skipOptional(`,"width":`) {
		scanned.Width = int(scanner.readInteger(""))
	}
	scanned.Status = int(scanner.readInteger(`,"status":`))
	scanner.skipRequired(`,"body":`)
	body, hasSuffix := bytes.CutSuffix(scanner.unread, []byte("}\n"))
	if isScanned = hasSuffix && !scanner.isFailed; isScanned {
		scanned.Body = append(scanned.Body, body...)
		*target = scanned
	}
	return isScanned
}

// scanDecision reads the response to a grant of id.
func scanDecision(body []byte, id string) (grant Grant, isScanned bool) {
	scanner := scanner{unread: body}
	grant = Grant{ID: scanner.readString(`{"id":"`, id), Pool: scanner.readString(`,"pool":"`), Quantity: scanner.readInteger(`,"quantity":`), Outcome: OutcomeGranted}
	scanner.skipRequired(`,"outcome":"granted"`)
	var err error
	if scanner.skipOptional(`,"expires_at":`) {
		var expiresAt time.Time
		err = json.Unmarshal([]byte(`"`+scanner.readString(`"`)+`"`), &expiresAt)
		grant.ExpiresAt = expiresAt
	}
	return grant, err == nil && scanner.finishObject()
}

func scanSoldOut(body []byte) (detail string, isScanned bool) {
	scanner := scanner{unread: body}
	detail = scanner.readString(`{"type":"about:blank","title":"Conflict","status":409,"code":"sold_out","detail":"`)
	return detail, scanner.finishObject()
}
