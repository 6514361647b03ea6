package proposer

import (
	"cmp"
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

// Batcher lets one version decide the requests of many calls. A patch shares a version only with other patches,
// and an unconditional write only with those that it replaces. Any other caller must know the whole value of its ETag.
type Batcher interface {
	// SealAnnouncement encrypts message for AnnouncementVersion of the record. An error ends the write.
	SealAnnouncement(message []byte) (sealed []byte, err error)
	// OpenAnnouncement returns nil unless sealed is a result of SealAnnouncement for the same record.
	OpenAnnouncement(sealed []byte) (message []byte)
	// ApplyPatches is Request.Change for several patches. It may stop after any patch once it has applied
	// minCount of them, and returns the outcomes up to that one. stored is nil if no patch applies.
	ApplyPatches(current register.ReadResult, slot wire.Version, patches [][]byte, minCount int) (
		stored []byte, outcomes []requesttable.Outcome, err error)
}

// batchMember is another call's request that a proposal decides.
type batchMember struct {
	announcement
	outcome requesttable.Outcome
}

func (r *Request) canJoinBatch() bool {
	return r.Batcher != nil && (r.IsUnconditional || r.Patch != nil)
}

// receiveCollection returns the announcements that b+1 members have sent with the call's turn, in order of arrival.
// Nothing else counts, so that Byzantine members cannot forge a patch even if they have the secrets.
func (c *call) receiveCollection() (vouched [][]byte) {
	if c.collection == nil {
		return nil
	}
	if c.series.senders == nil {
		c.series.senders = map[string]quorum.Set{}
	}
	thresholds, senders := c.collection.Thresholds(), c.series.senders
	c.series.collectedBytes = 0
	c.vouchCount = thresholds.Vouch
	var answered quorum.Set
	recordAnswer := func(answer *TicketAnswer) {
		if answer.Reply == nil || answer.Reply.State != wire.TicketHasTurn || answered.Contains(answer.Member) {
			return
		}
		answered.Add(answer.Member)
		for _, sealed := range answer.Reply.Announcements {
			members := senders[string(sealed)]
			if members.Contains(answer.Member) {
				continue
			}
			members.Add(answer.Member)
			senders[string(sealed)] = members
			if members.Len() == thresholds.Vouch {
				vouched = append(vouched, sealed)
				c.series.collectedBytes += len(sealed)
			}
		}
	}
	// The members have sent these before their promises, so there is rarely a wait. An error recurs in the Store.
	_, _ = c.collection.Receive(c.contention.roundTime/8, func(answer *TicketAnswer) bool {
		recordAnswer(answer)
		return answered.Len() >= thresholds.WriteQuorum
	})
	c.collection = nil
	return vouched
}

// selectBatch returns the collected requests that the call may decide on base, in a valid order.
func (c *call) selectBatch(base wire.Version, table *requesttable.Table) (members []batchMember) {
	selectedIDs := map[uint64]bool{c.id: true}
	freeCount := c.countFreeIDs(table) - 1 // The call's own request may need one.
	var collected []announcement
	for _, sealed := range c.receiveCollection() {
		if other, isValid := decodeAnnouncement(c.request.Batcher.OpenAnnouncement(sealed)); isValid {
			collected = append(collected, other)
		}
	}
	c.searchChunksFor(table, collected)
	c.series.addBase(base)
	for _, other := range collected {
		if other.Kind != c.request.selectAnnouncementKind() || other.Generation != c.generation {
			continue
		}
		if other.Kind == kindPatch && !c.series.allowsPatch(&other, c.vouchCount) {
			continue
		}
		if other.HasCopies && len(members) >= freeCount {
			continue
		}
		isCopy := slices.ContainsFunc(other.listIDs(), func(id uint64) bool { return selectedIDs[id] })
		if !isCopy && other.isUndecidedIn(table, c.votedTime) && len(members) < wire.MaxBatchCount {
			selectedIDs[other.ID] = true
			members = append(members, batchMember{other, requesttable.Replaced})
		}
	}
	slices.SortStableFunc(members, func(a, b batchMember) int { return cmp.Compare(a.UnixNano, b.UnixNano) })
	if c.request.IsUnconditional {
		return members
	}
	return orderPatches(members, c.vouchCount)
}

// evaluateBatch is evaluateRequest, and adds the requests that the members have sent with the call's turn.
func (c *call) evaluateBatch(base register.ReadResult, table *requesttable.Table) (*proposal, error) {
	members, change := c.selectBatch(base.Version, table), c.request.Change
	if len(members) > 0 && !c.request.IsUnconditional {
		change = func(current register.ReadResult, slot wire.Version) (effect Effect, err error) {
			effect, members, err = c.applyPatches(current, slot, members)
			return effect, err
		}
	}
	p, err := c.evaluateChange(change, base, c.selectSlot(base.Version))
	if err != nil {
		return nil, err
	}
	p.members = members
	return p, nil
}

// applyPatches returns the effect for the call's own patch, and the members that it has decided.
func (c *call) applyPatches(current register.ReadResult, slot wire.Version, members []batchMember) (Effect, []batchMember, error) {
	ownIndex := c.findOwnIndex(members)
	patches := slices.Insert(listPatches(members), ownIndex, c.request.Patch)
	stored, outcomes, err := c.request.Batcher.ApplyPatches(current, slot, patches, ownIndex+1)
	if err != nil {
		return Effect{}, nil, err
	}
	effect := Effect{Stored: stored, Outcome: outcomes[ownIndex]}
	return effect, assignOutcomes(members, slices.Delete(outcomes, ownIndex, ownIndex+1)), nil
}

func listPatches(members []batchMember) (patches [][]byte) {
	for index := range members {
		patches = append(patches, members[index].patch)
	}
	return patches
}

// assignOutcomes returns the first members, for which there are outcomes.
func assignOutcomes(members []batchMember, outcomes []requesttable.Outcome) []batchMember {
	for index, outcome := range outcomes {
		members[index].outcome = outcome
	}
	return members[:len(outcomes)]
}

// isBatchUndecidedIn reports whether p may be added to a base with table. Another writer may have refused
// one of its patches meanwhile, which leaves the ETag unchanged.
func (p *proposal) isBatchUndecidedIn(table *requesttable.Table, now time.Time) bool {
	return !slices.ContainsFunc(p.members, func(member batchMember) bool { return !member.isUndecidedIn(table, now) })
}
