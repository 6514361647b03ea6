package engine

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	// Each read that a server delays adds missWeight to its score. The scores halve after
	// decayReadCount reads and decayInterval, so one miss counts for at least 2,560 reads.
	missWeight     = 16
	decayReadCount = 512
	decayInterval  = time.Second
	// A server that is proven to have lied is asked only in retries, for minExclusionTime.
	// The time doubles with each further exclusion, up to maxExclusionDoublings times.
	minExclusionTime      = time.Minute
	maxExclusionDoublings = 6
	// auditInterval limits the extra reads that test one server's claims.
	auditInterval = 2 * time.Second
	// A client tells a whole group about b liars at once, and then once in each accusationInterval.
	accusationInterval = 30 * time.Second
)

// Evidence is what one client has observed of one server. A correct server can lag,
// but never causes a digest mismatch, a false commit or a malformed reply.
type Evidence struct {
	ID, Site string
	// Replies counts Read replies that arrived before their read's result;
	// LaggingReplies, those that had only versions below it.
	Replies, LaggingReplies uint64
	// DigestMismatches counts values that did not hash to the digest of their version.
	DigestMismatches uint64
	// FalseCommits counts versions that the server reported as committed although a read
	// that started later returned a lower one. Claims are sampled.
	FalseCommits uint64
	// MalformedReplies counts connections that were closed because of an invalid or oversized frame.
	MalformedReplies uint64
}

// Evidence returns the counts for every server that this engine has used, ordered by ID.
func (e *Engine) Evidence() []Evidence {
	var evidence []Evidence
	for _, s := range e.listServers() {
		e.forgetReadmittedServer(s)
		evidence = append(evidence, Evidence{
			ID: s.ID, Site: s.Site, Replies: s.replyCount.Load(), LaggingReplies: s.laggingCount.Load(),
			DigestMismatches: s.forgeryCounts[wire.ForgeryDigestMismatch].Load(), FalseCommits: s.forgeryCounts[wire.ForgeryFalseCommit].Load(),
			MalformedReplies: s.forgeryCounts[wire.ForgeryMalformedReply].Load(),
		})
	}
	slices.SortFunc(evidence, func(a, b Evidence) int { return cmp.Compare(a.ID, b.ID) })
	return evidence
}

// observedRead describes how a finished read has run.
type observedRead struct {
	record    wire.RecordID
	view      *view
	members   []*server
	load      load
	isNarrow  bool
	isRoutine bool
	startedAt time.Duration
}

// recordObservations learns from a finished read.
func (e *Engine) recordObservations(now time.Duration, read *register.Read, x observedRead) {
	observations := read.Observations()
	e.planner.recordValueSize(len(read.Result().Value))
	e.planner.recordContention(x.record, observations.IsContended, x.load)
	e.planner.recordHotMark(x.record, observations.IsHot)
	missed := observations.Mismatched
	if !observations.IsContended {
		missed |= observations.Dissenting | observations.Refusing
	}
	if x.isNarrow {
		e.planner.recordHedge(read.IsHedged())
		if observations.Late.Len() <= x.view.clusterMap.Faults { // otherwise the client or its link was slow
			missed |= observations.Late
		}
	}
	e.recordMisses(now, x.members, missed)
	for member := range observations.Reported.All {
		x.members[member].replyCount.Add(1)
	}
	for member := range observations.Lagging.All {
		x.members[member].laggingCount.Add(1)
	}
	for member := range observations.Mismatched.All {
		e.recordForgery(x.members[member], x.record, wire.ForgeryDigestMismatch)
	}
	if observations.IsContended && now-x.startedAt > slowJobTime {
		return // Correct members commit newer versions meanwhile, and auditing those would double the reads in a congestion.
	}
	// A member that has just proved its lie needs no audit.
	for member := range (observations.Unconfirmed &^ observations.Mismatched).All {
		if s, claim := x.members[member], read.GetClaim(member); claimInterval(&s.nextAuditAt, now, auditInterval) && e.audits.TryWithdraw(now) {
			epoch, expiresAt := x.view.clusterMap.Epoch, x.startedAt+quorum.EvidenceWindow
			options := register.ReadOptions{IsRoutine: x.isRoutine}
			e.options.Go(func() { e.auditClaim(s, x.record, claim, epoch, expiresAt, options) })
		}
	}
}

