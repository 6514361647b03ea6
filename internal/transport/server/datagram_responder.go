package server

import (
	"sync"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/admission"
	"pickett.example/maskstore/internal/transport/control"
	"pickett.example/maskstore/internal/transport/datagram"
	"pickett.example/maskstore/internal/transport/udp"
)

var replyBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// datagramResponder implements sender for one transmission of one message.
type datagramResponder struct {
	server       *DatagramServer
	session      *cachedSession
	path         udp.Path
	id           datagram.MessageID
	transmission uint8
	priority     wire.Priority
	receivedAt   time.Duration
	replyLimit   int // for the replies and follow-ups; control frames may exceed it
	// chargedBytes is the part of replyBytes that finishRequest has reported.
	chargedBytes atomic.Int32

	mutex      sync.Mutex
	replyBytes atomic.Int32 // queued or sent; written under mutex
	queued     *[]byte      // may be nil
	isListed   bool         // in a batch or in server.unflushed, which will send what is queued
}

func (r *datagramResponder) Respond(reply *wire.Reply) {
	if reply.Status == wire.StatusOverloaded {
		r.server.Counters.OverloadedCount.Add(1)
	} else if reply.Kind == wire.KindStore && reply.Status != wire.StatusPreempted {
		r.server.recordStoreTime(r.server.clock.Now() - r.receivedAt)
	}
	minBytes := len(reply.Value) + len(reply.Table) // A reply that is far too large is not even encoded.
	if reply.Control != nil {
		minBytes += len(reply.Control.SignedMap) + len(reply.Control.SignedRevocations)
	}
	r.enqueue(func(queue []byte) []byte {
		if freeBytes := r.replyLimit - int(r.replyBytes.Load()); minBytes < freeBytes {
			if extended := wire.AppendReply(queue, reply); len(extended)-len(queue) <= freeBytes {
				return extended
			}
		}
		if reply.Kind == wire.KindFollowUp {
			return queue
		}
		return control.AppendNumberFrame(queue, control.KindOversize, reply.ID)
	})
}

func (r *datagramResponder) WriteRaw(data []byte) {
	r.enqueue(func(queue []byte) []byte { return append(queue, data...) })
}

func (r *datagramResponder) finishRequest(*wire.Request) (replyBytes int) {
	totalBytes := r.replyBytes.Load()
	return max(int(totalBytes-r.chargedBytes.Swap(totalBytes)), 0)
}

func (r *datagramResponder) Flush() { r.server.FlushReplies() }

func (r *datagramResponder) Identity() pki.Identity { return r.session.Client }

func (*datagramResponder) Close() {}

// IsClosed reports whether the client no longer accepts replies to the message.
func (r *datagramResponder) IsClosed() bool {
	return r.replyBytes.Load() == datagram.MaxMessageBytes || r.server.clock.Now()-r.receivedAt > datagram.MaxMessageAge
}

// enqueue truncates the output at datagram.MaxMessageBytes, which only WriteRaw can reach.
func (r *datagramResponder) enqueue(appendFrame func([]byte) []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.queued == nil {
		r.queued = replyBufferPool.Get().(*[]byte)
	}
	if !r.isListed {
		r.isListed = true
		r.server.unflushed.add(r)
	}
	previousBytes := len(*r.queued)
	extended := appendFrame(*r.queued)
	addedBytes := min(len(extended)-previousBytes, datagram.MaxMessageBytes-int(r.replyBytes.Load()))
	*r.queued = extended[:previousBytes+addedBytes]
	r.replyBytes.Add(int32(addedBytes))
}

// sealReplies adds the queued replies to output as one message.
func (r *datagramResponder) sealReplies(header datagram.Header, output *datagram.Output) {
	r.mutex.Lock()
	queued := r.queued
	r.queued = nil
	r.isListed = false
	r.mutex.Unlock()
	if queued == nil {
		return
	}
	if len(*queued) > 0 {
		header.Transmission = r.transmission
		envelope := datagram.Envelope{Type: datagram.TypeReply, ID: r.id}
		if r.priority != 0 {
			envelope.Cutoff = r.server.Shedder.GetCutoff()
		}
		output.AddMessage(r.path, r.session.ciphers, envelope, header, *queued)
	}
	*queued = (*queued)[:0]
	replyBufferPool.Put(queued)
}

// FlushReplies sends the replies that were queued outside the batch of their request.
func (s *DatagramServer) FlushReplies() {
	if responders := s.unflushed.take(); len(responders) > 0 {
		output := datagram.GetOutput()
		s.sendReplies(responders, output)
		output.Release()
	}
}

// sendReplies adds the replies of responders to output, and sends that.
func (s *DatagramServer) sendReplies(responders []*datagramResponder, output *datagram.Output) {
	now := s.options.Keyring.GetMessageTime(s.environment.GetWallTime(), s.clock.Now())
	header := datagram.Header{Time: now, StoreTime: time.Duration(s.storeTime.Load())}
	for _, r := range responders {
		r.sealReplies(header, output)
	}
	if output.Len() > 0 {
		s.Counters.SentCount.Add(uint64(output.Len()))
		s.environment.Sender.Send(&output.Batch)
	}
}

// recordStoreTime follows a high quantile of the time until a Store's reply: the estimate rises quickly and
// falls slowly. Clients add it to a Store's retransmission timeout. Losing a concurrent update is harmless.
func (s *DatagramServer) recordStoreTime(sample time.Duration) {
	s.Shedder.RecordDelay(admission.ResourceDiskWrites, sample, 1)
	estimate, divisor := s.storeTime.Load(), int64(64)
	if int64(sample) > estimate {
		divisor = 2
	}
	s.storeTime.Store(estimate + (int64(sample)-estimate)/divisor)
}
