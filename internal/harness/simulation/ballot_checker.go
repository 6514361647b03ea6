package simulation

import (
	"bytes"
	"fmt"
	"slices"

	"pickett.example/maskstore/internal/protocol/proposer"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file checks the invariants of ballots (doc.go, "The checks"). They find a flaw
// even if no later operation happens to meet the schedule that turns it into a wrong result.

// CountEmptyBallots counts the versions that repeat a lower one's value and table.
const CountEmptyBallots = "ballots: empty ballots"

// CountContinuedBallots counts the versions that follow another one in an exclusive ballot.
const CountContinuedBallots = "ballots: further batches of a turn"

// inflatedNumber is the term or round that a liar claims. No correct one comes near it.
const inflatedNumber = 1 << 60

// ballotHistory is the checker's knowledge of one record's ballots.
type ballotHistory struct {
	tables map[wire.TableDigest][]byte
	// baseETags has the ETag that each conditional write replaces. Its ETags are truncated, like those of a table's entries.
	baseETags map[wire.Version]wire.Version
	// effectiveETags are the truncated ETags of the stable versions, of their tables' entries, and of the bases of both.
	effectiveETags map[wire.Version]bool
	// successorETags has, for each base, the truncated ETags of the Stores in exclusive ballots, which continue its table.
	successorETags map[wire.Version][]wire.Version
	hasHorizon     bool // in some table
	highestHorizon wire.Position
	announcements  [][]byte
	refusedBatches []*batch // in which no patch applied, so that they kept the ETag

	// The remaining fields describe one generation, because settle and recover may drop chosen versions.
	generation    uint64
	highestBallot wire.RecordBallot // of any Store
	stable        []wire.Version
	gaps          []excludedRange
}

// excludedRange holds the versions between a base and its ballot, none of which may ever be chosen.
type excludedRange struct {
	base   wire.Version
	ballot wire.RecordBallot
}

func (g excludedRange) contains(version wire.Version) bool {
	return g.base.Less(version) && version.RecordBallot.Less(g.ballot)
}

func formatVersion(version wire.Version) string {
	if version.RecordBallot.IsZero() {
		return version.String()
	}
	return fmt.Sprintf("%v@%v/%x", version, version.RecordBallot, version.TableDigest[:2])
}

func formatVersions(versions []wire.Version) (texts []string) {
	for _, version := range versions {
		texts = append(texts, formatVersion(version))
	}
	return texts
}

func (s *simulation) getGeneration(r *record) uint64 {
	return s.adminStore.Map().Recovery.GetGeneration(r.id)
}

// getBallotHistory returns nil if epoch is before the record's current generation, or if only results are checked.
func (s *simulation) getBallotHistory(r *record, epoch uint64) *ballotHistory {
	history, generation := &r.ballots, s.getGeneration(r)
	if epoch < generation || s.checksOnlyResults {
		return nil
	}
	if history.generation != generation {
		history.generation = generation
		history.highestBallot, history.stable, history.gaps = wire.RecordBallot{}, nil, nil
	}
	return history
}

// mayLackEntry reports whether the table of r can have lost the entry of request, whose call has seen no version
// below lowestSeen. That takes a horizon above the lowest position of such an entry, or a new generation and a caller's ID.
func (s *simulation) mayLackEntry(r *record, request proposer.Request, lowestSeen wire.Position) bool {
	if request.ID != 0 && s.getGeneration(r) != 0 {
		return true
	}
	anchor := lowestSeen
	expectsOneETag := request.ExpectsNoRecord || !request.Expected.IsZero()
	if request.ID != 0 && expectsOneETag && request.Expected.Position().Less(anchor) {
		anchor = request.Expected.Position()
	}
	return anchor.Less(r.ballots.highestHorizon)
}

func (r *record) hasTakenEffect(etag wire.Version) bool {
	return !etag.IsZero() && r.ballots.effectiveETags[requesttable.TruncateETag(etag)]
}

func (r *record) addBase(version, base wire.Version) {
	if r.ballots.baseETags == nil {
		r.ballots.baseETags = map[wire.Version]wire.Version{}
		r.ballots.successorETags = map[wire.Version][]wire.Version{}
	}
	if baseETag := requesttable.TruncateETag(base); version.RecordBallot.IsExclusive() {
		r.ballots.successorETags[baseETag] = append(r.ballots.successorETags[baseETag], requesttable.TruncateETag(version))
	}
	if version.Sequence > 0 && version.ETag() != base.ETag() && !version.RecordBallot.IsZero() {
		r.ballots.baseETags[requesttable.TruncateETag(version)] = requesttable.TruncateETag(base)
	}
}

// markEffective includes the bases of etag, which take effect with it even if no read returns them.
func (r *record) markEffective(etag wire.Version) {
	if r.ballots.effectiveETags == nil {
		r.ballots.effectiveETags = map[wire.Version]bool{}
	}
	for ; !etag.IsZero() && !r.ballots.effectiveETags[etag]; etag = r.ballots.baseETags[etag] {
		r.ballots.effectiveETags[etag] = true
	}
}

// completeETag returns the written ETag of which truncated has the text, or else truncated.
func (r *record) completeETag(truncated wire.Version) wire.Version {
	for _, w := range r.writes {
		if requesttable.TruncateETag(w.version) == truncated {
			return w.version.ETag()
		}
	}
	return truncated
}

// addTable makes the table of a Store known to the checker and to the liars.
func (s *simulation) addTable(r *record, encoded []byte) {
	table, err := requesttable.Decode(encoded)
	if err != nil {
		s.reportViolation(ViolationMalformed, "a Store of %v has the table %x: %v", r, encoded, err)
	}
	if r.ballots.tables == nil {
		r.ballots.tables = map[wire.TableDigest][]byte{}
	}
	r.ballots.tables[wire.ComputeTableDigest(encoded)] = bytes.Clone(encoded)
	r.ballots.hasHorizon = r.ballots.hasHorizon || table.Horizon != wire.Position{}
	if r.ballots.highestHorizon.Less(table.Horizon) {
		r.ballots.highestHorizon = table.Horizon
	}
}

func (r *record) decodeTable(version wire.Version) requesttable.Table {
	table, _ := requesttable.Decode(r.ballots.tables[version.TableDigest]) // addTable has reported any error.
	return table
}

// addProposedVersion records the version that a proposer is about to send. chosen has the last one whose Store it has completed.
func (s *simulation) addProposedVersion(r *record, options register.StoreOptions, chosen ...wire.Version) {
	if options.IsReplaced {
		s.counts[CountReplacedWrites]++
		return
	}
	if options.Epoch < s.adminStore.Map().Recovery.RecoveredEpoch {
		r.unheldVersions = append(r.unheldVersions, options.Version) // Its writer was paused during the recovery.
	}
	ballot := options.Version.RecordBallot
	if max(ballot.Term, ballot.Round) >= inflatedNumber/2 {
		s.reportViolation(ViolationInflatedCounter, "a Store of %v has the ballot %v", r, ballot)
	}
	for _, w := range slices.Backward(r.writes) {
		if !ballot.IsExclusive() || w.version.RecordBallot != ballot {
			continue
		}
		s.counts[CountContinuedBallots]++
		if !slices.Contains(chosen, w.version) || !w.version.ETag().Less(options.Version.ETag()) {
			s.reportViolation(ViolationTwoWinners, "the exclusive ballot %v of %v has a version that follows no chosen, lower one", ballot, r)
		}
		break
	}
	if history := s.getBallotHistory(r, options.Epoch); history != nil {
		history.highestBallot = wire.SelectHigherBallot(history.highestBallot, ballot)
	}
	if _, isValid := requesttable.DecodeValidTable(options.Table, options.Version.Position(), s.adminStore.Map().Epoch); !isValid {
		s.reportViolation(ViolationMalformed, "the next writer would replace the table of %v of %v", options.Version, r)
	}
	s.addTable(r, options.Table)
	r.writes = append(r.writes, write{options.Version, options.Value})
}

// checkedSender shows the checker the Stores of a read, which may create a version in an empty ballot.
type checkedSender struct {
	register.Sender
	sim *simulation
}

func (c checkedSender) Send(member int, tag uint32, request *wire.Request) error {
	if request.Kind == wire.KindStore {
		c.sim.checkWriteBack(request)
	}
	return c.Sender.Send(member, tag, request)
}

func (s *simulation) checkWriteBack(request *wire.Request) {
	r, version := s.getRecord(request.Record), request.Version
	if _, isWritten := r.findValue(version); isWritten {
		return
	}
	isRepeated := func(w write) bool {
		return w.version.Less(version) && w.version.ETag() == version.ETag() && w.version.TableDigest == version.TableDigest
	}
	if !slices.ContainsFunc(r.writes, isRepeated) {
		s.reportViolation(ViolationForgedRead, "a read stored %s of %v, which no client wrote", formatVersion(version), r)
	}
	s.counts[CountEmptyBallots]++
	table := r.ballots.tables[version.TableDigest]
	s.addProposedVersion(r, register.StoreOptions{Version: version, Value: request.Value, Table: table, Epoch: request.Map.Epoch})
}

// checkPrepare checks a Prepare that has ended without an error.
func (s *simulation) checkPrepare(e *execution) {
	r, result := e.record, &e.PrepareResult
	if !result.IsPromised {
		s.counts[CountFailedPrepares]++
		return
	}
	history := s.getBallotHistory(r, result.Base.Epoch)
	if history != nil && history.generation <= e.startEpoch && result.Ballot.Less(e.earlierBallot) {
		s.reportViolation(ViolationLowBallot, "%s got the ballot %v of %v after a Store in %v", e.host.name, result.Ballot, r, e.earlierBallot)
	}
	if !result.Ballot.IsExclusive() {
		return
	}
	base := result.Base.Version
	s.checkContent(e, result.Base, e.Prepare.NeedsValue, true)
	if base.Less(e.lowerBound) {
		s.reportViolation(ViolationStaleRead, "%s got the base %s of %v, expected at least %s",
			e.host.name, formatVersion(base), r, formatVersion(e.lowerBound))
	}
	if !result.IsBaseStable {
		s.counts[CountUnstableBases]++
	}
	if history != nil {
		gap := excludedRange{base, result.Ballot}
		history.gaps = append(history.gaps, gap)
		for _, version := range history.stable {
			s.checkGap(r, gap, version)
		}
	}
}

// checkContent requires that a client wrote the version of result, with the same value and table.
func (s *simulation) checkContent(e *execution, result register.ReadResult, hasValue, hasTable bool) {
	value, isWritten := e.record.findValue(result.Version)
	isGenuine := isWritten && (!hasValue || bytes.Equal(value, result.Value)) && (!hasTable || result.Version.MatchesTable(result.Table))
	if !result.Version.IsZero() && !isGenuine {
		s.reportViolation(ViolationForgedRead, "a %s by %s returned %s of %v, which no client wrote",
			e.kind, e.host.name, formatVersion(result.Version), e.record)
	}
}

func (s *simulation) checkGap(r *record, gap excludedRange, stable wire.Version) {
	if gap.contains(stable) && r.losses[stable] == nil {
		s.reportViolation(ViolationTwoWinners, "%s of %v is stable, but the ballot %v has the base %s",
			formatVersion(stable), r, gap.ballot, formatVersion(gap.base))
	}
}

// checkStableVersion takes each version that an operation in epoch has returned or committed.
func (s *simulation) checkStableVersion(r *record, version wire.Version, epoch uint64) {
	r.markEffective(requesttable.TruncateETag(version))
	for _, entry := range r.decodeTable(version).Entries {
		r.markEffective(entry.ETag)
	}
	history := s.getBallotHistory(r, epoch)
	if history == nil || slices.Contains(history.stable, version) {
		return
	}
	for _, gap := range history.gaps {
		s.checkGap(r, gap, version)
	}
	for _, other := range history.stable {
		if other.Less(version) {
			s.checkDescent(r, other, version)
		} else {
			s.checkDescent(r, version, other)
		}
	}
	history.stable = append(history.stable, version)
}

// checkDescent requires that the higher of two stable versions continues the lower one's ETags and request table.
func (s *simulation) checkDescent(r *record, lower, higher wire.Version) {
	if r.losses[lower] != nil { // settle can reject a lost version's last, forged copy without a new generation.
		return
	}
	if higher.IsErasure() {
		return
	}
	table := r.decodeTable(higher)
	entries := r.listRequests(&table)
	isLost := func(entry requesttable.Entry) bool {
		if slices.Contains(entries, entry) {
			return false
		}
		if entry.IsAnchored && s.isFinishedRequest(entry.ID) && !r.isSharedID(entry.ID) {
			return false
		}
		hasID := func(other requesttable.Entry) bool { return other.ID == entry.ID }
		isForgotten := !entry.IsAnchored && !s.mayForgetRequests(r) && !slices.ContainsFunc(entries, hasID)
		return isForgotten || table.Horizon.Less(entry.ETag.Position())
	}
	isSameSlot := lower.Sequence > 0 && lower.NextSlot() == higher.NextSlot() && lower.Ballot == wire.Ballot{}
	isETagContinued := !higher.ETag().Less(lower.ETag()) && (!isSameSlot || lower.ETag() == higher.ETag())
	isETagContinued = isETagContinued || requesttable.IsChunk(r.id, &higher) // A chunk may replace a settled one.
	lowerTable := r.decodeTable(lower)
	lowerEntries := r.listRequests(&lowerTable)
	if !isETagContinued || slices.ContainsFunc(lowerEntries, isLost) {
		s.reportViolation(ViolationLostWrite, "the stable version %s of %v does not descend from the stable version %s",
			formatVersion(higher), r, formatVersion(lower))
	}
}
