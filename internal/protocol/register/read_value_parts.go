package register

import (
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
)

// This file fetches a hot value in parts (docs/protocol.md, "Hot values"). All parts come from one member, so a
// wrong digest still proves who has lied.

// plannedPartBytes lets a value be a tenth larger than the members have stated.
const plannedPartBytes = wire.MaxValuePartBytes * 9 / 10

// partTransfer is one member's copy of a value.
type partTransfer struct {
	version      wire.Version
	parts        [][]byte // nil once the transfer has ended
	missingCount int
}

// countValueParts returns 0 if the next request should be for the whole value. After
// b+1 transfers a correct member has failed, perhaps because the value is larger than stated.
func (r *Read) countValueParts() int {
	valueBytes := int(r.getStatedValueBytes())
	count := (valueBytes + plannedPartBytes - 1) / plannedPartBytes
	fitsInParts := valueBytes > wire.MaxValuePartBytes && count <= wire.MaxValuePartCount
	if !fitsInParts || !r.isHot() || r.isRetried || r.partTransferCount >= r.thresholds.Vouch {
		return 0
	}
	return count
}

// requestValueParts sends the prepared Fetch of c once for each part.
func (r *Read) requestValueParts(member int, c *candidate, count int) {
	transfer := &partTransfer{version: c.version, parts: make([][]byte, count), missingCount: count}
	r.partTransferCount++
	r.request.ValueChoice = wire.ValueHighest
	r.request.SmallValueOnly = false
	r.request.ExpectedValueBytes = 0
	r.request.TableChoice = r.chooseTableRequest(anyValue)
	defer func() { r.request.ValuePart = wire.ValuePart{} }()
	for index := range uint8(count) {
		r.request.ValuePart = wire.ValuePart{Index: index, Count: uint8(count)}
		if !r.send(sentRequest{member: member, transfer: transfer, partIndex: index}) {
			transfer.parts = nil
			return
		}
		r.request.TableChoice = wire.TableNone
	}
	r.recordLargeValueRequest(member)
}

// addValuePart takes the outcome of the request for a part.
func (r *Read) addValuePart(request *sentRequest, reply *wire.Reply, isUsable bool) {
	transfer := request.transfer
	if transfer.parts == nil {
		return
	}
	if isUsable && reply.ValueVersion == transfer.version && len(reply.Value) <= wire.MaxValuePartBytes {
		transfer.parts[request.partIndex] = slices.Clone(reply.Value)
		if transfer.missingCount--; transfer.missingCount > 0 {
			return
		}
		whole := wire.Reply{ValueVersion: transfer.version, Value: slices.Concat(transfer.parts...), IsValueShareable: true}
		r.addValue(&sentRequest{member: request.member, value: anyValue}, &whole)
	}
	transfer.parts = nil
	r.largeValue.outstanding.Remove(request.member)
}
