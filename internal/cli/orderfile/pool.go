package orderfile

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/escrowd/escrowd/internal/base/pathname"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/disaster"
	"github.com/escrowd/escrowd/internal/server/httpapi"
)

type poolLine struct {
	// These are the members of the response to a creation.
	Name     string    `json:"name"`
	Limit    *int64    `json:"limit"`
	Parent   string    `json:"parent"`
	OpensAt  time.Time `json:"opens_at"`
	Replayed bool      `json:"replayed"`

	Deleted      bool           `json:"deleted"`
	Open         *bool          `json:"open"`
	Windows      jsontext.Value `json:"windows"`
	OperationIDs []string       `json:"operation_ids"`
}

func parsePoolLine(text []byte) (parsed disaster.PoolLine, err error) {
	var line poolLine
	if err = decodeStrictly(text, &line); err != nil {
		return parsed, err
	}
	parsed = disaster.PoolLine{Name: line.Name, HasCreation: line.Limit != nil, Parent: line.Parent, IsDeleted: line.Deleted, SaleCallIDs: line.OperationIDs}
	if parsed.HasCreation {
		parsed.CreatedLimit = *line.Limit
	}
	switch {
	case parsed.CreatedLimit < 0 || parsed.CreatedLimit > protocol.MaxUnits:
		return parsed, fmt.Errorf("limit=%d must be an integer from 0 to %d", parsed.CreatedLimit, int64(protocol.MaxUnits))
	case line.Parent != "" && line.Parent == line.Name:
		return parsed, fmt.Errorf("parent=%.80q must be another pool", line.Parent)
	case !parsed.HasCreation && !line.Deleted && (line.Parent != "" || !line.OpensAt.IsZero()):
		return parsed, errors.New("members parent and opens_at describe the creation, and need its limit")
	case len(line.OperationIDs) > protocol.MaxSaleCalls:
		return parsed, fmt.Errorf("operation_ids has more than %d elements; list the latest", protocol.MaxSaleCalls)
	}
	if parsed.OpensAtMillis, err = convertTime("opens_at", line.OpensAt); err == nil {
		parsed.Sale, err = line.convertSale()
	}
	for _, id := range line.OperationIDs {
		err = cmp.Or(err, pathname.Validate("operation_ids", id))
	}
	return parsed, cmp.Or(pathname.Validate("name", line.Name), validateOptionalName("parent", line.Parent), err)
}

func (line *poolLine) convertSale() (sale *protocol.SaleCall, err error) {
	switch {
	case line.Open != nil && isPresent(line.Windows):
		return nil, errors.New("member windows excludes the member open")
	case line.Open != nil:
		return &protocol.SaleCall{IsOpen: *line.Open}, nil
	case isPresent(line.Windows):
		sale = &protocol.SaleCall{IsSchedule: true}
		sale.Windows, err = httpapi.ParseSavedWindows(line.Windows)
	}
	return sale, err
}
