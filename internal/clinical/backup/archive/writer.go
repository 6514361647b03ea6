package archive

import (
	"encoding/binary"
	"io"

	"filippo.io/age"
	"github.com/klauspost/compress/zstd"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/records/envelope"
)

// Writer writes a backup. It is not safe for concurrent use.
type Writer struct {
	encrypter   io.WriteCloser
	compressor  *zstd.Encoder
	recordCount uint64
}

// NewWriter starts a backup on output under the value key that valueKeyID names or, if that is empty, keyring's active one.
func NewWriter(output io.Writer, keyring *envelope.Keyring, valueKeyID []byte, header Header) (*Writer, error) {
	encrypter, err := age.Encrypt(output, &keyringRecipient{keyring: keyring, valueKeyID: valueKeyID})
	if err != nil {
		return nil, err
	}
	compressor, err := zstd.NewWriter(encrypter, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	w := &Writer{encrypter: encrypter, compressor: compressor}
	epoch := binary.BigEndian.AppendUint64(nil, header.Epoch)
	return w, w.writeFields(fileHeader{header.StartedAt.UnixNano(), uint16(len(header.ClusterID))}, []byte(header.ClusterID), epoch)
}

// WriteRecord appends record.
func (w *Writer) WriteRecord(record bulk.Record) error {
	kind := kindValue
	switch {
	case record.IsKeyless:
		kind = kindKeylessTombstone
	case record.Deleted:
		kind = kindTombstone
	case record.IsOmitted:
		kind = kindOmitted
	}
	return w.writeEntry(kind, record)
}

func (w *Writer) writeEntry(kind entryKind, record bulk.Record) error {
	w.recordCount++
	slot := record.Slot
	header := entryHeader{kind, slot.Counter, slot.UnixNano, uint16(len(record.Key)), uint16(len(record.Writer)), uint32(len(record.Value))}
	extension := entryExtension{uint16(len(record.Provenance)), slot.Origin, slot.Sequence}
	if err := w.writeFields(header); err != nil {
		return err
	}
	requests := binary.BigEndian.AppendUint32(nil, uint32(len(record.Requests)))
	for _, request := range record.Requests {
		requests = binary.BigEndian.AppendUint64(requests, request.ID)
		requests = binary.BigEndian.AppendUint32(requests, request.UnixSeconds)
	}
	if err := w.writeFields(extension, []byte(record.Key), []byte(record.Writer), record.Provenance, record.Value, requests); err != nil {
		return err
	}
	return w.writeFields(record.Ballot)
}

// ReassignmentMarker is among the idle sources if a chart may have changed its person during the export.
// It is no valid name of a source, so earlier releases ignore it.
const ReassignmentMarker = "/reassignment"

// Finish ends the backup. Without it, readers reject the output as truncated.
// idleSources are the sources of which no import ran during the export.
func (w *Writer) Finish(idleSources ...string) error {
	for _, source := range idleSources {
		if err := w.writeEntry(kindIdleSource, bulk.Record{Plaintext: envelope.Plaintext{Key: source}}); err != nil {
			return err
		}
	}
	if err := w.writeFields(entryHeader{Kind: kindEnd, Counter: w.recordCount}); err != nil {
		return err
	}
	if err := w.compressor.Close(); err != nil {
		return err
	}
	return w.encrypter.Close()
}

func (w *Writer) writeFields(header any, fields ...[]byte) error {
	if err := binary.Write(w.compressor, binary.BigEndian, header); err != nil {
		return err
	}
	for _, field := range fields {
		if _, err := w.compressor.Write(field); err != nil {
			return err
		}
	}
	return nil
}
