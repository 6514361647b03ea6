package replica

import (
	"encoding/binary"
	"math"
	"sync"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file keeps the readers of a hot, large value from getting several copies (docs/protocol.md, "Hot values").

const (
	// A record is hot if one copy for each of its Reads would exceed hotBytesPerSecond, at minHotReadRate or more.
	hotBytesPerSecond = 500_000
	minHotReadRate    = 10
	// readRateTimeConstant is that of the moving average of the Reads a second.
	readRateTimeConstant = time.Second
)

// readRates has the recent rates of Reads of large values. Of two records in one slot, it keeps the hotter.
type readRates [256]readRate

type readRate struct {
	mutex      sync.Mutex
	record     wire.RecordID
	perSecond  float64
	measuredAt time.Duration
}

// recordRead returns the Reads a second of record, with this one.
func (r *readRates) recordRead(now time.Duration, record wire.RecordID) float64 {
	const increment = float64(time.Second) / float64(readRateTimeConstant)
	slot := &r[binary.BigEndian.Uint64(record[len(record)-8:])%uint64(len(r))]
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	slot.perSecond *= math.Exp(-float64(max(now-slot.measuredAt, 0)) / float64(readRateTimeConstant))
	slot.measuredAt = now
	switch {
	case slot.record == record:
		slot.perSecond += increment
	case slot.perSecond > increment:
		slot.perSecond -= increment
		return increment
	default:
		slot.record = record
		slot.perSecond = increment
	}
	return slot.perSecond
}

// markHotValue takes the reply to a lookup. It reports whether that must omit the value, because the client has asked
// several members for one. The client then fetches one copy of the version that the pages select.
func (r *Replica) markHotValue(now time.Duration, role pki.Role, request *wire.Request, reply *wire.Reply) (omitsValue bool) {
	if reply.ValueBytes <= wire.MaxRedundantValueBytes || request.Kind != wire.KindRead || canRepair(role) {
		return false
	}
	rate := r.readRates.recordRead(now, request.Record)
	isHot := rate >= minHotReadRate && rate*float64(reply.ValueBytes) >= hotBytesPerSecond
	reply.IsHot = isHot && r.Map().RequiresRelease8()
	return reply.IsHot && request.GetValueLimit() <= wire.MaxSmallValueBytes
}
