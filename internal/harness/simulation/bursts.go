package simulation

import (
	"slices"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// The counts of the replies that only a contended record causes.
const (
	CountTruncatedPages = "truncated pages from correct servers"
	CountFollowUps      = "follow-ups from correct servers"
)

func (s *simulation) countContendedReply(from *server, reply *wire.Reply) {
	switch {
	case from.isByzantine:
	case reply.IsTruncated:
		s.counts[CountTruncatedPages]++
	case reply.Kind == wire.KindFollowUp:
		s.counts[CountFollowUps]++
	}
}

// scheduleBurst completes a write whose Commit is delayed, and then hides it, on some of
// its holders, below more partial writes than fit in a page. Reads overlap and follow both.
func (r *run) scheduleBurst() {
	record, writer, reader := r.records[0], r.addClient(), r.addClient()
	r.clients = append(r.clients, reader)
	r.schedule(r.drawUniformDuration(r.duration), func() {
		if !r.isFaulty {
			return
		}
		commits := r.addRule(holdMessage, func(m message) bool {
			return m.host == writer && (m.request.Kind == wire.KindCommit || m.request.Kind == wire.KindStore && r.lagging.Contains(m.server.index))
		})
		write := writer.newWrite(record, 0)
		write.onDone = func() {
			r.scheduleFault(0, func() {
				if holders := r.startPartialWrites(record); r.drawBool(0.5) {
					r.forceLaterPage(reader, record, holders[0])
				}
			})
			spread := r.drawDuration(10*time.Millisecond, 300*time.Millisecond)
			r.schedule(r.drawUniformDuration(2*spread), func() { r.removeRule(commits) })
			for range 4 {
				r.scheduleOn(reader, r.drawUniformDuration(spread), func() {
					r.operations = append(r.operations, reader.newRead(record, register.ReadOptions{}).startRecorded(0))
				})
			}
		}
		write.startRecorded(time.Second)
	})
}

// startPartialWrites starts writes that each reach one of a few members, and then crash.
func (r *run) startPartialWrites(record *record) (holders []*server) {
	// The transport's window and handshakes would stop most of these writes before their first Store.
	crasher := r.addHost(pki.RoleClient, cluster.NewMemoryStore(r.initialMap))
	holders = drawSample(r.random, r.getMembers(r.initialMap, record.id), drawElement(r.random, 1, 1, 2, 3))
	r.addRule(dropMessage, func(m message) bool {
		holderIndex := int(m.request.Version.Digest[0]) % len(holders)
		return m.host == crasher && m.request.Kind == wire.KindStore && slices.Index(holders, m.server) != holderIndex
	})
	for range len(holders) * (wire.PageSize + r.random.IntN(wire.PageSize)) {
		crasher.newWrite(record, 0).startRecorded(20 * time.Millisecond)
	}
	return holders
}

// forceLaterPage starts a read that hears only two correct holders of the hidden write, so that its result
// depends on a later page of truncated. The write's Commit may arrive just before that page is produced.
func (r *run) forceLaterPage(reader *host, record *record, truncated *server) {
	const duration = time.Second
	others := slices.DeleteFunc(r.getMembers(r.initialMap, record.id), func(member *server) bool {
		return member == truncated || member.isByzantine || r.lagging.Contains(member.index)
	})
	hidden := getServerSet(drawSample(r.random, others, len(others)-1)...)
	r.addTimedRule(dropMessage, duration, func(m message) bool { return m.host == reader && hidden.Contains(m.server.index) })
	r.addTimedRule(holdMessage, duration*8/10, func(m message) bool { return m.host == reader && !m.request.Cursor.IsZero() })
	r.addTimedRule(holdMessage, drawElement(r.random, duration*7/10, duration), func(m message) bool {
		return m.request.Record == record.id && (m.request.Kind == wire.KindCommit || m.request.Kind == wire.KindStore && m.server != truncated)
	})
	r.scheduleOn(reader, duration/10, func() {
		r.operations = append(r.operations, reader.newRead(record, register.ReadOptions{}).startRecorded(0))
	})
}
