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

func (scanner *scanner) readOptionalInteger(prefix string) int64 {
	if !scanner.skipOptional(prefix) {
		return 0
	}
	return scanner.readInteger("")
}

// readItems returns nil unless the next member is items.
func (scanner *scanner) readItems() (items []Item) {
	if !scanner.skipOptional(`,"items":[{`) {
		return nil
	}
	for hasMore := true; hasMore; hasMore = scanner.skipOptional("},{") {
		items = append(items, Item{scanner.readString(`"pool":"`), scanner.readInteger(`,"quantity":`), scanner.readOptionalInteger(`,"remaining":`)})
	}
	scanner.skipRequired("}]")
	return items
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
func scanResult(line []byte, target *resultLine) (isScanned bool) {
	scanner := scanner{unread: line}
	scanned := resultLine{Index: scanner.readInteger(`{"index":`), GrantVersion: target.GrantVersion, Body: target.Body[:0]}
	scanned.IsSpread = scanner.skipOptional(`,"spread":true`)
	scanned.Load = scanner.readOptionalInteger(`,"load":`)
	scanned.Status = int(scanner.readInteger(`,"status":`))
	if scanner.skipOptional(`,"grant_version":`) {
		scanned.GrantVersion = scanner.readInteger("")
	}
	scanner.skipRequired(`,"body":`)
	body, hasSuffix := bytes.CutSuffix(scanner.unread, []byte("}\n"))
	if isScanned = hasSuffix && !scanner.isFailed; isScanned {
		scanned.Body = append(scanned.Body, body...)
		*target = scanned
	}
	return isScanned
}

// scanDecision reads a response that describes a granted id.
func scanDecision(body []byte, id string) (grant Grant, isScanned bool) {
	scanner := scanner{unread: body}
	grant = Grant{ID: scanner.readString(`{"id":"`, id), Outcome: OutcomeGranted}
	if scanner.skipOptional(`,"pool":`) {
		grant.Pool, grant.Quantity = scanner.readString(`"`), scanner.readInteger(`,"quantity":`)
	} else {
		grant.Items = scanner.readItems()
	}
	if scanner.skipRequired(`,"outcome":"granted"`); grant.Items == nil && scanner.skipOptional(`,"state":`) {
		grant.State = State(scanner.readString(`"`, string(StateHeld), string(StateConfirmed)))
		grant.Remaining, grant.Items = scanner.readOptionalInteger(`,"remaining":`), scanner.readItems()
	}
	var err error
	if scanner.skipOptional(`,"expires_at":`) {
		var expiresAt time.Time
		err = json.Unmarshal([]byte(`"`+scanner.readString(`"`)+`"`), &expiresAt)
		grant.ExpiresAt = expiresAt
	}
	if scanner.skipOptional(`,"reference":`) {
		grant.Reference = scanner.readString(`"`)
	}
	return grant, err == nil && scanner.finishObject()
}

func scanSoldOut(body []byte) (detail string, isScanned bool) {
	scanner := scanner{unread: body}
	detail = scanner.readString(`{"type":"about:blank","title":"Conflict","status":409,"code":"sold_out","detail":"`)
	return detail, scanner.finishObject()
}
