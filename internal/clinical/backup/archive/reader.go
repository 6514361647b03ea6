package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"filippo.io/age"
	"github.com/klauspost/compress/zstd"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
)

// ErrDamaged means that a backup was truncated or altered.
var ErrDamaged = errors.New("the backup is truncated or damaged")

// Reader reads a backup. Every record that it returns is authentic, but only
// io.EOF from ReadRecord shows that the backup is complete.
type Reader struct {
	Header        Header
	FormatVersion int
	// IdleSources has the arguments of Writer.Finish, once ReadRecord has returned io.EOF.
	IdleSources []string
	// KeylessTombstones is complete at the same time. ReadRecord does not return them.
	KeylessTombstones []bulk.Record

	plaintext   io.Reader
	recordCount uint64
}

// NewReader reads the header of the backup in input.
func NewReader(input io.Reader, keyring *envelope.Keyring) (*Reader, error) {
	recipient := &keyringRecipient{keyring: keyring}
	compressed, err := age.Decrypt(input, recipient)
	if errors.Is(err, ErrWrongSecrets) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("not a readable maskstore backup: %w", err)
	}
	// With a concurrency of 1 the decoder starts no goroutine, and needs no Close.
	plaintext, err := zstd.NewReader(compressed, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	r := &Reader{FormatVersion: recipient.formatVersion, plaintext: plaintext}
	var header fileHeader
	if err := binary.Read(plaintext, binary.BigEndian, &header); err != nil {
		return nil, r.newDamageError(err)
	}
	clusterID := make([]byte, header.ClusterIDBytes)
	if _, err := io.ReadFull(plaintext, clusterID); err != nil {
		return nil, r.newDamageError(err)
	}
	r.Header = Header{ClusterID: string(clusterID), StartedAt: time.Unix(0, header.StartedAtUnixNano).UTC()}
	if r.FormatVersion >= 3 {
		if err := binary.Read(plaintext, binary.BigEndian, &r.Header.Epoch); err != nil {
			return nil, r.newDamageError(err)
		}
	}
	return r, nil
}

// ReadRecord returns the next record, or io.EOF at the intact end of the backup.
func (r *Reader) ReadRecord() (bulk.Record, error) {
	for {
		var header entryHeader
		if err := binary.Read(r.plaintext, binary.BigEndian, &header); err != nil {
			return bulk.Record{}, r.newDamageError(err)
		}
		if header.Kind == kindEnd {
			return bulk.Record{}, r.checkEnd(header.Counter)
		}
		record, err := r.readEntry(header)
		switch {
		case err == nil && header.Kind == kindIdleSource:
			r.IdleSources = append(r.IdleSources, record.Key)
		case record.IsKeyless:
			r.KeylessTombstones = append(r.KeylessTombstones, record)
		default:
			return record, err
		}
	}
}

// readEntry reads the fields that follow header.
func (r *Reader) readEntry(header entryHeader) (bulk.Record, error) {
	var extension entryExtension
	var err error
	switch {
	case r.FormatVersion == 2:
		err = binary.Read(r.plaintext, binary.BigEndian, &extension.ProvenanceBytes)
	case r.FormatVersion > 2:
		err = binary.Read(r.plaintext, binary.BigEndian, &extension)
	}
	if err != nil {
		return bulk.Record{}, r.newDamageError(err)
	}
	if header.Kind > kindKeylessTombstone || extension.ProvenanceBytes > envelope.MaxProvenanceBytes ||
		header.KeyBytes > wire.MaxKeyBytes || header.ValueBytes > wire.MaxValueBytes {
		return bulk.Record{}, r.newDamageError(fmt.Errorf("invalid entry header %+v", header))
	}
	keyEnd := int(header.KeyBytes)
	writerEnd := keyEnd + int(header.WriterBytes)
	provenanceEnd := writerEnd + int(extension.ProvenanceBytes)
	fields := make([]byte, provenanceEnd+int(header.ValueBytes))
	if _, err := io.ReadFull(r.plaintext, fields); err != nil {
		return bulk.Record{}, r.newDamageError(err)
	}
	requests, err := r.readRequests()
	var ballot wire.RecordBallot
	if err == nil && r.FormatVersion >= 5 {
		err = binary.Read(r.plaintext, binary.BigEndian, &ballot)
	}
	if err != nil {
		return bulk.Record{}, r.newDamageError(err)
	}
	r.recordCount++
	return bulk.Record{
		Plaintext: envelope.Plaintext{
			Key:        string(fields[:keyEnd]),
			Writer:     string(fields[keyEnd:writerEnd]),
			Deleted:    header.Kind == kindTombstone || header.Kind == kindKeylessTombstone,
			Value:      fields[provenanceEnd:],
			Provenance: fields[writerEnd:provenanceEnd],
		},
		Slot:      wire.Version{Counter: header.Counter, UnixNano: header.UnixNano, Origin: extension.Origin, Sequence: extension.Sequence},
		Ballot:    ballot,
		IsOmitted: header.Kind == kindOmitted,
		IsKeyless: header.Kind == kindKeylessTombstone,
		Requests:  requests,
	}, nil
}

func (r *Reader) readRequests() (requests []requesttable.Request, err error) {
	const maxCount = 2 * requesttable.MaxRetainedCount // above the fingerprints and entries of any table
	var count uint32
	if r.FormatVersion >= 4 {
		err = binary.Read(r.plaintext, binary.BigEndian, &count)
	}
	if err != nil || count == 0 {
		return nil, err
	}
	if count > maxCount {
		return nil, fmt.Errorf("an entry has %d request IDs, expected at most %d", count, maxCount)
	}
	stored := make([]storedRequest, count)
	if err := binary.Read(r.plaintext, binary.BigEndian, stored); err != nil {
		return nil, err
	}
	for _, request := range stored {
		requests = append(requests, requesttable.Request{ID: request.ID, UnixSeconds: request.UnixSeconds})
	}
	return requests, nil
}

// checkEnd reads to the end of the input, which authenticates the last chunk.
func (r *Reader) checkEnd(expectedCount uint64) error {
	extraBytes, err := io.Copy(io.Discard, r.plaintext)
	if err != nil {
		return r.newDamageError(err)
	}
	if extraBytes > 0 || r.recordCount != expectedCount {
		return r.newDamageError(fmt.Errorf("the end entry has a record count of %d and is followed by %d bytes", expectedCount, extraBytes))
	}
	return io.EOF
}

// newDamageError does not wrap cause, which may be io.EOF.
func (r *Reader) newDamageError(cause error) error {
	return fmt.Errorf("%w after %d records: %s", ErrDamaged, r.recordCount, cause.Error())
}
