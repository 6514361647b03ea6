package saturate

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/control"
	"pickett.example/maskstore/internal/transport/datagram"
	"pickett.example/maskstore/internal/transport/udp"
)

const socketBufferBytes = 1 << 20

// operation is a Read, or a write: a Query, a Store and a Commit.
type operation struct {
	kind        wire.Kind // of the outstanding request
	asksValue   bool
	record      wire.RecordID
	version     *wire.Version // from the Store on
	sender      *workstation
	scheduledAt time.Time
	sentAt      time.Time
}

func (g *generator) newOperation(kind wire.Kind, recordNumber int) *operation {
	o := &operation{kind: kind, sender: &g.workstations[rand.IntN(len(g.workstations))], scheduledAt: time.Now()}
	// Multiplying by an odd number spreads the records over the partitions, as the hash of a key does.
	binary.BigEndian.PutUint64(o.record[:], uint64(recordNumber+1)*0x9e3779b97f4a7c15)
	binary.BigEndian.PutUint64(o.record[8:], uint64(recordNumber+1)*0xc2b2ae3d27d4eb4f)
	return o
}

// loadSocket carries the operations of any workstations.
type loadSocket struct {
	generator *generator
	socket    *udp.Socket

	mutex       sync.Mutex
	outstanding map[datagram.MessageID]*operation
	totals      totals
	reassembler datagram.Reassembler
	output      datagram.Output
	payload     []byte
	plaintext   [datagram.MaxBytes]byte
	reply       wire.Reply
}

func newLoadSocket(g *generator, conn net.PacketConn) *loadSocket {
	return &loadSocket{
		generator: g, socket: udp.NewSocket(conn, socketBufferBytes), outstanding: map[datagram.MessageID]*operation{},
		reassembler: datagram.Reassembler{GenerationBytes: socketBufferBytes},
	}
}

func (s *loadSocket) receiveReplies() {
	s.socket.Receive(s.handleDatagram, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.socket.Send(&s.output.Batch)
	})
}

// startOperation ignores nil.
func (s *loadSocket) startOperation(o *operation) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if o != nil {
		s.queueRequestLocked(o)
		s.socket.Send(&s.output.Batch)
	}
}

func (s *loadSocket) queueRequestLocked(o *operation) {
	g := s.generator
	request := wire.Request{Kind: o.kind, ID: 1, Map: g.mapID, Deadline: requestTimeout, Record: o.record}
	switch {
	case o.kind == wire.KindStore:
		request.Version, request.Value = *o.version, g.value
	case o.kind == wire.KindCommit:
		request.Version = *o.version
	case o.asksValue:
		request.ValueChoice, request.SmallValueOnly = wire.ValueHighest, true
	case o.kind == wire.KindRead:
		request.ValueChoice = wire.ValuePending
	}
	request.AsksInspections = o.kind == wire.KindRead || o.kind == wire.KindStore
	envelope := datagram.Envelope{Type: datagram.TypeRequest, Cookie: o.sender.cookie}
	binary.BigEndian.PutUint64(envelope.ID[:], rand.Uint64())
	o.sentAt = time.Now()
	if o.kind != wire.KindCommit {
		s.outstanding[envelope.ID] = o
	}
	s.payload = wire.AppendRequest(s.payload[:0], &request)
	s.output.AddMessage(g.path, o.sender.ciphers, envelope, datagram.Header{Time: time.Duration(o.sentAt.UnixNano())}, s.payload)
}

func (s *loadSocket) handleDatagram(data []byte, _ udp.Path) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	packet, isValid := datagram.ParsePacket(data)
	o := s.outstanding[packet.ID]
	if !isValid || o == nil {
		return
	}
	fragment, isValid := packet.Open(o.sender.ciphers, &s.plaintext)
	if !isValid {
		return
	}
	payload, isComplete := s.reassembler.AddFragment(datagram.Keys{}, packet.ID, fragment)
	if !isComplete {
		return
	}
	err := control.VisitFrames(payload, func(body []byte) error {
		if body[0] >= control.KindOversize { // After a control frame, the reply follows or the request expires.
			return nil
		}
		delete(s.outstanding, packet.ID)
		if err := wire.DecodeReply(body, &s.reply); err != nil {
			return err
		}
		return s.handleReplyLocked(o, &s.reply)
	})
	s.totals.wrongAnswer = cmp.Or(s.totals.wrongAnswer, err)
}

func (s *loadSocket) handleReplyLocked(o *operation, reply *wire.Reply) error {
	g := s.generator
	switch {
	case reply.Status != wire.StatusOK:
		s.totals.refusedCount++
	case o.kind == wire.KindQuery:
		o.kind = wire.KindStore
		o.version = &wire.Version{Counter: reply.Counter + 1, UnixNano: time.Now().UnixNano(), Digest: g.digest, RecordBallot: reply.Promise}
		s.queueRequestLocked(o)
		return nil
	case o.kind == wire.KindStore:
		o.kind = wire.KindCommit
		s.queueRequestLocked(o)
		s.totals.requestCount += requestsPerWrite
		s.totals.writeLatencies = append(s.totals.writeLatencies, time.Since(o.scheduledAt))
	case reply.Committed.Digest != g.digest && len(reply.Versions) == 0:
		return fmt.Errorf("the server has no version of record %v", o.record)
	case o.asksValue && !bytes.Equal(reply.Value, g.value):
		return fmt.Errorf("the server sent a wrong value of %d bytes for record %v", len(reply.Value), o.record)
	default:
		s.totals.requestCount++
		s.totals.readLatencies = append(s.totals.readLatencies, time.Since(o.scheduledAt))
	}
	s.queueSuccessorLocked()
	return nil
}

func (s *loadSocket) queueSuccessorLocked() {
	if drawOperation := s.generator.drawSuccessor.Load(); drawOperation != nil {
		if next := (*drawOperation)(); next != nil {
			s.queueRequestLocked(next)
		}
	}
}

// expireRequests ends the operations whose request is lost.
func (s *loadSocket) expireRequests() (remainingCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	oldestTime := time.Now().Add(-requestTimeout)
	for id, o := range s.outstanding {
		if o.sentAt.Before(oldestTime) {
			delete(s.outstanding, id)
			s.totals.lostCount++
			s.generator.hasLostRequest.Store(true)
			s.queueSuccessorLocked()
		}
	}
	s.socket.Send(&s.output.Batch)
	return len(s.outstanding)
}

func (s *loadSocket) takeTotals() totals {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	taken := s.totals
	s.totals = totals{}
	return taken
}
