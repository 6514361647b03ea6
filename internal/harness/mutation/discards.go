package mutation

// These mutations break the handling of corrupt, unreadable and missing data.
func init() {
	const discardFile = "internal/protocol/replica/discard.go"
	mutations := []Mutation{
		{
			Name: "discard-is-not-saved", File: discardFile, Old: "if !r.isReplaced(&discard) {", New: "if false {",
			Test: "TestLowerVersionAfterADiscardedOneSurvivesRestarts",
		},
		{
			Name: "discard-voids-later-entries", File: discardFile, Old: "entry.Location.IsBefore(d.End) && ", New: "",
			Test: "TestLowerVersionAfterADiscardedOneSurvivesRestarts",
		},
		{
			Name: "discard-ends-beyond-the-log", File: "internal/protocol/replica/replay.go", Old: "end.IsBefore(discard.End)", New: "end == discard.End",
			Test: "TestWriteAfterAPowerLossIsNotTakenForADiscardedVersion",
		},
		{
			Name: "read-error-counts-as-corruption", File: discardFile, Old: "errors.Is(cause, storage.ErrUnreadable)", New: "false",
			Test: "TestTransientReadErrorsLoseNothing",
		},
		{
			Name: "unreadable-tail-is-cut-off", File: "internal/storage/manifest.go", Old: "cmp.Or(s.lengthWithTail, s.length.Load())", New: "s.length.Load()",
			Test: "TestTransientReadErrorsLoseNothing",
		},
		{
			Name: "unreadable-disk-opens", File: "internal/storage/manifest.go", Old: "err = l.checkDiskReadable()", New: "",
			Test: "TestTransientReadErrorsLoseNothing",
		},
		{
			Name: "read-error-hides-an-earlier-loss", File: discardFile, Old: "if p.state != wire.StateIncomplete {", New: "{",
			Test: "TestEndOfReadErrorsDoesNotHideACorruptValue",
		},
		{
			Name: "unreadable-tail-outlives-an-activation", File: discardFile, Old: "r.discardTails()", New: "",
			Test: "TestUnreadableVersionDoesNotReturnAfterARecoveryWithoutIt",
		},
		{
			Name: "first-activation-releases-the-tails", File: "internal/protocol/replica/tails.go", Old: "return r.discards.awaitsTail(int(partition))", New: "return false",
			Test: "TestActivationGivesUpTheUnreadableEntriesOfItsPartitionOnly",
		},
		{
			Name: "removal-passes-an-unreadable-value", File: "internal/protocol/replica/removal.go", Old: "r.isUnreadable(&entry)", New: "false",
			Test: "TestOldRemovalIsNotCopiedBehindAnUnreadableValue",
		},
		{
			Name: "undecided-record-loses-its-unreadable-version", File: discardFile, Old: "|| mayBeReadable &&", New: "|| mayBeReadable && false &&",
			Test: "TestActivationWithAnUndecidedRecordKeepsItsUnreadableVersion",
		},
		{
			Name: "undecided-record-loses-its-unreadable-tail", File: "internal/protocol/replica/tails.go", Old: " && !slices.Contains(tail.Exempt, record)", New: "",
			Test: "TestActivationWithAnUndecidedRecordKeepsItsUnreadableVersion",
		},
		{
			Name: "record-without-its-tail-is-a-source", File: "internal/protocol/replica/replay.go", Old: "r.markExemptRecordsUndecided()", New: "",
			Test: "TestActivationWithAnUndecidedRecordKeepsItsUnreadableVersion",
		},
		{
			Name: "missing-segment-number-is-reused", File: "internal/storage/open.go", Old: "listed[len(listed)-1].number+1", New: "0",
			Test: "TestMissingLastSegmentIsReportedAfterACrashAtEveryStepOfTheStart",
		},
	}
	for index := range mutations {
		mutations[index].TestPackage, mutations[index].IsBeyondSeeds = "./internal/protocol/replica", true
	}
	addMutations(mutations)
}
