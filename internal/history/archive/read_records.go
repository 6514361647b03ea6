package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/wire"
)

// scanReadRecords answers a query with ReadSince. It lists a record once for each day from firstDay to now with such a read.
func (d database) scanReadRecords(query history.ScanQuery, firstDay, now time.Time) (page history.ScanPage, err error) {
	keys, err := d.NewIter(nil)
	if err != nil {
		return page, err
	}
	defer func() { err = errors.Join(err, keys.Close()) }()
	since := max(query.ReadSince.Add(-history.RepetitionPeriod).Unix(), 0) * int64(time.Second)
	pageBytes := 0
	for at := firstDay.Add(-history.RepetitionPeriod).Truncate(day); !at.After(now); at = at.Add(day) {
		prefix := append(encodeActivityDay(at), byte(history.ReadsOfRecord))
		cursor := slices.MaxFunc([][]byte{prefix, query.Cursor}, bytes.Compare)
		for keys.SeekGE(cursor) && bytes.HasPrefix(keys.Key(), prefix) {
			if pageBytes >= maxPageBytes {
				page.Next = cursor
				return page, nil
			}
			subjectBytes := len(prefix) + 1 + int(keys.Key()[len(prefix)])
			subject, suffix := slices.Clip(bytes.Clone(keys.Key()[:subjectBytes])), keys.Key()[subjectBytes:]
			if int64(binary.BigEndian.Uint64(suffix)) < since {
				cursor = binary.BigEndian.AppendUint64(subject, uint64(since))
				continue
			}
			value, err := d.readHighestValue(wire.RecordID(suffix[8:]))
			if err != nil {
				return page, err
			}
			page.Values = append(page.Values, value)
			pageBytes += versionKeyBytes + len(value.Stored)
			cursor = slices.Concat(subject, []byte{0xff})
		}
		if err := keys.Error(); err != nil {
			return page, err // The next seek would clear it.
		}
	}
	return page, nil
}

// readHighestValue returns only the record's ID if it has no value.
func (d database) readHighestValue(record wire.RecordID) (history.ScannedValue, error) {
	value := history.ScannedValue{Record: record}
	start, end := getRecordRange(valueTable, record)
	values, err := d.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return value, err
	}
	if values.Last() {
		value.ETag = decodeVersionKey(values.Key()).etag
		value.Stored = bytes.Clone(values.Value())
	}
	return value, values.Close()
}
