package transport

import (
	"sync"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/datagram"
	"pickett.example/maskstore/internal/transport/udp"
)

// maxPayloadBytes bounds the requests in one message, and all replies and follow-ups
// to one message. The rest of datagram.MaxMessageBytes is for control frames.
const maxPayloadBytes = 66 << 10

// datagramOutput is the scratch space of one batch of outgoing datagrams.
type datagramOutput struct {
	sealer datagram.Sealer
	batch  udp.Batch
}

var datagramOutputPool = sync.Pool{New: func() any { return new(datagramOutput) }}

func getDatagramOutput() *datagramOutput { return datagramOutputPool.Get().(*datagramOutput) }

func (o *datagramOutput) addMessage(path udp.Path, ciphers datagram.Ciphers, envelope datagram.Envelope, header datagram.Header, payload []byte) {
	o.sealer.SealMessage(ciphers, envelope, header, payload, func(data []byte) { o.batch.Add(data, path) })
}

// sendAndRelease transmits the datagrams and returns o to its pool.
func (o *datagramOutput) sendAndRelease(socket *udp.Socket) {
	if o.batch.Len() > 0 {
		socket.Send(&o.batch)
	}
	datagramOutputPool.Put(o)
}

// datagramResponder implements Responder for one transmission of one message.
type datagramResponder struct {
	server       *datagramServer
	session      *cachedSession
	path         udp.Path
	id           datagram.MessageID
	transmission uint8
	receivedAt   time.Duration

	// Written under server.mutex.
	replyBytes atomic.Int32 // queued or sent
	queued     *writeBuffer // nil unless listed in server.unflushed
}

func (r *datagramResponder) Respond(reply *wire.Reply) {
	if reply.Status == wire.StatusOverloaded {
		r.server.listener.counters.overloadedCount.Add(1)
	} else if reply.Kind == wire.KindStore {
		r.server.recordStoreTime(clock.Now() - r.receivedAt)
	}
	r.enqueue(func(queue []byte) []byte {
		if freeBytes := maxPayloadBytes - int(r.replyBytes.Load()); len(reply.Value) < freeBytes {
			if extended := wire.AppendReply(queue, reply); len(extended)-len(queue) <= freeBytes {
				return extended
			}
		}
		if reply.Kind == wire.KindFollowUp {
			return queue
		}
		return appendNumberFrame(queue, oversizeKind, reply.ID)
	})
}

func (r *datagramResponder) WriteRaw(data []byte) {
	r.enqueue(func(queue []byte) []byte { return append(queue, data...) })
}

func (r *datagramResponder) Flush() { r.server.flush() }

func (r *datagramResponder) Identity() pki.Identity { return r.session.Client }

func (*datagramResponder) Close() {}

// IsClosed reports whether the client no longer accepts replies to the message.
func (r *datagramResponder) IsClosed() bool {
	return r.replyBytes.Load() == datagram.MaxMessageBytes || clock.Now()-r.receivedAt > maxMessageAge
}

// enqueue truncates the output at datagram.MaxMessageBytes, which only WriteRaw can reach.
func (r *datagramResponder) enqueue(appendFrame func([]byte) []byte) {
	s := r.server
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if r.queued == nil {
		r.queued, s.unflushed = getWriteBuffer(), append(s.unflushed, r)
		s.hasUnflushed.Store(true)
	}
	previousBytes := len(r.queued.bytes)
	extended := appendFrame(r.queued.bytes)
	addedBytes := min(len(extended)-previousBytes, datagram.MaxMessageBytes-int(r.replyBytes.Load()))
	r.queued.bytes = extended[:previousBytes+addedBytes]
	r.replyBytes.Add(int32(addedBytes))
}

// flush sends the queued replies of each responder as one message.
func (s *datagramServer) flush() {
	if s == nil || !s.hasUnflushed.Load() {
		return
	}
	output := getDatagramOutput()
	s.mutex.Lock()
	header := datagram.Header{Time: getWallTime(), StoreTime: time.Duration(s.storeTime.Load())}
	for _, r := range s.unflushed {
		if header.Transmission = r.transmission; len(r.queued.bytes) > 0 {
			output.addMessage(r.path, r.session.ciphers, datagram.Envelope{Type: datagram.TypeReply, ID: r.id}, header, r.queued.bytes)
		}
		putWriteBuffer(r.queued)
		r.queued = nil
	}
	clear(s.unflushed)
	s.unflushed = s.unflushed[:0]
	s.hasUnflushed.Store(false)
	s.mutex.Unlock()
	s.send(output)
}

func (s *datagramServer) send(output *datagramOutput) {
	s.sentCount.Add(uint64(output.batch.Len()))
	output.sendAndRelease(s.socket)
}

// recordStoreTime follows a high quantile of the time until a Store's reply: the estimate rises quickly and
// falls slowly. Clients add it to a Store's retransmission timeout. Losing a concurrent update is harmless.
func (s *datagramServer) recordStoreTime(sample time.Duration) {
	estimate, divisor := s.storeTime.Load(), int64(64)
	if int64(sample) > estimate {
		divisor = 2
	}
	s.storeTime.Store(estimate + (int64(sample)-estimate)/divisor)
}
