package httpapi

import (
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// ParseSavedGrant parses the body or the batch item of a grant request that an application has saved. It need not repeat id.
func ParseSavedGrant(body []byte, id string) (protocol.Request, error) {
	var decoder bodyDecoder
	var request object
	if decoder.parseBody(body, &request); request.hasField(fieldOp) && string(request.takeText(fieldOp)) != "grant" {
		request.fail("op=%s must be grant", formatExcerpt(request.values[fieldOp]))
	}
	if !request.hasField(fieldID) {
		request.values[fieldID] = appendString(nil, id)
	}
	parsed := parseGrant(&request, nil)
	if parsed.IsRemote = false; request.err == nil && parsed.ID != id {
		request.fail("id=%q differs from that of its line", parsed.ID)
	}
	return parsed, request.finish()
}

// ParseSavedWindows parses the member windows of a schedule, whose syntax must be valid.
func ParseSavedWindows(value []byte) ([]protocol.Window, error) { return parseWindows(value) }
