package scan

import (
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/task"
)

// minDigestedCount records in a page are worth the risk of a second round trip.
const minDigestedCount = 16

// digestRound requests one page from a group, but transfers its entries only from one member, the lister.
//
// The others send the SHA-256 of theirs. A reply whose digest matches gets the lister's entries, and is then exactly
// the reply that its sender would have sent. Any other member is asked again. So the lister affects only the cost.
type digestRound struct {
	pager  *Pager
	lister int
	// hasListerEnded is set once the lister has answered, failed or become overdue.
	hasListerEnded bool
	listerEnded    task.Signal
	entries        []wire.ListEntry
	digest         wire.ListDigest // of entries, or zero if there are none to share
	waiting        []func()        // the digests that have arrived before the lister ended
	mismatchCount  int
	isFinished     bool // the pager needs no further replies
}

// newDigestRound returns nil if every member should send its entries.
func (s *Pager) newDigestRound() *digestRound {
	if s.load == nil || max(s.load.lastCount, len(s.selection)) < min(minDigestedCount, s.PageSize) {
		return nil
	}
	var candidates quorum.Set
	for member, server := range s.Servers[:s.Rule.GroupSize] {
		if member != s.Target && !s.replicator.IsSilent(server) {
			candidates.Add(member)
		}
	}
	if candidates == 0 {
		return nil
	}
	return &digestRound{pager: s, lister: s.load.listers.selectMember(s.Servers, candidates), listerEnded: s.replicator.env.NewSignal()}
}

// send implements remote.FanOut.Send.
func (d *digestRound) send(index int, request *wire.Request, done func(*wire.Reply, error)) {
	caller, server := d.pager.replicator, d.pager.Servers[index]
	switch index {
	case d.lister:
		d.sendToLister(request, done)
	case d.pager.Target:
		caller.Send(server, request, done)
	default:
		digestRequest := *request
		digestRequest.AsksListDigest = true
		caller.Send(server, &digestRequest, func(reply *wire.Reply, err error) {
			if err != nil {
				done(nil, err)
				return
			}
			d.waiting = append(d.waiting, func() { d.resolveDigest(index, request, reply, done) })
			if d.hasListerEnded {
				d.resolveWaiting()
			}
		})
	}
}

func (d *digestRound) sendToLister(request *wire.Request, done func(*wire.Reply, error)) {
	env, listers, server := d.pager.replicator.env, &d.pager.load.listers, d.pager.Servers[d.lister]
	sentAt := env.Now()
	listers.startRequest(server.ID)
	d.pager.replicator.Send(server, request, func(reply *wire.Reply, err error) {
		if err == nil {
			listers.finishRequest(server.ID, env.Now()-sentAt, 1)
			d.entries, d.digest = reply.Control.Entries, wire.ComputeListDigest(reply.Control.Entries)
		}
		done(reply, err)
		d.resolveWaiting()
	})
	env.Go(func() {
		task.WaitUntil(env, d.listerEnded, sentAt+min(listers.getHedgeDelay(), remote.CallTimeout), func() bool { return d.hasListerEnded })
		d.resolveWaiting()
	})
}

func (d *digestRound) resolveWaiting() {
	waiting := d.waiting
	d.waiting, d.hasListerEnded = nil, true
	d.listerEnded.Notify()
	for _, resolve := range waiting {
		resolve()
	}
}

func (d *digestRound) resolveDigest(member int, request *wire.Request, reply *wire.Reply, done func(*wire.Reply, error)) {
	if reply.Control.ListDigest == d.digest {
		reply.Control.Entries = d.entries
		done(reply, nil)
		return
	}
	if d.mismatchCount++; d.mismatchCount == d.pager.Rule.Vouch { // Liars alone cannot cause that many.
		d.pager.load.listers.addFailure(d.pager.Servers[d.lister].ID)
	}
	if !d.isFinished {
		d.pager.replicator.Send(d.pager.Servers[member], request, done)
	}
}
