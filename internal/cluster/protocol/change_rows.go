package protocol

import (
	"encoding/binary"
	"errors"
	"math"
	"reflect"
	"slices"
)

// attemptRateScale is the steps per attempt and second in which a row has its rate.
const attemptRateScale = 16

// ErrMalformedRow reports ChangePage.Rows that AppendRow cannot have written.
var ErrMalformedRow = errors.New("page of changes has a malformed row")

// Row is a decoded element of ChangePage.Rows.
type Row struct {
	// Index identifies the pool among the rows of its source, from a full row until the next full row with that index.
	Index int
	// IsFull is set if the row has Name and the settings of Figures. Every row has the counters.
	IsFull bool
	// Name points into the page. Figures.Pool is not set.
	Name    []byte
	Figures PoolFigures
}

// HasEqualSettings compares the figures that only a full row has. No sale changes them.
func (figures *PoolFigures) HasEqualSettings(other *PoolFigures) bool {
	return figures.Limit == other.Limit && figures.KnownLimit == other.KnownLimit && figures.KnownLimitVersion == other.KnownLimitVersion &&
		(figures.Details == other.Details || reflect.DeepEqual(figures.Details, other.Details))
}

// CopySettings copies the figures of HasEqualSettings.
func (figures *PoolFigures) CopySettings(from *PoolFigures) {
	figures.Limit, figures.KnownLimit, figures.KnownLimitVersion, figures.Details = from.Limit, from.KnownLimit, from.KnownLimitVersion, from.Details
}

// HasEqualCounters compares the figures that every row has.
func (figures *PoolFigures) HasEqualCounters(other *PoolFigures) bool {
	return figures.Allocated == other.Allocated && figures.Held == other.Held && figures.Free == other.Free &&
		figures.AttemptRate == other.AttemptRate && figures.Flags == other.Flags && slices.Equal(figures.FreeBySite, other.FreeBySite)
}

// CopyCounters copies the figures of HasEqualCounters. It overwrites the elements of figures.FreeBySite.
func (figures *PoolFigures) CopyCounters(from *PoolFigures) {
	figures.Allocated, figures.Held, figures.Free, figures.AttemptRate, figures.Flags = from.Allocated, from.Held, from.Free, from.AttemptRate, from.Flags
	figures.FreeBySite = append(figures.FreeBySite[:0], from.FreeBySite...)
}

// AddPool appends a full row with index 0, for a source that does not number its pools.
func (page *ChangePage) AddPool(figures PoolFigures) { page.AppendRow(0, true, &figures) }

// AppendRow appends a row whose index exceeds that of the previous one, or else 0, by indexGap.
func (page *ChangePage) AppendRow(indexGap int, isFull bool, figures *PoolFigures) {
	header := uint64(indexGap) << 1
	if isFull {
		header++
	}
	rows := append(binary.AppendUvarint(page.Rows, header), byte(figures.Flags))
	rows = binary.AppendVarint(binary.AppendVarint(rows, figures.Allocated), figures.Held)
	rows = binary.AppendUvarint(rows, uint64(float64(figures.AttemptRate)*attemptRateScale+0.5))
	if rows = binary.AppendUvarint(rows, uint64(len(figures.FreeBySite))); len(figures.FreeBySite) == 0 {
		rows = binary.AppendVarint(rows, figures.Free)
	}
	for _, free := range figures.FreeBySite {
		rows = binary.AppendVarint(rows, free)
	}
	if isFull {
		rows = append(binary.AppendUvarint(rows, uint64(len(figures.Pool))), figures.Pool...)
		rows = binary.AppendUvarint(binary.AppendVarint(binary.AppendVarint(rows, figures.Limit), figures.KnownLimit), figures.KnownLimitVersion)
		if figures.Details == nil {
			rows = append(rows, 0)
		} else {
			rows, _ = figures.Details.MarshalMsg(append(rows, 1)) // Fails only for types that are not used here.
		}
	}
	page.Rows, page.RowCount = rows, page.RowCount+1
}

