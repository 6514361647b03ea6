package replica

import (
	"pickett.example/maskstore/internal/protocol/wire"
)

// sendLookupReply sends s.reply, the result of handleLookup. If its payload is not in the page cache, another
// goroutine reads that and sends the reply, which is then only as late as one that the network has delayed.
func (r *Replica) sendLookupReply(request *wire.Request, responder Responder, s *scratch, status wire.Status) {
	if status != wire.StatusOK || s.uncached.location.IsZero() {
		r.sendReply(responder, &s.reply, status)
		return
	}
	request = request.Clone()
	waiting := scratchPool.Get().(*scratch)
	waiting.reply, s.reply = s.reply, waiting.reply
	selected := heldVersion{storedVersion: s.uncached}
	finish := func(status wire.Status) {
		r.sendReply(responder, &waiting.reply, status)
		scratchPool.Put(waiting)
	}
	isStarted := r.options.StartDiskRead(func() {
		switch err := r.readPayload(r.log.NewReader(true), request, &selected, waiting); {
		case err == nil:
			finish(wire.StatusOK)
		case r.discardCorruptValue(recordVersion{request.Record, selected.storedVersion}, err):
			finish(wire.StatusStorageError)
		default: // The value was moved or superseded meanwhile, so a repeated request succeeds.
			r.retention.removeVersion(request.Record, selected.storedVersion)
			finish(wire.StatusOverloaded)
		}
	})
	if !isStarted {
		finish(wire.StatusOverloaded)
	}
}
