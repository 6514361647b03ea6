package replica

import (
	"bytes"
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	// maxReceiptTableBytes keeps the receipts of about 80,000 patches. Beyond it, the oldest receipt is dropped.
	maxReceiptTableBytes = 16 << 20
	receiptOverheadBytes = 384
	finishedIDBytes      = 128 // the ID and its map entry
)

// receipt names the patches that one proposed version applies or refuses.
type receipt struct {
	record      wire.RecordID
	version     wire.Version
	sealed      []byte   // encrypted and immutable
	finishedIDs []uint64 // empty until the version is decided
}

func (r *receipt) getCost() int {
	return receiptOverheadBytes + len(r.sealed) + finishedIDBytes*len(r.finishedIDs)
}

type ticketKey struct {
	record wire.RecordID
	id     uint64
}

// receiptTable is guarded by the mutex of its queueTable.
type receiptTable struct {
	byRecord  map[wire.RecordID][]*receipt // by ascending version
	byTicket  map[ticketKey]*receipt
	arrivals  []*receipt // the oldest first
	usedBytes int
}

func findReceipt(receipts []*receipt, version wire.Version) (index int, isFound bool) {
	return slices.BinarySearchFunc(receipts, version, func(r *receipt, v wire.Version) int { return r.version.Compare(v) })
}

// addReceipt never replaces a final receipt, which a late copy of the proposal's receipt may follow.
func (t *receiptTable) addReceipt(record wire.RecordID, version wire.Version, sealed []byte, finishedIDs []uint64) {
	if t.byRecord == nil {
		t.byRecord, t.byTicket = map[wire.RecordID][]*receipt{}, map[ticketKey]*receipt{}
	}
	index, isFound := findReceipt(t.byRecord[record], version)
	if !isFound {
		added := &receipt{record: record, version: version}
		t.byRecord[record] = slices.Insert(t.byRecord[record], index, added)
		t.arrivals, t.usedBytes = append(t.arrivals, added), t.usedBytes+added.getCost()
	}
	stored := t.byRecord[record][index]
	if len(stored.finishedIDs) > 0 {
		return
	}
	t.usedBytes -= stored.getCost()
	stored.sealed, stored.finishedIDs = bytes.Clone(sealed), slices.Clone(finishedIDs)
	t.usedBytes += stored.getCost()
	for _, id := range finishedIDs {
		t.byTicket[ticketKey{record, id}] = stored
	}
	for t.usedBytes > maxReceiptTableBytes {
		t.dropOldest()
	}
}

func (t *receiptTable) dropOldest() {
	oldest := t.arrivals[0]
	t.arrivals[0], t.arrivals = nil, t.arrivals[1:]
	t.usedBytes -= oldest.getCost()
	for _, id := range oldest.finishedIDs {
		delete(t.byTicket, ticketKey{oldest.record, id})
	}
	receipts := t.byRecord[oldest.record]
	if len(receipts) == 1 {
		delete(t.byRecord, oldest.record)
		return
	}
	index, _ := findReceipt(receipts, oldest.version)
	t.byRecord[oldest.record] = slices.Delete(receipts, index, index+1)
}

// findFinal returns the receipt that has finished a ticket, or nil.
func (t *receiptTable) findFinal(record wire.RecordID, ticketID uint64) []byte {
	if final := t.byTicket[ticketKey{record, ticketID}]; final != nil {
		return final.sealed
	}
	return nil
}

// listReceipts returns those of the versions at or above lowest.
func (t *receiptTable) listReceipts(record wire.RecordID, lowest wire.Version) []*receipt {
	index, _ := findReceipt(t.byRecord[record], lowest)
	return t.byRecord[record][index:]
}
