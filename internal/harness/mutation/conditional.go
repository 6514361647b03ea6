package mutation

// These mutations break the rules of a conditional write.
func init() {
	const (
		proposal  = "internal/protocol/conditional/proposal.go"
		registers = "internal/protocol/conditional/registers.go"
	)
	addMutations([]Mutation{
		{
			Name: "conflict-after-accept", File: proposal,
			Old: "current.Version != p.base && !p.hasProposed", New: "current.Version != p.base",
			Test: "TestProposerLearnsThatAnotherCompletedItsValue",
		},
		{
			Name: "conflict-on-closed-slot", File: proposal,
			Old: "checkRegisters = p.checkLaterSlot", New: "return outcomeLost, nil",
			Test: "TestProposerLearnsThatAnotherCompletedItsValue",
		},
		{
			Name: "ignore-higher-slot", File: proposal,
			Old: "return p.ballotSlot.Less(slot)", New: "return false",
			Test: "TestSlowProposerCannotDecideASlotAgain",
		},
		{
			Name: "ignore-marker", File: proposal,
			Old: "result.Version.IsZero()", New: "result.Version.IsZero() || getBallot(result.Version) == markerBallot",
			Test: "TestSlowProposerCannotDecideASlotAgain",
		},
		{
			// A loser reads the record again before it reports a conflict, so this flaw makes it loop.
			Name: "loser-skips-store", File: proposal,
			Old: "if log.slot == p.ballotSlot {", New: "if log.slot == p.ballotSlot && slices.Equal(log.stored, p.own.Value) {",
			Test: "TestLoserCompletesTheDecidedValue", BreaksProgress: true,
		},
		{
			Name: "early-marker", File: proposal,
			Old:  "if _, err := p.env.Write(p.record,",
			New:  "p.env.StartWrite(p.acceptedRegister.getID(p.record), marker)\nif _, err := p.env.Write(p.record,",
			Test: "TestLoserCompletesTheDecidedValue", BreaksProgress: true,
		},
		{
			Name: "equal-ballots", File: proposal,
			Old: "startedAt, p.env.Random())", New: "startedAt, 0)",
			Test: "TestProposersWithEqualClocksHaveDistinctBallots",
		},
		{
			Name: "no-adoption", File: proposal,
			Old: "p.ballotSlot == p.slot && log.slot != p.slot", New: "p.ballotSlot == p.slot",
			Test: "TestLoserCompletesTheDecidedValue",
		},
		{
			Name: "no-confirmation", File: proposal,
			Old: "p.isPreemptedBy(promised.Version)", New: "promised.Version.IsZero()",
			Test: "TestSlowProposerCannotDecideASlotAgain",
		},
		{
			Name: "partial-accept-is-no-proposal", File: proposal,
			Old: "!errors.Is(err, register.ErrUnavailable)", New: "errors.Is(err, nil)",
		},
		{
			Name: "next-counter", File: registers,
			Old: "Counter: version.Counter,", New: "Counter: version.Counter + 1,",
			Test: "TestNoBlindWriteFallsBetweenAVersionAndItsSuccessor",
		},
		{
			Name: "no-record-read", File: "internal/protocol/conditional/conditional.go",
			Old: "expected.String() == current.String()", New: "true",
			Test: "TestCompletedWriteFailsTheCondition",
		},
		{
			Name: "slot-per-import", File: registers,
			Old: "if version.Counter == 0 {", New: "if version.IsZero() {",
			Test: "TestAbsenceAndImportsShareOneSlot",
		},
	})
}
