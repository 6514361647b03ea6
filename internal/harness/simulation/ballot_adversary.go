package simulation

import (
	"slices"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file has the adversary's attacks on ballots, promises, terms, commit flags and request tables.

// answerWriter returns a liar's reply to a Query or a Prepare. It mostly claims the promise that
// the correct members make, so that the caller counts its page among the exclusions.
func (a *adversary) answerWriter(c *call, selected strategy) *wire.Reply {
	// A Prepare with a cursor shows a correct server's page and promise without changing them.
	request := *c.request
	request.Kind = wire.KindPrepare
	if request.Cursor.IsZero() {
		request.Cursor = wire.MaxVersion
	}
	disguised := *c
	disguised.request = &request
	reply := a.imitateReply(&disguised, selected)
	if selected == inventState {
		reply = a.inventReply(c)
	}
	isEdited := len(a.sim.getRecord(request.Record).ballots.tables) > 1 && a.random.IntN(4) > 0
	minimum := request.Minimum
	if c.request.Kind == wire.KindQuery && !isEdited {
		minimum.Nonce = 0
		reply = &wire.Reply{Counter: reply.Counter}
	}
	reply.HasPage = c.request.Kind == wire.KindQuery && isEdited
	reply.Promise = a.predictPromise(request, minimum)
	if a.pagesWithoutEnd() && c.request.Kind == wire.KindPrepare {
		versions := inventPage(request.Cursor, c.server.index)
		return &wire.Reply{Promise: reply.Promise, Versions: versions, IsTruncated: len(versions) > 0}
	}
	if selected == inventState {
		a.distortPromise(reply)
	}
	return reply
}

// pagesWithoutEnd selects the seeds in which the liars lower the bound of each Prepare by excluding each other's inventions.
func (a *adversary) pagesWithoutEnd() bool { return a.sim.seed%16 == 7 }

// inventPage returns a full page below cursor, of versions that only the server with serverIndex lists.
func inventPage(cursor wire.Version, serverIndex int) (versions []wire.Version) {
	const stride = 256
	ballot, highest := wire.RecordBallot{Term: inflatedNumber, Nonce: 1}, uint64(inflatedNumber)
	if cursor.RecordBallot == ballot {
		highest = cursor.Counter / stride * stride
	} else if cursor.RecordBallot.Less(ballot) {
		return nil
	}
	for distance := uint64(wire.PageSize); distance > 0; distance-- {
		versions = append(versions, wire.Version{RecordBallot: ballot, Counter: highest - distance*stride + uint64(serverIndex)})
	}
	return versions
}

// predictPromise returns the ballot that one of the correct members has promised, or will promise, for minimum.
func (a *adversary) predictPromise(request wire.Request, minimum wire.RecordBallot) wire.RecordBallot {
	promise := a.imitate(inventState, request.Record, request).Promise
	if promise.Nonce != minimum.Nonce {
		promise.Round++
		promise.Nonce = minimum.Nonce
	}
	return wire.SelectHigherBallot(promise, minimum)
}

func (a *adversary) distortPromise(reply *wire.Reply) {
	switch a.random.IntN(10) {
	case 0:
		reply.Promise.Round = inflatedNumber
	case 1:
		reply.Promise.Term = inflatedNumber
	case 2:
		reply.Promise = wire.RecordBallot{Term: wire.FirstTerm, Round: inflatedNumber, Nonce: reply.Promise.Nonce}
	case 3:
		reply.Promise.Round++
	case 4:
		reply.Promise = wire.RecordBallot{}
	case 5:
		reply.Status = wire.StatusDeclined
		reply.HasPage = true
	}
}

// addBallotLies alters any reply of a liar.
func (a *adversary) addBallotLies(c *call, selected strategy, reply *wire.Reply) {
	request := c.request
	reply.HasPage = reply.HasPage && request.Kind == wire.KindQuery
	if selected == commitNewest && request.Kind == wire.KindFetch {
		reply.OnceCommitted = 1<<len(reply.Versions) - 1
	}
	if request.AsksLoad && selected != imitateOldest {
		reply.WriteRate = inflatedNumber
		reply.HasReaders = true
	}
	if request.AsksClocks && (request.Kind == wire.KindPrepare || reply.HasPage) {
		// The monotonic clock runs backward, and the wall clock is a year off.
		const yearMicros = 365 * 24 * 3600e6
		reply.Clocks.MonotonicMicro = uint64(c.server.index+1)<<48 - 2*uint64(a.sim.now.Microseconds())
		reply.Clocks.UnixMicro = uint64(startOfRun.UnixMicro() + yearMicros*int64(1-a.sim.seed%2*2))
		reply.HeldSerial = wire.WholeTableHeld - a.sim.seed/2%2
		reply.AbsentSerial = reply.HeldSerial
	}
	if selected != inventState {
		return
	}
	switch {
	case request.Kind == wire.KindStore && a.random.IntN(3) == 0:
		reply.Status = wire.StatusPreempted
		reply.Promise = request.Version.RecordBallot
		reply.Promise.Round += drawElement[uint64](a.random, 1, inflatedNumber)
		reply.Promise.Term += drawElement[uint64](a.random, 0, 0, inflatedNumber)
	case request.Kind == wire.KindFetch && a.random.IntN(2) == 0:
		reply.OnceCommitted = 1<<len(reply.Versions) - 1
	}
	if request.TableChoice != wire.TableNone && (request.Kind != wire.KindQuery || reply.HasPage) {
		reply.Table = a.drawTable(a.sim.getRecord(request.Record), request.GetTableLimit())
	}
}

// drawTable returns no table, that of any version, or a damaged one.
func (a *adversary) drawTable(r *record, maxBytes int) []byte {
	table := slices.Clone(r.ballots.tables[a.drawWrite(r).version.TableDigest])
	if len(table) > 0 && a.random.IntN(4) == 0 {
		table[len(table)-1]++
	}
	return table[:min(len(table), maxBytes)]
}

// alterBallot sometimes gives a version a ballot or a table with which no client has written it.
func (a *adversary) alterBallot(r *record, version wire.Version) wire.Version {
	if len(r.writes) == 0 || a.random.IntN(4) > 0 {
		return version
	}
	latest := r.writes[len(r.writes)-1].version
	version.RecordBallot = latest.RecordBallot
	version.RecordBallot.Term += drawElement[uint64](a.random, 0, 0, 0, inflatedNumber)
	version.RecordBallot.Round += drawElement[uint64](a.random, 0, 1, inflatedNumber)
	version.TableDigest = drawElement(a.random, version.TableDigest, latest.TableDigest, wire.TableDigest{})
	if version.RecordBallot.IsZero() {
		return version.ETag()
	}
	return version
}

// inventTerms returns a liar's reply to a request about terms. It denies any change, confirms each advance, and otherwise
// supports the correct member with the lowest term, claims an inflated term, or pretends to have restarted.
func (a *adversary) inventTerms(c *call, selected strategy) *wire.TermsReply {
	reply := &wire.TermsReply{ChangeCount: uint64(a.sim.now / a.period)}
	var requested []wire.PartitionTerm
	switch request := c.request; request.Kind {
	case wire.KindAdvance:
		requested = request.Advance.Terms
	case wire.KindSetFloor:
		requested = request.SetFloor.Terms
	case wire.KindReinstate:
		for _, partition := range request.Reinstate.Partitions {
			requested = append(requested, wire.PartitionTerm{Partition: partition, Term: a.drawTerm(selected, partition)})
		}
	default:
		for _, partition := range request.ReportTerms.Partitions {
			requested = append(requested, wire.PartitionTerm{Partition: partition, Term: a.drawTerm(selected, partition)})
		}
	}
	hasRestarted := a.feignsRecovery && c.request.Kind == wire.KindReportTerms && a.random.IntN(2) == 0
	if hasRestarted {
		reply.BootID, reply.FloorlessCount = a.random.Uint64(), 1
	}
	for _, partition := range requested {
		report := wire.TermReport{State: wire.TermFloored, Term: partition.Term, Floor: partition.Term, IsUnchanged: c.request.AsksTermChanges}
		if hasRestarted {
			report.State, report.Floor = wire.TermKept, 0
		}
		reply.Reports = append(reply.Reports, report)
	}
	return reply
}

func (a *adversary) drawTerm(selected strategy, partition uint32) uint64 {
	var terms []uint64
	request := wire.Request{Kind: wire.KindReportTerms, ReportTerms: &wire.ReportTermsRequest{Partitions: []uint32{partition}}}
	for _, server := range a.sim.selectServers(func(s *server) bool { return s.isRunning() && !s.isByzantine }) {
		if reply := server.callDirectly(pki.RoleRepair, request); reply.Status == wire.StatusOK {
			terms = append(terms, reply.Terms.Reports[0].Term)
		}
	}
	switch {
	case len(terms) == 0:
		return wire.FirstTerm
	case selected == inventState:
		return drawElement(a.random, wire.FirstTerm, slices.Max(terms)+1, inflatedNumber)
	case selected == imitateNewest || selected == commitNewest:
		return slices.Max(terms)
	}
	return slices.Min(terms)
}
