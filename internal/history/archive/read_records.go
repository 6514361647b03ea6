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

// decodeRecordRead takes a key of recordReadTable, or one of activityTable that lists a read of a record.
// The keys of that record and day have the same first subjectBytes, which the time follows.
func decodeRecordRead(key []byte) (record wire.RecordID, at time.Time, subjectBytes int) {
	if key[0] == recordReadTable {
		subjectBytes = readDayBytes + len(record)
		return wire.RecordID(key[readDayBytes:]), decodeReadTime(key, subjectBytes), subjectBytes
	}
	const lengthOffset = 1 + 4 + 1
	subjectBytes = lengthOffset + 1 + int(key[lengthOffset])
	suffix := key[subjectBytes:]
	return wire.RecordID(suffix[8:]), time.Unix(0, int64(binary.BigEndian.Uint64(suffix))), subjectBytes
}

// scanReadRecords answers a query with ReadSince. It lists a record for each day from firstDay to now with such a read.
func (d database) scanReadRecords(query history.ScanQuery, firstDay, now time.Time) (page history.ScanPage, err error) {
	keys, err := d.NewIter(nil)
	if err != nil {
		return page, err
	}
	defer func() { err = errors.Join(err, keys.Close()) }()
	var prefixes [][]byte
	for _, at := range listDays(firstDay, now) {
		prefixes = append(prefixes, appendReadDay(nil, recordReadTable, at),
			append(encodeActivityDay(at), byte(history.ReadsOfRecord)),
			append(encodeActivityDay(at), byte(unconfirmedIndexes[history.ReadsOfRecord])))
	}
	slices.SortFunc(prefixes, bytes.Compare)
	since, pageBytes := query.ReadSince.Add(-history.RepetitionPeriod), 0
	for _, prefix := range prefixes {
		cursor := slices.MaxFunc([][]byte{prefix, query.Cursor}, bytes.Compare)
		for isValid := keys.SeekGE(cursor); isValid && bytes.HasPrefix(keys.Key(), prefix); {
			record, at, subjectBytes := decodeRecordRead(keys.Key())
			if at.Before(since) {
				isValid = keys.Next()
				continue
			}
			if pageBytes >= maxPageBytes {
				page.Next = bytes.Clone(keys.Key())
				return page, nil
			}
			value, err := d.readHighestValue(record)
			if err != nil {
				return page, err
			}
			page.Values = append(page.Values, value)
			pageBytes += versionKeyBytes + len(value.Stored)
			isValid = keys.SeekGE(slices.Concat(keys.Key()[:subjectBytes], []byte{0xff}))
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