// VisitRows passes each row to visit, which must keep neither its parameter nor Figures.FreeBySite. It stops at the first error.
func (page *ChangePage) VisitRows(visit func(*Row) error) error {
	var row Row
	for decoder := (rowDecoder{rows: page.Rows}); decoder.offset < len(decoder.rows); {
		if decoder.decodeRow(&row); decoder.hasFailed {
			return ErrMalformedRow
		} else if err := visit(&row); err != nil {
			return err
		}
	}
	return nil
}

// ListPools returns the figures of the full rows.
func (page *ChangePage) ListPools() (pools []PoolFigures, err error) {
	err = page.VisitRows(func(row *Row) error {
		if row.IsFull {
			pools = append(pools, PoolFigures{Pool: string(row.Name)})
			pools[len(pools)-1].CopySettings(&row.Figures)
			pools[len(pools)-1].CopyCounters(&row.Figures)
		}
		return nil
	})
	return pools, err
}

type rowDecoder struct {
	rows      []byte
	offset    int
	hasFailed bool
	// details is the last decoded value, and encodedDetails its bytes. The pools of one show usually have equal ones.
	details        *PoolDetails
	encodedDetails string
}

func (decoder *rowDecoder) decodeRow(row *Row) {
	header, figures := decoder.readUnsigned(), &row.Figures
	decoder.hasFailed = decoder.hasFailed || header>>1 > uint64(math.MaxInt32-row.Index)
	row.Index, row.IsFull = row.Index+int(header>>1), header&1 == 1
	if flags := decoder.readBytes(1); len(flags) == 1 {
		figures.Flags = PoolFlags(flags[0])
	}
	figures.Allocated, figures.Held, figures.AttemptRate = decoder.readSigned(), decoder.readSigned(), float32(decoder.readUnsigned())/attemptRateScale
	figures.Free, figures.FreeBySite = 0, figures.FreeBySite[:0]
	siteCount := decoder.readUnsigned()
	if siteCount == 0 {
		figures.Free = decoder.readSigned()
	}
	for ; siteCount > 0 && !decoder.hasFailed; siteCount-- {
		free := decoder.readSigned()
		figures.Free, figures.FreeBySite = figures.Free+free, append(figures.FreeBySite, free)
	}
	if row.IsFull {
		row.Name = decoder.readBytes(decoder.readUnsigned())
		figures.Limit, figures.KnownLimit, figures.KnownLimitVersion, figures.Details = decoder.readSigned(), decoder.readSigned(), decoder.readUnsigned(), nil
		if decoder.readUnsigned() != 0 {
			figures.Details = decoder.readDetails()
		}
	}
}

func (decoder *rowDecoder) readDetails() *PoolDetails {
	unread := decoder.rows[decoder.offset:]
	if size := len(decoder.encodedDetails); size == 0 || len(unread) < size || string(unread[:size]) != decoder.encodedDetails {
		decoder.details = &PoolDetails{}
		rest, err := decoder.details.UnmarshalMsg(unread)
		if err != nil {
			decoder.hasFailed = true
			return nil
		}
		decoder.encodedDetails = string(unread[:len(unread)-len(rest)])
	}
	decoder.offset += len(decoder.encodedDetails)
	return decoder.details
}

func (decoder *rowDecoder) readUnsigned() uint64 {
	value, size := binary.Uvarint(decoder.rows[decoder.offset:])
	if size <= 0 {
		decoder.hasFailed = true
		return 0
	}
	decoder.offset += size
	return value
}

func (decoder *rowDecoder) readSigned() int64 {
	value := decoder.readUnsigned()
	return int64(value>>1) ^ -int64(value&1)
}

func (decoder *rowDecoder) readBytes(size uint64) []byte {
	if size > uint64(len(decoder.rows)-decoder.offset) {
		decoder.hasFailed = true
		return nil
	}
	decoder.offset += int(size)
	return decoder.rows[decoder.offset-int(size) : decoder.offset]
}