// recordMisses raises the scores of the members that would have cost a narrow read a second round.
// A correct server gets misses too, so they affect only plans.
func (e *Engine) recordMisses(now time.Duration, members []*server, missed quorum.Set) {
	for member := range missed.All {
		members[member].missScore.Add(missWeight)
	}
	if e.planner.readCount.Add(1)%decayReadCount == 0 && claimInterval(&e.planner.nextDecayAt, now, decayInterval) {
		for _, s := range e.listServers() {
			s.missScore.Store(s.missScore.Load() / 2)
		}
	}
}

// auditClaim tests a server's claim that a version was committed. A correct server learns that only
// once the version is stable, so no read that starts after the claim returns a lower version.
// That proves nothing in a generation after the claim's epoch, because a recovery from lost disks may have
// dropped the version, or after the deletion of the auxiliary registers.
// expiresAt covers a recovery by release 0.3.0, which signs no generation.
func (e *Engine) auditClaim(s *server, record wire.RecordID, claim wire.Version, epoch uint64, expiresAt time.Duration, options register.ReadOptions) {
	audit := &Operation{Record: record, Read: options, Deadline: e.options.Clock.Now() + DefaultTimeout}
	audit.OnDone = func() {
		mayBeDropped := max(audit.ReadResult.Generation, e.options.Store.Map().RegisterDeletionEpoch) > epoch
		if audit.Err == nil && audit.ReadResult.Version.Less(claim) && !mayBeDropped && e.options.Clock.Now() < expiresAt {
			e.recordForgery(s, record, wire.ForgeryFalseCommit)
		}
	}
	e.Start(audit)
}

// recordForgery counts a proof that s has lied about record. Unless s is excluded from
// plans already, it excludes s, and accuses it in the next n map exchanges.
func (e *Engine) recordForgery(s *server, record wire.RecordID, kind wire.Forgery) {
	e.forgetReadmittedServer(s)
	s.forgeryEpoch.Store(e.options.Store.Map().Epoch)
	if s.forgeryCounts[kind].Add(1) == 1 {
		e.options.Logger.Warn("server sent a forged reply", "server", s.ID, "site", s.Site, "reason", kind.String())
	}
	if claimInterval(&s.excludedUntil, e.options.Clock.Now(), minExclusionTime<<min(s.exclusionCount.Load(), maxExclusionDoublings)) {
		s.exclusionCount.Add(1)
		s.unsentAccusationCount.Store(int32(e.options.Store.Map().GroupSize))
		e.options.Go(func() { e.sendAccusations(s, record) })
	}
}

// forgetReadmittedServer drops the proofs against s if the administrator has since removed it and added its ID again.
func (e *Engine) forgetReadmittedServer(s *server) {
	if epoch := s.forgeryEpoch.Load(); epoch == 0 || !e.options.Store.Map().HasAddedServerSince(s.ID, epoch) || !s.forgeryEpoch.CompareAndSwap(epoch, 0) {
		return
	}
	for kind := range s.forgeryCounts {
		s.forgeryCounts[kind].Store(0)
	}
	s.unsentAccusationCount.Store(0)
	s.excludedUntil.Store(0)
}

// sendAccusations exchanges maps with the other members of record's group, so that b+1 sites relay
// the accusations even if the client is about to close. Beyond its budget, it leaves them to later exchanges.
func (e *Engine) sendAccusations(accused *server, record wire.RecordID) {
	if accused.unsentAccusationCount.Load() <= 1 || !e.accusationRounds.TryWithdraw(e.options.Clock.Now()) {
		return
	}
	for _, member := range e.appendMembers(nil, e.getView(), record) {
		if member != accused {
			e.Exchange(member.Server, nil, func(*wire.Reply, error) {})
		}
	}
}

// takeAccusations returns the accusations for one map exchange.
func (e *Engine) takeAccusations() (accusations []wire.Accusation) {
	for _, s := range e.listServers() {
		if e.forgetReadmittedServer(s); s.unsentAccusationCount.Load() <= 0 {
			continue
		}
		s.unsentAccusationCount.Add(-1)
		accusation := wire.Accusation{ServerID: s.ID}
		for kind := range accusation.Counts {
			accusation.Counts[kind] = min(s.forgeryCounts[kind].Load(), 1)
		}
		accusations = append(accusations, accusation)
	}
	return accusations
}

// recordMalformedReply knows no record, so a random group relays the accusation.
func (e *Engine) recordMalformedReply(s *server) {
	var record wire.RecordID
	binary.BigEndian.PutUint64(record[:], e.options.Random())
	e.recordForgery(s, record, wire.ForgeryMalformedReply)
}
