package coordinator

import (
	"cmp"
	"context"
	"slices"
	"time"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	// A server is asked last for dissentAvoidance once over a third of its recent replies
	// were unhelpful, and for forgeryAvoidance once it is proven to have lied.
	dissentScale     = 1 << 10
	dissentThreshold = dissentScale / 3
	dissentSmoothing = 16
	dissentAvoidance = 5 * time.Second
	forgeryAvoidance = time.Minute
	// auditInterval limits the extra reads that test one server's claims.
	auditInterval = 2 * time.Second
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
	// MalformedReplies counts connections that were closed because of an invalid or unsolicited frame.
	MalformedReplies uint64
}

// Evidence returns the counts for every server that this coordinator has used, ordered by ID.
func (c *Coordinator) Evidence() []Evidence {
	var evidence []Evidence
	for _, s := range c.listServers() {
		evidence = append(evidence, Evidence{
			ID: s.ID, Site: s.Site, Replies: s.replyCount.Load(), LaggingReplies: s.laggingCount.Load(),
			DigestMismatches: s.digestMismatchCount.Load(), FalseCommits: s.falseCommitCount.Load(), MalformedReplies: s.peer.MalformedCount(),
		})
	}
	slices.SortFunc(evidence, func(a, b Evidence) int { return cmp.Compare(a.ID, b.ID) })
	return evidence
}

func (c *Coordinator) recordObservations(record wire.RecordID, read *register.Read, members []*server) {
	observations := read.Observations()
	c.planner.recordContention(record, observations.IsContended)
	for member := range observations.Reported.All {
		members[member].replyCount.Add(1)
		if !observations.IsContended {
			members[member].updateDissentRate(observations.Dissenting.Contains(member))
		}
	}
	for member := range observations.Lagging.All {
		members[member].laggingCount.Add(1)
	}
	for member := range observations.Mismatched.All {
		c.recordForgery(members[member], members[member].digestMismatchCount.Add(1), "value does not match its digest")
	}
	for member := range observations.Unconfirmed.All {
		if s, claim := members[member], read.GetClaim(member); claimInterval(&s.nextAuditAt, clock.Now(), auditInterval) {
			c.StartTask(func(ctx context.Context) { c.auditClaim(ctx, s, record, claim) })
		}
	}
}

// updateDissentRate may lose a concurrent update, which only blurs the average.
func (s *server) updateDissentRate(isDissenting bool) {
	rate := s.dissentRate.Load()
	switch {
	case isDissenting:
		rate += (dissentScale - rate) / dissentSmoothing
		if rate > dissentThreshold {
			s.avoid(dissentAvoidance)
		}
	case rate < dissentSmoothing:
		return
	default:
		rate -= rate / dissentSmoothing
	}
	s.dissentRate.Store(rate)
}

func (s *server) avoid(duration time.Duration) {
	s.avoidedUntil.Store(max(s.avoidedUntil.Load(), int64(clock.Now()+duration)))
}

// auditClaim tests a server's claim that a version was committed. A correct server learns that only
// once the version is stable, so no read that starts after the claim returns a lower version.
func (c *Coordinator) auditClaim(ctx context.Context, s *server, record wire.RecordID, claim wire.Version) {
	if result, err := c.Read(ctx, record, register.ReadOptions{}); err == nil && result.Version.Less(claim) {
		s.nextAuditAt.Store(int64(clock.Now() + forgeryAvoidance/2))
		c.recordForgery(s, s.falseCommitCount.Add(1), "reported version was never committed")
	}
}

// recordForgery logs the first of a server's forgeries of one kind, and avoids the server.
func (c *Coordinator) recordForgery(s *server, count uint64, reason string) {
	if s.avoid(forgeryAvoidance); count == 1 {
		c.options.Logger.Warn("server sent a forged reply", "server", s.ID, "site", s.Site, "reason", reason)
	}
}
