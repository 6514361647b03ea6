package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file is the server's side of a bulk copy. It locks a partition for one record at a time, so clients do not wait for a batch.

// handleFetchBatch returns the committed payloads of the first records of request, up to wire.MaxBatchBytes.
func (r *Replica) handleFetchBatch(role pki.Role, request *wire.Request, s *scratch) wire.Status {
	payloads := make([]wire.Payload, 0, len(request.Batch.Records))
	remainingBytes := int64(wire.MaxBatchBytes)
	for _, record := range request.Batch.Records {
		committed, status := r.lookUpCommitted(role, request.Map, record)
		if status != wire.StatusOK {
			return status
		}
		payloadBytes := committed.location.GetPayloadBytes()
		if committed.version.IsZero() || payloadBytes > wire.MaxSmallValueBytes {
			payloads = append(payloads, wire.Payload{})
			continue
		}
		if remainingBytes -= payloadBytes; remainingBytes < 0 {
			break
		}
		// After another error the value has moved or is superseded, and the payload stays empty.
		payload, err := r.log.ReadPayload(&s.valueBuffer, committed.location, committed.version)
		if err != nil && r.discardCorruptValue(recordVersion{record, committed}, err) {
			return wire.StatusStorageError
		}
		payloads = append(payloads, wire.Payload{Value: slices.Clone(payload.Value), Table: payload.Table})
	}
	s.reply.Batch = &wire.Batch{Payloads: payloads}
	return wire.StatusOK
}

func (r *Replica) lookUpCommitted(role pki.Role, mapID wire.MapID, record wire.RecordID) (storedVersion, wire.Status) {
	p := r.getPartition(record)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	status, _ := r.admitRequest(p, role, wire.KindFetch, mapID, record)
	return p.committed.getVersion(record), status
}

// handleInstallBatch executes an Install of each copy, and stops at the first that is refused.
// It replies once all that have begun have ended, with StatusOK only if each has that status.
func (r *Replica) handleInstallBatch(now time.Duration, role pki.Role, request *wire.Request, responder Responder, s *scratch) {
	batch := &batchResponder{replica: r, responder: responder, requestID: request.ID}
	batch.remainingCount.Store(1)
	for install := range request.ListInstalls {
		batch.remainingCount.Add(1)
		status := r.handleUpload(now, role, install, batch, &s.reply)
		if status != statusDeferred {
			batch.finishPart(status)
		}
		r.turns.HandleStore(now, install, convertStoreStatus(status))
		if status != wire.StatusOK && status != statusDeferred {
			break
		}
	}
	batch.finishPart(wire.StatusOK)
}

// batchResponder joins the replies to the Installs of one InstallBatch.
type batchResponder struct {
	replica        *Replica
	responder      Responder
	requestID      uint64
	remainingCount atomic.Int32  // the Installs without a reply, and one while handleInstallBatch runs
	status         atomic.Uint32 // the first that is not StatusOK
}

// Respond implements Responder.
func (b *batchResponder) Respond(reply *wire.Reply) { b.finishPart(reply.Status) }

func (b *batchResponder) finishPart(status wire.Status) {
	b.status.CompareAndSwap(uint32(wire.StatusOK), uint32(status))
	if b.remainingCount.Add(-1) == 0 {
		b.replica.sendReply(b.responder, &wire.Reply{Kind: wire.KindInstallBatch, ID: b.requestID}, wire.Status(b.status.Load()))
	}
}
