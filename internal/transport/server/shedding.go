package server

import (
	"net"
	"time"

	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/admission"
	"pickett.example/maskstore/internal/transport/datagram"
	"pickett.example/maskstore/internal/transport/udp"
	"pickett.example/maskstore/internal/util/clock"
)

// This file applies the decisions of admission.Shedder to datagrams and connections.

// inputAgeInterval separates the system calls that measure how long the input of a connection has waited.
const inputAgeInterval = 2 * time.Millisecond

// updateCutoffs precedes each batch of requests.
func (p *pipeline) updateCutoffs(now time.Duration) {
	if p.Shedder.IsUpdateDue(now) {
		p.Shedder.Update(now, admission.Totals{
			RequestCount: p.Counters.RequestCount.Load(), StoreCount: p.storeCount.Load(), RepeatedCount: p.repeatedCount.Load(),
		})
	}
}

// checkPriority reports whether the server sheds a request that it has decoded, and the cutoff to tell its client.
// A client applies that to reads too, so the cutoff for writes is not told.
func (p *pipeline) checkPriority(c call, request *wire.Request) (cutoff wire.Priority, isShed bool) {
	if c.principal.Role != pki.RoleClient {
		return 0, false
	}
	p.Shedder.RecordReport(c.receivedAt, c.clientNumber, request.QueueingDelay)
	if request.Priority == 0 {
		return 0, false
	}
	p.Shedder.RecordSender(c.clientNumber)
	cutoff = p.Shedder.GetCutoff()
	if writeCutoff := p.Shedder.GetWriteCutoff(); request.Kind.StartsWrite() && request.Priority.IsShedAt(writeCutoff) {
		return cutoff | writeCutoff&wire.SustainedFlag, true
	}
	return cutoff, !c.principal.UsesDatagrams && request.Priority.IsShedAt(cutoff)
}

// FinishDiskRead follows a lookup that has waited for the disk for delay, and sends its reply.
func (l *Listener) FinishDiskRead(delay time.Duration) {
	l.Shedder.RecordDelay(admission.ResourceDiskReads, delay, 1)
	l.FlushReplies()
}

// BeginBatch implements udp.BatchHandler.
func (b *datagramBatch) BeginBatch(socketDelay time.Duration, datagramCount int) {
	s := b.server
	b.socketDelay = socketDelay
	s.Shedder.RecordDelay(admission.ResourceProcessor, socketDelay, datagramCount)
	s.updateCutoffs(s.clock.Now())
}

// shedDatagram reports whether it has refused packet, which costs no cryptography.
func (b *datagramBatch) shedDatagram(packet *datagram.Packet, path udp.Path) bool {
	cutoff := b.server.Shedder.GetCutoff()
	if b.socketDelay > admission.MaxSocketDelay && packet.Priority != 0 && wire.MaxCallPriority.IsShedAt(cutoff) {
		cutoff = min(cutoff&^wire.SustainedFlag, packet.Priority) | cutoff&wire.SustainedFlag
	}
	if !packet.Priority.IsShedAt(cutoff) {
		return false
	}
	b.server.Counters.ShedCount.Add(1)
	if !packet.Priority.IsRedundant() && b.socketDelay <= admission.MaxRefusalDelay && !b.isRefusalQueued(packet.ID) {
		b.output.Add(datagram.AppendBusyReply(b.plaintext[:0], packet.ID, cutoff), path)
	}
	return true
}

// isRefusalQueued reports whether the message has just been refused, and that refusal probably still waits for the link.
func (b *datagramBatch) isRefusalQueued(id datagram.MessageID) bool {
	if b.server.Shedder.GetLinkDelay() < admission.MaxRefusalDelay {
		return false
	}
	hash := xxh3.HashSeed(id[:], b.server.seed)
	slot, fingerprint := &b.refusedIDs[hash%uint64(len(b.refusedIDs))], uint32(hash>>32)
	isRefused := *slot == fingerprint
	*slot = fingerprint
	return isRefused
}

func (l *Listener) admitHandshake(conn net.Conn) bool {
	_, isOperator := l.operatorHosts.Load(getRemoteHost(conn))
	return isOperator || l.Shedder.AdmitHandshake(clock.Now())
}

func getRemoteHost(conn net.Conn) string {
	host, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
	return host
}

// measureInputAge follows a read. The age is that of the newest input, so a busy client's own queue does not count.
func (a *acceptedConnection) measureInputAge() {
	l := a.listener
	if int64(a.batchTime) >= l.nextInputAgeAt.Load() {
		l.nextInputAgeAt.Store(int64(a.batchTime + inputAgeInterval))
		l.Shedder.RecordDelay(admission.ResourceProcessor, a.GetInputAge(), 1)
	}
	l.updateCutoffs(a.batchTime)
}
