package byzantine

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	// floodCount is the number of extra messages that a flooding liar sends for one request.
	floodCount = 32
	// unusedIDBit turns a request ID into one that the caller is not waiting for.
	unusedIDBit = 1 << 31
)

// floodReplies sends the correct reply first, so that the caller has no reason to avoid the server.
func (e *exchange) floodReplies(reply *wire.Reply) {
	for range 1 + floodCount {
		e.call.Connection.Respond(reply)
		if e.behavior == FloodUnsolicited {
			reply.ID = e.request.ID ^ unusedIDBit
		}
	}
}

// floodPage replaces the reply to a Read or Prepare. It confirms every version that a Fetch names.
func (e *exchange) floodPage(reply *wire.Reply) {
	switch kind := e.request.Kind; {
	case kind == wire.KindRead || kind == wire.KindPrepare || reply.HasPage:
		highest := cmp.Or(e.request.Cursor, raiseAbove(inventVersion(e.salt, e.request.Record, forgedCounter), reply.Committed))
		reply = &wire.Reply{Status: reply.Status, ValueBytes: reply.ValueBytes, Promise: reply.Promise, HasPage: reply.HasPage}
		for version := highest; len(reply.Versions) < wire.PageSize && !version.IsZero(); version = version.GetPredecessor() {
			reply.Versions = append(reply.Versions, version)
		}
		slices.Reverse(reply.Versions)
		reply.IsTruncated = len(reply.Versions) == wire.PageSize
	case kind == wire.KindFetch:
		reply.Versions = slices.Compact(slices.SortedFunc(slices.Values(e.request.Versions), wire.Version.Compare))
	}
	e.send(reply)
}

// addFollowUps sends the correct reply and, after that to a Read, follow-ups with invented versions.
func (e *exchange) addFollowUps(reply *wire.Reply) {
	e.send(reply)
	count := floodCount
	switch {
	case e.request.Kind != wire.KindRead, e.behavior == FalseFollowUps && e.request.Window == 0:
		return
	case e.behavior == FalseFollowUps:
		count = wire.MaxFollowUpCount
	}
	followUp := wire.Reply{Kind: wire.KindFollowUp, ID: e.request.ID, Committed: reply.Committed}
	for index := range uint64(count) {
		followUp.Versions = []wire.Version{inventSuccessor(e.salt, e.request.Record, reply.Committed, 1+index)}
		e.call.Connection.Respond(&followUp)
		if e.behavior == FalseFollowUps {
			followUp.Committed = followUp.Versions[0]
		}
	}
}

// createLargeValue returns a value that matches its digest, so that a caller that checks it finds no proof of a lie.
func createLargeValue(byteCount int) view {
	value := make([]byte, max(byteCount, 1))
	return view{version: wire.Version{Counter: forgedCounter, Digest: sha256.Sum256(value)}, value: value}
}

// inventMapID differs for each request, so that a caller gains nothing by remembering a false claim.
func (e *exchange) inventMapID() wire.MapID {
	return wire.MapID{Epoch: e.request.Map.Epoch + e.sequence, Hash: e.sequence}
}

// sendInvalidMap answers an Exchange with the genuine map, changed in one bit.
func (e *exchange) sendInvalidMap() {
	// A request without a MapID makes the replica send its map.
	e.execute(&wire.Request{Kind: wire.KindExchange, Control: &wire.ControlRequest{}}, func(reply *wire.Reply) {
		invalid := slices.Clone(reply.Control.SignedMap)
		if len(invalid) > 0 {
			invalid[deriveNumber(e.salt, e.sequence, nil)%uint64(len(invalid))] ^= 1
		}
		e.send(&wire.Reply{Map: e.inventMapID(), Control: &wire.ControlReply{BootID: reply.Control.BootID, SignedMap: invalid}})
	})
}
