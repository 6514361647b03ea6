package wire

import (
	"bytes"
	"encoding/binary"
	"iter"
	"time"
)

// This file lets a client encode a request once for all members, and decode their equal replies once.

const (
	deadlineOffset      = idOffset + 8
	queueingDelayOffset = deadlineOffset + 8
	// inspectionBytes is the size of the fields of codeInspections.
	inspectionBytes = 24
)

// IterateBodies iterates over the indexes and bodies of the complete frames in frames.
func IterateBodies(frames []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for index, rest := 0, frames; ; index++ {
			body, frameBytes, _ := SplitFrame(rest)
			if body == nil || !yield(index, body) {
				return
			}
			rest = rest[frameBytes:]
		}
	}
}

// NumberRequest sets Request.ID and Request.QueueingDelay in the body of an encoded request.
func NumberRequest(body []byte, id uint64, queueingDelay time.Duration) {
	binary.BigEndian.PutUint64(body[idOffset:], binary.BigEndian.Uint64(body[idOffset:])&InspectionFlag|id)
	c := codec{buffer: body[:queueingDelayOffset]}
	c.codeMicroseconds(&queueingDelay)
}

// SetDeadlines sets Request.Deadline in each encoded request of frames.
func SetDeadlines(frames []byte, deadline time.Duration) {
	for _, body := range IterateBodies(frames) {
		binary.BigEndian.PutUint64(body[deadlineOffset:], uint64(deadline))
	}
}

// DecodeEqualReply turns reply, which is the decoding of decodedBody, into that of body.
// It returns false and changes nothing unless the two differ only in their IDs and inspections.
func DecodeEqualReply(body, decodedBody []byte, reply *Reply) (isDecoded bool) {
	if len(body) != len(decodedBody) || reply.LatestInspection.OpeningID == 0 || body[0] != decodedBody[0] {
		return false
	}
	const start = idOffset + 8
	end := len(body) - inspectionBytes
	if !bytes.Equal(body[start:end], decodedBody[start:end]) || binary.BigEndian.Uint64(body[end:]) == 0 {
		return false
	}
	_, reply.ID = PeekHeader(body)
	c := codec{buffer: body[end:], isDecoding: true}
	c.codeInspections(reply)
	return true
}
