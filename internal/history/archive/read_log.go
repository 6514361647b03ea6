package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/wire"
)

// A confirmed read has two keys without values:
//
//	clientReadTable | day (2) | client number (varint) | tick (3) | record
//	recordReadTable | day (2) | record | tick (3) | client number (varint)
//
// The day comes first, so that one range deletion expires it, and compactions leave earlier days alone.
// Formats 1 and 2 have stored reads in activityTable.

const (
	// tickDuration is the resolution of a read's time, which is rounded up.
	tickDuration = 10 * time.Millisecond
	ticksPerDay  = int64(day / tickDuration)
	tickBytes    = 3
	readDayBytes = 1 + 2
)

type loggedRead struct {
	record   wire.RecordID
	clientID string
	unixNano int64
}

// clientNumbers is the content of clientTable. It is safe for concurrent use.
type clientNumbers struct {
	mutex   sync.Mutex
	ids     []string // by number
	numbers map[string]uint64
}

func (d database) loadClientNumbers() error {
	keys, err := d.NewIter(&pebble.IterOptions{LowerBound: []byte{clientTable}, UpperBound: []byte{clientTable + 1}})
	if err != nil {
		return err
	}
	for keys.First(); keys.Valid() && err == nil; keys.Next() {
		if number := binary.BigEndian.Uint32(keys.Key()[1:]); int(number) != len(d.clients.ids) {
			err = fmt.Errorf("its table of clients has the number %d, expected %d", number, len(d.clients.ids))
		}
		d.clients.addLocked(string(keys.Value()))
	}
	return errors.Join(err, keys.Close())
}

func (c *clientNumbers) addLocked(clientID string) uint64 {
	number := uint64(len(c.ids))
	c.numbers[clientID] = number
	c.ids = append(c.ids, clientID)
	return number
}

// assignNumber adds a new number to batch.
func (c *clientNumbers) assignNumber(clientID string, batch *pebble.Batch) uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	number, isKnown := c.numbers[clientID]
	if !isKnown {
		number = c.addLocked(string([]byte(clientID))) // clientID may be a part of a larger allocation.
		_ = batch.Set(binary.BigEndian.AppendUint32([]byte{clientTable}, uint32(number)), []byte(clientID), nil)
	}
	return number
}

func (c *clientNumbers) findNumber(clientID string) (number uint64, isKnown bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	number, isKnown = c.numbers[clientID]
	return number, isKnown
}

func (c *clientNumbers) getID(number uint64) string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.ids[number]
}

func appendReadDay(key []byte, table byte, at time.Time) []byte {
	return binary.BigEndian.AppendUint16(append(key, table), uint16(at.Unix()/int64(day.Seconds())))
}

func appendTick(key []byte, at time.Time) []byte {
	tick := at.UnixNano() / int64(tickDuration) % ticksPerDay
	return append(key, byte(tick>>16), byte(tick>>8), byte(tick))
}

// decodeReadTime takes a key and the offset of its tick.
func decodeReadTime(key []byte, tickOffset int) time.Time {
	tick := int64(key[tickOffset])<<16 | int64(binary.BigEndian.Uint16(key[tickOffset+1:]))
	return time.Unix(0, (int64(binary.BigEndian.Uint16(key[1:]))*ticksPerDay+tick)*int64(tickDuration)).UTC()
}

// addReads must not be called concurrently with itself.
func (d database) addReads(reads []loggedRead) error {
	const maxKeyBytes = readDayBytes + len(wire.RecordID{}) + tickBytes + binary.MaxVarintLen32
	batch := d.NewBatchWithSize(2 * len(reads) * (maxKeyBytes + 3))
	defer batch.Close()
	keys, buffer := make([][]byte, 0, 2*len(reads)), make([]byte, 0, 2*len(reads)*maxKeyBytes)
	addKey := func(key []byte) {
		keys = append(keys, key)
		buffer = key[len(key):]
	}
	for _, read := range reads {
		number := d.clients.assignNumber(read.clientID, batch)
		at := time.Unix(0, read.unixNano+int64(tickDuration)-1)
		key := binary.AppendUvarint(appendReadDay(buffer, clientReadTable, at), number)
		addKey(append(appendTick(key, at), read.record[:]...))
		key = append(appendReadDay(buffer, recordReadTable, at), read.record[:]...)
		addKey(binary.AppendUvarint(appendTick(key, at), number))
	}
	slices.SortFunc(keys, bytes.Compare)
	for _, key := range keys {
		_ = batch.Set(key, nil, nil) // Only an indexed batch can fail.
	}
	return batch.Commit(pebble.NoSync)
}

// getReadSpan returns the keys of one day's confirmed reads, if subject selects any.
func (d database) getReadSpan(subject history.Subject, at time.Time) (span eventSpan, isSelected bool) {
	var record wire.RecordID
	switch subject.Index {
	case history.ReadsByClient:
		var number uint64
		number, isSelected = d.clients.findNumber(subject.Name)
		span.prefix = binary.AppendUvarint(appendReadDay(nil, clientReadTable, at), number)
	case history.ReadsOfRecord:
		isSelected = record.UnmarshalText([]byte(subject.Name)) == nil
		span.prefix = append(appendReadDay(nil, recordReadTable, at), record[:]...)
	}
	tickOffset := len(span.prefix)
	span.decodeKey = func(key []byte) history.Event {
		event := history.Event{Index: subject.Index, Time: decodeReadTime(key, tickOffset), ClientID: subject.Name, Record: record}
		if rest := key[tickOffset+tickBytes:]; subject.Index == history.ReadsByClient {
			event.Record = wire.RecordID(rest)
		} else {
			number, _ := binary.Uvarint(rest)
			event.ClientID = d.clients.getID(number)
		}
		return event
	}
	return span, isSelected
}
