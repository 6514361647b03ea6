package replica

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
)

// This file gives the data directory its order among the server's directories (docs/recovery.md, "Directory numbers"). Its file is
//
//	format version(1) directory ID(8) number(8) checksum(4)
//
// Its functions require controlMutex.

const (
	directoryNumberFileName      = "NUMBER"
	directoryNumberFormatVersion = 1
	directoryNumberFileBytes     = 21
)

// directoryNumbers is what an opening knows about the directory's number.
type directoryNumbers struct {
	// assigned belongs to the current directory ID or to an earlier one, or is zero.
	assigned wire.DirectoryNumber
	// atOpening follows from the term with which the directory was opened. It is zero if that term was lost.
	atOpening wire.DirectoryNumber
}

// loadDirectoryNumbers follows the start of the log, and precedes any change of the map.
func (r *Replica) loadDirectoryNumbers() {
	if data, err := r.log.ReadSideFile(directoryNumberFileName); err == nil && len(data) == directoryNumberFileBytes {
		stored := wire.DirectoryNumber{DirectoryID: binary.BigEndian.Uint64(data[1:]), Number: binary.BigEndian.Uint64(data[9:])}
		if slices.Equal(data, encodeDirectoryNumber(stored)) {
			r.directoryNumbers.assigned = stored
		}
	}
	r.directoryNumbers.atOpening = r.deriveDirectoryNumber(wire.TermKept)
}

func encodeDirectoryNumber(number wire.DirectoryNumber) []byte {
	data := binary.BigEndian.AppendUint64([]byte{directoryNumberFormatVersion}, number.DirectoryID)
	data = binary.BigEndian.AppendUint64(data, number.Number)
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// deriveDirectoryNumber returns zero unless a partition is complete, and the term of the first one has at least minState.
func (r *Replica) deriveDirectoryNumber(minState wire.TermState) wire.DirectoryNumber {
	members := *r.members.Load()
	if !slices.ContainsFunc(members, func(index uint32) bool { return r.partitions[index].lifecycle.IsComplete() }) {
		return wire.DirectoryNumber{}
	}
	report, clusterMap := r.partitions[members[0]].acceptor.Report(), r.Map()
	if report.State < minState {
		return wire.DirectoryNumber{}
	}
	minTerm := clusterMap.Recovery.MinTerm()
	return wire.NewDirectoryNumber(r.log.GetPosition().DirectoryID, clusterMap.Epoch, max(report.Term, minTerm)-minTerm)
}

// assignDirectoryNumber returns the number of the current directory ID, or zero if it cannot have one yet.
// A floor is above every term of the server's earlier directories, so their numbers are lower.
func (r *Replica) assignDirectoryNumber() wire.DirectoryNumber {
	numbers, directoryID := &r.directoryNumbers, r.log.GetPosition().DirectoryID
	if numbers.assigned.DirectoryID == directoryID {
		return numbers.assigned
	}
	next := numbers.atOpening
	if next.DirectoryID != directoryID {
		next = r.deriveDirectoryNumber(wire.TermFloored)
	}
	if next.Number == 0 {
		return next
	}
	next.Number = max(next.Number, numbers.assigned.Number+1)
	numbers.assigned = next
	if r.Err() == nil {
		_ = r.log.SaveSideFile(directoryNumberFileName, encodeDirectoryNumber(next)) // Otherwise the next opening derives one again.
	}
	return next
}
