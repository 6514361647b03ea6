package simulation

import (
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

// runCopy sends one copy of request from a new client, and requires its error.
func (s *script) runCopy(request *repetition, expected *wire.Version, expectedErr error) wire.Version {
	s.t.Helper()
	call := s.addPauses(s.addClient().newCopy(s.record, request, expected))
	call.start(0)
	return call.requireResult(expectedErr)
}

// settleAfterAnInterruptedWrite leaves the record undecided, and settles it.
func (s *script) settleAfterAnInterruptedWrite() {
	s.t.Helper()
	s.runFor(2 * maintenancePeriod)
	s.writePartially(s.holders[:2]...)
	wipeDisks(s.holders[5])
	s.restartWithoutTwoServers(s.record)
	s.requireSuccess(s.startSettle(chooseLowest, s.record.id))
	s.require(s.counts[CountSettled] > 0, "settle has written no choice")
}

func TestEditPausedAcrossSettleReplacesNoLaterEdit(t *testing.T) {
	s := newWriteScript(t, BallotsFromStart)
	paused := s.newProposerAt(s.runUpdate(), stepStore)
	s.settleAfterAnInterruptedWrite()
	edit := s.runUpdate()
	paused.requireResult(register.ErrGenerationChanged)
	s.requireRecovery(edit)
}

func TestEditPausedAcrossALossyRecoveryReplacesNoLaterEdit(t *testing.T) {
	s := newWriteScript(t, BallotsFromStart)
	s.runUpdate()
	paused := s.newProposerAt(s.runUpdate(), stepStore)
	wipeDisks(s.servers[:10]...)
	s.requireSuccess(s.startRecover(0))
	edit := s.runUpdate()
	paused.requireResult(register.ErrGenerationChanged)
	s.requireETag(edit)
}

func TestRequestRepeatedAfterSettleTakesEffectAtMostOnce(t *testing.T) {
	for name, choose := range map[string]func(recovery.Dispute) []byte{"stable": chooseLowest, "interrupted": chooseHighest} {
		t.Run(name, func(t *testing.T) {
			s := newWriteScript(t, BallotsFromStart)
			acknowledged, interrupted := s.newRepetition(s.record, false), s.newRepetition(s.record, false)
			expected := s.runCopy(acknowledged, nil, nil)
			s.runFor(2 * maintenancePeriod)
			writer := s.addClient()
			s.interruptLink(dropMessage, link{from: writer, to: slices.Concat(s.servers[:4], s.holders[2:]), kinds: []wire.Kind{wire.KindStore}})
			writer.newCopy(s.record, interrupted, nil).start(0)
			s.runFor(time.Second)
			writer.stop()
			wipeDisks(s.holders[5])
			s.restartWithoutTwoServers(s.record)
			s.requireSuccess(s.startSettle(choose, s.record.id))

			actual := s.runCopy(acknowledged, nil, nil)
			s.require(actual == expected, "the acknowledged request returned %v, expected %v", actual, expected)
			s.runCopy(interrupted, nil, register.ErrOutcomeUnknown)
			s.requireETag(s.record.choices[len(s.record.choices)-1])
		})
	}
}

func TestSettledRecordAcceptsMoreRequestIDsThanItsTableHolds(t *testing.T) {
	s := newWriteScript(t, BallotsFromStart)
	s.checksOnlyResults = true // The other checks take quadratic time.
	s.runUpdate()
	s.settleAfterAnInterruptedWrite()
	current := s.record.floor.ETag()
	for range requesttable.MaxEntryCount + 10 {
		current = s.runCopy(s.newRepetition(s.record, false), new(current), nil)
	}
	s.requireETag(current)
}

func TestRecoveryKeepsTheOutcomeOfARequestWithItsValue(t *testing.T) {
	s := newWriteScript(t, BallotsFromStart)
	base, request := s.runUpdate(), s.newRepetition(s.record, false)
	expected := s.runCopy(request, &base, nil)
	wipeDisks(s.servers[:7]...)
	s.requireSuccess(s.startRecover(0))
	s.write()
	actual := s.runCopy(request, &base, nil)
	s.require(actual == expected, "the repeated request returned %v, expected %v", actual, expected)
}

func TestCreationInABallotConflictsWithALateImportOfTheFirstRelease(t *testing.T) {
	s := newWriteScript(t, BallotsDuringFaults)
	imported := s.storeDirectly(s.record, 0, 0, s.holders[:4]...)
	s.activateBallots()
	s.runFor(time.Second) // The agent sets the floors.
	s.agents[0].stop()
	creator := s.addPauses(s.addHost(pki.RoleClient, s.adminStore.CloneInMemory()).newConditionalCall(s.record, &wire.Version{}))
	s.interruptLink(dropMessage, link{from: creator.host, to: s.holders[:2]})
	creator.start(0)
	creator.runUntilStep(stepStore)

	reader := s.addClient()
	s.interruptLink(dropMessage, link{from: reader, to: s.lagging})
	actual := s.waitForResult(s.startRead(reader))
	s.require(actual.ETag() == imported, "the read returned %v, expected the import %v", actual, imported)
	creator.requireConflict()
}

// Two runs that start together sign identical maps, so both own the suspension and select the same counter.
func TestConcurrentSettlementsKeepTheOrderOfETags(t *testing.T) {
	s := newWriteScript(t, BallotsFromStart)
	s.writeToAll()
	s.writePartially(s.holders[:2]...)
	wipeDisks(s.holders[5])
	s.restartWithoutTwoServers(s.record)
	earlier := s.startSettle(chooseLowest, s.record.id)
	prepares := s.interruptLink(holdMessage, link{from: earlier.host, kinds: []wire.Kind{wire.KindPrepare}})
	s.waitUntil("settle prepares its ballot", func() bool { return len(prepares.held) > 0 })

	later := s.record.choices[0]
	value := s.createValue(s.record, 0)
	later.UnixNano++
	later.Digest = sha256.Sum256(value)
	later = s.placeInSharedBallot(s.record.id, later)
	s.record.addBlindWrite(later, value)
	for _, member := range slices.Concat(s.lagging, s.holders) {
		s.storeAndCommit(member, write{later, value})
	}
	s.removeRule(prepares)
	s.require(s.waitForCommand(earlier) != nil && s.counts[CountSettled] == 0, "settle stored a choice below the ETag %v", later)
	s.requireSuccess(s.startSettle(chooseLowest, s.record.id))
	s.requireValue(later)
}
