package offsite

import "time"

// lagResolutionDivisor keeps the number of samples logarithmic in the lag, which it overstates by that fraction of its peak at most.
const lagResolutionDivisor = 16

// lagMeter measures the age of the oldest commit that is not acknowledged.
type lagMeter struct {
	samples            []lagSample
	length             int64
	acknowledgedLength int64
}

// lagSample covers the log from the previous sample's endLength on.
type lagSample struct {
	committedAt time.Duration
	endLength   int64
}

func (m *lagMeter) recordCommit(now time.Duration, length int64) {
	if length <= m.length {
		return
	}
	m.length = length
	if last := len(m.samples) - 1; last >= 0 && now-m.samples[last].committedAt <= m.getLag(now)/lagResolutionDivisor {
		m.samples[last].endLength = length
	} else {
		m.samples = append(m.samples, lagSample{now, length})
	}
}

func (m *lagMeter) recordAck(length int64) {
	m.acknowledgedLength = max(m.acknowledgedLength, length)
	for len(m.samples) > 0 && m.samples[0].endLength <= length {
		m.samples = m.samples[1:]
	}
}

func (m *lagMeter) getLag(now time.Duration) time.Duration {
	if len(m.samples) == 0 {
		return 0
	}
	return now - m.samples[0].committedAt
}

// discardAcks follows the loss of the holder.
func (m *lagMeter) discardAcks(now time.Duration) {
	if m.acknowledgedLength = 0; len(m.samples) == 0 {
		m.samples = append(m.samples, lagSample{now, m.length})
	}
}
