// Package orderfile parses the file of `escrowd cluster settle --orders`: see docs/settlement-file.md.
package orderfile

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/escrowd/escrowd/internal/server/disaster"
)

// maxListedErrors keeps an error readable.
const maxListedErrors = 20

// Parse takes UTF-8 without a byte order mark. path starts each error.
func Parse(path string, content []byte) (lines disaster.Lines, err error) {
	var errs []error
	lineNumber := 0
	for text := range bytes.Lines(content) {
		if lineNumber++; len(bytes.TrimSpace(text)) == 0 {
			continue
		}
		if err := addLine(&lines, text, lineNumber); err != nil {
			if errs = append(errs, fmt.Errorf("%s:%d: %w", path, lineNumber, err)); len(errs) == maxListedErrors {
				break
			}
		}
	}
	if len(errs) == 0 && len(lines.Orders)+len(lines.Pools) == 0 {
		return lines, fmt.Errorf("--orders=%q is empty, as after a failed export; if there is nothing to restore, list any earlier order", path)
	}
	return lines, errors.Join(errs...)
}

func addLine(lines *disaster.Lines, text []byte, lineNumber int) error {
	var kind struct {
		Name  jsontext.Value `json:"name"`
		Limit jsontext.Value `json:"limit"`
		Delta jsontext.Value `json:"delta"`
		Op    jsontext.Value `json:"op"`
	}
	if err := json.Unmarshal(text, &kind); err != nil {
		return describeDecodingError(err)
	}
	parseOrder := parseGrantLine
	switch {
	case kind.Op != nil:
		return errors.New("member op belongs to a file of calls; expected the state of an order, an adjustment or a pool")
	case kind.Name != nil || kind.Limit != nil:
		line, err := parsePoolLine(text)
		line.LineNumber = lineNumber
		lines.Pools = append(lines.Pools, line)
		return err
	case kind.Delta != nil:
		parseOrder = parseAdjustmentLine
	}
	line, err := parseOrder(text)
	line.LineNumber = lineNumber
	lines.Orders = append(lines.Orders, line)
	return err
}

// decodeStrictly rejects an unknown member, which can be a misspelled one that protects an order.
func decodeStrictly(text []byte, target any) error {
	return describeDecodingError(json.Unmarshal(text, target, json.RejectUnknownMembers(true)))
}

// describeDecodingError names the member instead of a Go type.
func describeDecodingError(err error) error {
	const maxExcerptLength = 80
	switch semantic, isSemantic := errors.AsType[*json.SemanticError](err); {
	case err == nil:
		return nil
	case !isSemantic:
		return fmt.Errorf("expected one JSON object on each line: %w", err)
	case errors.Is(err, json.ErrUnknownName):
		return fmt.Errorf("member=%.*q is unknown", maxExcerptLength, semantic.JSONPointer)
	case semantic.JSONPointer == "":
		return errors.New("expected one JSON object on each line")
	default:
		return fmt.Errorf("member=%.*q has an invalid type or value; expected %s", maxExcerptLength, semantic.JSONPointer, describeType(semantic))
	}
}

func describeType(semantic *json.SemanticError) string {
	switch name := fmt.Sprint(semantic.GoType); name {
	case "time.Time":
		return "an RFC 3339 time with an offset"
	case "int64", "uint64":
		return "an integer"
	case "string", "bool":
		return "a " + name
	default:
		return "that of docs/settlement-file.md"
	}
}

// convertTime rounds up as the API does, and returns 0 for an absent member.
func convertTime(member string, value time.Time) (int64, error) {
	if value.IsZero() {
		return 0, nil
	}
	if millis := value.Add(time.Millisecond - 1).UnixMilli(); millis > 0 {
		return millis, nil
	}
	return 0, fmt.Errorf("%s=%s must be after 1970", member, value.Format(time.RFC3339))
}

func isPresent(value jsontext.Value) bool { return len(value) > 0 && value.Kind() != 'n' }
