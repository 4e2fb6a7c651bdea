package ledger

import (
	"fmt"
	"slices"
	"strings"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// "Channels" in spec/settlement.md.

// savePossibleChannels follows the import of a grant request. Units of an order go to one channel's token at most.
func (current *importer) savePossibleChannels() error {
	channels := current.imported.PossibleChannels
	if len(channels) > 1 && current.record.Outcome == protocol.OutcomeGranted {
		return conflictError(fmt.Sprintf(`the grant is ambiguous, because tokens of channels=%q can have sent it; add its "channel", or "channel":"" if it had none`, channels))
	}
	if len(channels) > 0 {
		current.putResultRecord(channelRecordPrefix+current.id, &current.record, []byte(strings.Join(channels, "\x00")))
	}
	return nil
}

// MayHaveChannel reports whether a settlement has imported record without a channel, although a token may have added channel.
func (ledger *Ledger) MayHaveChannel(id string, record *Record, channel string) (bool, error) {
	if channel == "" || record.Channel != "" || record.Outcome == 0 {
		return false, nil
	}
	body, found, err := ledger.getDependentRecord(channelRecordPrefix+id, record)
	return found && slices.Contains(strings.Split(string(body), "\x00"), channel), err
}
