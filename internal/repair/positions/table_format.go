package positions

import (
	"errors"
	"fmt"

	"golang.org/x/crypto/cryptobyte"

	"pickett.example/maskstore/internal/protocol/wire"
)

// This file defines wire.PositionTable.Signed, which servers store. Integers are big-endian.
//
//	signed table: format version(1) length(3) body length(2) certificate length(2) signature
//	body:         epoch(8) {length(1) server ID directory number(8) previous(24) disk position, unreadable disk position,
//	              partition(4) term(8) own number(8)}...
//	disk position: opening ID(8), and unless that is 0: has unreadable data(1) at opening(24) current(24) before repair(24)

// Format 1 has no partition, term and own number.
const tableFormatVersion = 2

var errMalformedTable = errors.New("the table of disk positions is malformed")

// Signer signs an agent's tables, and verifies those of others.
type Signer interface {
	Sign(statement []byte) (certificate, signature []byte)
	// Verify fails unless a repair agent that is not revoked has signed statement.
	Verify(statement, certificate, signature []byte) error
}

// table has an entry for each server of the map with epoch whose position is known.
type table struct {
	epoch   uint64
	entries []serverEntry
}

type serverEntry struct {
	serverID string
	Entry
}

func formatStatement(formatVersion uint8, stamp wire.TableStamp, body []byte) []byte {
	return fmt.Appendf(nil, "disk positions, format %d, table %d of %d: %s", formatVersion, stamp.Sequence, stamp.WriterID, body)
}

func signTable(signer Signer, stamp wire.TableStamp, t table) wire.PositionTable {
	var body, signed cryptobyte.Builder
	body.AddUint64(t.epoch)
	for _, entry := range t.entries {
		body.AddUint8LengthPrefixed(addBytes([]byte(entry.serverID)))
		body.AddUint64(entry.DirectoryNumber)
		addLogPosition(&body, entry.Previous)
		addDiskPosition(&body, entry.DiskPosition)
		addDiskPosition(&body, entry.Unreadable)
		body.AddUint32(entry.Term.Partition)
		body.AddUint64(entry.Term.Term)
		body.AddUint64(entry.OwnNumber)
	}
	certificate, signature := signer.Sign(formatStatement(tableFormatVersion, stamp, body.BytesOrPanic()))
	signed.AddUint8(tableFormatVersion)
	signed.AddUint24LengthPrefixed(addBytes(body.BytesOrPanic()))
	signed.AddUint16LengthPrefixed(addBytes(certificate))
	signed.AddUint16LengthPrefixed(addBytes(signature))
	return wire.PositionTable{Stamp: stamp, Signed: signed.BytesOrPanic()} // A map's limits keep every length in range.
}

func addBytes(data []byte) cryptobyte.BuilderContinuation {
	return func(b *cryptobyte.Builder) { b.AddBytes(data) }
}

func addLogPosition(b *cryptobyte.Builder, position wire.LogPosition) {
	b.AddUint64(position.DirectoryID)
	b.AddUint64(position.Generation)
	b.AddUint32(position.Segment)
	b.AddUint32(position.Length)
}

func addDiskPosition(b *cryptobyte.Builder, position wire.DiskPosition) {
	b.AddUint64(position.OpeningID)
	if position.OpeningID == 0 {
		return
	}
	var hasUnreadableData uint8
	if position.HasUnreadableData {
		hasUnreadableData = 1
	}
	b.AddUint8(hasUnreadableData)
	addLogPosition(b, position.AtOpening)
	addLogPosition(b, position.Current)
	addLogPosition(b, position.BeforeRepair)
}

func verifyTable(signer Signer, stored wire.PositionTable) (table, error) {
	input := cryptobyte.String(stored.Signed)
	var formatVersion uint8
	var body, certificate, signature cryptobyte.String
	isKnownFormat := input.ReadUint8(&formatVersion) && formatVersion >= 1 && formatVersion <= tableFormatVersion
	hasBody := isKnownFormat && input.ReadUint24LengthPrefixed(&body)
	if !hasBody || !input.ReadUint16LengthPrefixed(&certificate) || !input.ReadUint16LengthPrefixed(&signature) {
		return table{}, errMalformedTable
	}
	if err := signer.Verify(formatStatement(formatVersion, stored.Stamp, body), certificate, signature); err != nil {
		return table{}, err
	}
	var t table
	if !body.ReadUint64(&t.epoch) {
		return table{}, errMalformedTable
	}
	for !body.Empty() {
		var serverID cryptobyte.String
		var entry Entry
		hasHeader := body.ReadUint8LengthPrefixed(&serverID) && body.ReadUint64(&entry.DirectoryNumber) && readLogPosition(&body, &entry.Previous)
		if !hasHeader || !readDiskPosition(&body, &entry.DiskPosition) || !readDiskPosition(&body, &entry.Unreadable) {
			return table{}, errMalformedTable
		}
		if formatVersion > 1 && (!body.ReadUint32(&entry.Term.Partition) || !body.ReadUint64(&entry.Term.Term) || !body.ReadUint64(&entry.OwnNumber)) {
			return table{}, errMalformedTable
		}
		t.entries = append(t.entries, serverEntry{string(serverID), entry})
	}
	return t, nil
}

func readLogPosition(s *cryptobyte.String, position *wire.LogPosition) bool {
	hasManifest := s.ReadUint64(&position.DirectoryID) && s.ReadUint64(&position.Generation)
	return hasManifest && s.ReadUint32(&position.Segment) && s.ReadUint32(&position.Length)
}

func readDiskPosition(s *cryptobyte.String, position *wire.DiskPosition) bool {
	if !s.ReadUint64(&position.OpeningID) {
		return false
	}
	if position.OpeningID == 0 {
		return true
	}
	var hasUnreadableData uint8
	if !s.ReadUint8(&hasUnreadableData) {
		return false
	}
	position.HasUnreadableData = hasUnreadableData != 0
	return readLogPosition(s, &position.AtOpening) && readLogPosition(s, &position.Current) && readLogPosition(s, &position.BeforeRepair)
}
