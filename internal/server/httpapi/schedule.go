package httpapi

import (
	"fmt"

	"github.com/go-json-experiment/json"

	"github.com/escrowd/escrowd/api"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func (server *Server) handleSchedule(exchange *Exchange) {
	body := exchange.parseBody()
	query := &protocol.Query{SaleCallID: body.takeID(exchange.getIdempotencyKey())}
	var err error
	if query.Windows, err = parseWindows(body.takeValue(fieldWindows)); err != nil {
		body.fail("%w", err)
	}
	request := protocol.Request{Operation: protocol.OperationSchedulePool, Pool: exchange.parameter, Query: query}
	server.executePoolChange(exchange, request, "pool schedule", "id", query.SaleCallID, "windows", query.Windows)
}

// parseWindows takes a value whose syntax is valid.
func parseWindows(value []byte) (windows []protocol.Window, err error) {
	var decoder bodyDecoder
	if decoder.start(value); decoder.PeekKind() != '[' || decoder.readDelimiter() != nil {
		return nil, fmt.Errorf("windows=%s must be an array of up to %d objects", formatExcerpt(value), protocol.MaxScheduleWindows)
	}
	for decoder.PeekKind() != ']' {
		if len(windows) == protocol.MaxScheduleWindows {
			return nil, fmt.Errorf("windows has more than %d elements", protocol.MaxScheduleWindows)
		}
		var element object
		if err := decoder.readObject(&element); err != nil {
			return nil, err
		}
		window := protocol.Window{Channel: element.takeChannel(), OpensAtMillis: element.takeTime(fieldOpensAt), ClosesAtMillis: element.takeTime(fieldClosesAt)}
		if window.ClosesAtMillis != 0 && window.ClosesAtMillis <= window.OpensAtMillis {
			element.fail("closes_at=%s must be after opens_at=%s", formatExcerpt(element.values[fieldClosesAt]), formatExcerpt(element.values[fieldOpensAt]))
		}
		if err := element.finish(); err != nil {
			return nil, fmt.Errorf("windows[%d]: %w", len(windows), err)
		}
		windows = append(windows, window)
	}
	return windows, nil
}

// takeChannel reads an optional member. An empty one is invalid, since it would open a presale to everyone.
func (object *object) takeChannel() string {
	if !object.hasField(fieldChannel) {
		return ""
	}
	if text := object.takeText(fieldChannel); len(text) == 0 || len(text) > protocol.MaxChannelLength {
		object.fail("channel=%q has %d bytes: expected 1 to %d", formatExcerpt(text), len(text), protocol.MaxChannelLength)
	}
	return object.takeName(fieldChannel)
}

func convertWindows(windows []protocol.Window) []api.Window {
	converted := make([]api.Window, len(windows))
	for index, window := range windows {
		converted[index] = api.Window{Channel: window.Channel, OpensAt: convertOptionalTime(window.OpensAtMillis), ClosesAt: convertOptionalTime(window.ClosesAtMillis)}
	}
	return converted
}

func appendWindows(output []byte, windows []protocol.Window) []byte {
	encoded, _ := json.Marshal(convertWindows(windows)) // parseWindows has rejected what cannot be encoded.
	return append(append(output, `,"windows":`...), encoded...)
}
