package requesttable

import (
	"slices"
	"time"
)

// This file numbers a table's requests, and expires them by the members' reports (docs/conditional-writes.md, "Expiry").
// HeldSerials is the members' side.

// epochShift puts the map's epoch into the high bits of a serial. A recovery can lose versions whose serials
// members still report, but it begins an epoch, so later requests have higher serials.
const epochShift = 40

// Writer is what the writer of a table knows of the cluster.
type Writer struct {
	Epoch uint64
	// NeedsFirstFormat means that the cluster may still have programs of release 0.7.0. Only then does Time matter.
	NeedsFirstFormat bool
	Time             time.Time
}

// AdvanceSerial selects the format of t, and sets t.Serial for the requests that writer is about to add.
func (t *Table) AdvanceSerial(writer Writer) {
	t.IsFirstFormat = writer.NeedsFirstFormat && (t.IsFirstFormat || t.Serial == 0)
	if t.IsFirstFormat {
		t.Serial = selectNextTime(t.Serial, writer.Time)
	} else {
		t.Serial = max(t.Serial+1, writer.Epoch<<epochShift)
	}
}

// ExpireRequests takes a serial that a correct member has held for Retention, or wire.WholeTableHeld.
// It removes the evicted requests and the chains that have expired. Entries stay until EvictEntries.
func (t *Table) ExpireRequests(heldSerial uint64) {
	t.ExpiredSerial = max(t.ExpiredSerial, min(heldSerial, t.Serial))
	t.Evicted = slices.DeleteFunc(t.Evicted, func(group requestGroup) bool { return t.isExpired(group.serial) })
	t.Chains = slices.DeleteFunc(t.Chains, func(chain Chain) bool {
		isExpired := t.isExpired(chain.LastSerial)
		if isExpired {
			t.RaiseHorizon(chain.Position)
		}
		return isExpired
	})
	if t.sealed != nil && t.isExpired(t.sealed.chain.LastSerial) {
		t.RaiseHorizon(t.sealed.chain.Position)
		t.sealed = nil
	}
	if t.IsFirstFormat {
		t.markExpiredEntries()
	}
}

// isExpired is false before the first expiry, even for the serial 0.
func (t *Table) isExpired(serial uint64) bool {
	return serial <= t.ExpiredSerial && t.ExpiredSerial > 0
}

func (t *Table) findHighestSerial() (highest uint64) {
	for index := range t.Entries {
		highest = max(highest, t.Entries[index].Serial)
	}
	for _, group := range t.Evicted {
		highest = max(highest, group.serial)
	}
	for _, chain := range t.listChains() {
		highest = max(highest, chain.LastSerial)
	}
	return highest
}

// ReadSerial returns a serial that no request has which a later version adds to the encoded table, or 0.
func ReadSerial(encoded []byte) uint64 {
	if len(encoded) > 0 && encoded[0] == secondFormat {
		d := decoder{remaining: encoded[1:]}
		return d.readUvarint()
	}
	table, _ := Decode(encoded)
	return max(table.Serial, 1) - 1 // In the first format, a later request can have the same second.
}
