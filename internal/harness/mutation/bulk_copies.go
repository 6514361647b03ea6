package mutation

// These mutations break the rules of bulk copies.
func init() {
	const stableFile, verdictPackage = "internal/repair/verdict/stable.go", "./internal/repair/verdict"
	const batchFile, serverFile = "internal/repair/scan/batch.go", "internal/protocol/replica/batch.go"
	const digestFile = "internal/repair/scan/listing_digests.go"
	mutations := []Mutation{
		{
			Name: "bulk-copy-trusts-b-members", File: stableFile, Test: "TestRefillInstallsNoVersionThatOnlyLiarsList",
			Old: "holders.Len() >= rule.Vouch", New: "holders.Len() >= rule.Faults",
		},
		{
			Name: "bulk-copy-counts-pending-versions", File: stableFile, Test: "TestRefillInstallsNoPartialWriteThatLiarsListAsCommitted",
			Old: "entry.Committed == *version", New: "HoldsVersion(entry.Committed, entry.Pending, *version)",
		},
		{
			Name: "bulk-copy-ignores-higher-versions", File: stableFile, Test: "TestRefillKeepsAChosenVersionWhoseCommitWasLost",
			Old: "if !rule.IsEnough(", New: "if false && !rule.IsEnough(",
		},
		{
			Name: "bulk-copy-counts-inactive-members", File: stableFile,
			Test: "TestStableCopyNeedsCommittersAndEnoughSources", TestPackage: verdictPackage,
			Old: "entry.State) == wire.StateActive", New: "entry.State) <= wire.StateIncomplete",
		},
		{
			Name: "bulk-copy-keeps-a-dropped-version", File: "internal/repair/verdict/comparison.go",
			Test: "TestUnconfirmedVersionOfTheTargetNeedsARead", TestPackage: verdictPackage,
			Old: "if found.Unconfirmed.IsZero() {", New: "if true {",
		},
		{
			Name: "bulk-copy-skips-the-value-digest", File: batchFile, Test: "TestLyingSourcesForceNoReadsInARefill",
			Old: "MatchesPayload(payloads[index])", New: "MatchesTable(payloads[index].Table)", BreaksProgress: true,
		},
		{
			Name: "bulk-copy-skips-the-table-digest", File: batchFile, Test: "TestSourcesThatSupplyATableOfAnotherVersionAreSkipped",
			Old: "MatchesPayload(payloads[index])", New: "MatchesValue(payloads[index].Value)", BreaksProgress: true,
		},
		{
			Name: "bulk-copy-drops-unsupplied-records", File: "internal/repair/scan/copier.go", Test: "TestRefillReadsARecordThatChangesAfterItsListing",
			Old: "!transfers[index].IsCopied", New: "transfers[index].Version == nil",
		},
		{
			Name: "bulk-copy-asks-b-holders", File: batchFile, Test: "TestLyingSourcesForceNoReadsInARefill",
			Old: "Thresholds().Vouch", New: "Thresholds().Faults", BreaksProgress: true,
		},
		{
			Name: "bulk-copy-waits-for-a-silent-holder", File: batchFile, Test: "TestLyingSourcesForceNoReadsInARefill",
			Old: "b.env.Now()+b.sources.getHedgeDelay()", New: "task.NoDeadline", BreaksProgress: true,
		},
		{
			Name: "bulk-copy-forgets-failed-sources", File: "internal/repair/scan/source_selector.go", Test: "TestLyingSourcesForceNoReadsInARefill",
			Old: "suppliedFraction * float64(", New: "1 * float64(", BreaksProgress: true,
		},
		{
			Name: "bulk-copy-settles-for-lying-listings", File: "internal/repair/verdict/comparison.go", Test: "TestRefillWaitsForTheListingsThatSpareItsReads",
			Old: "c.NeedsVotes || found.Stable.Version == nil", New: "false", BreaksProgress: true,
		},
		{
			Name: "listing-digest-is-ignored", File: digestFile, Test: "TestLyingSourcesForceNoReadsInARefill",
			Old: "reply.Control.ListDigest == d.digest", New: "d.digest != (wire.ListDigest{})",
		},
		{
			Name: "listing-waits-for-a-silent-lister", File: digestFile, Test: "TestLyingSourcesForceNoReadsInARefill",
			Old: "sentAt+min(listers.getHedgeDelay(), remote.CallTimeout)", New: "sentAt+remote.CallTimeout", BreaksProgress: true,
		},
		{
			Name: "listing-forgets-lying-listers", File: digestFile, Test: "TestRefillListsEachRecordAboutOnce",
			Old: "d.mismatchCount == d.pager.Rule.Vouch", New: "false", BreaksProgress: true,
		},
		{
			Name: "bulk-copy-has-no-slow-start", File: "internal/repair/scan/window.go", Test: "TestBatchesFitASlowLink",
			Old: "limit: minWindowCount}", New: "limit: 1 << 20}", BreaksProgress: true,
		},
		{
			Name: "recover-copies-an-unstable-version-in-bulk", File: "internal/admin/recovery/recover_copies.go",
			Test: "TestRecoverInstallsNoPartialWriteThatLiarsListAsCommitted",
			Old:  " && p.isKnownStable(c, outcome.version)", New: "",
		},
		{
			Name: "page-hides-further-records", File: "internal/protocol/replica/recovery.go",
			Test: "TestPagesListEveryRecordOfALargePartition", TestPackage: replicaPackage,
			Old: "limit+1+len(p.undecided)", New: "limit+1",
		},
		{
			Name: "install-batch-precedes-its-sync", File: serverFile,
			Test: "TestInstallBatchIsAnsweredOnceEveryCopyIsCommitted", TestPackage: replicaPackage,
			Old: "if status != statusDeferred {", New: "if status == statusDeferred { batch.finishPart(0) } else {",
		},
		{
			Name: "install-batch-hides-a-refusal", File: serverFile, Test: "TestInstallBatchFailsIfAnyCopyDoes", TestPackage: replicaPackage,
			Old: "b.status.CompareAndSwap(uint32(wire.StatusOK), uint32(status))", New: "b.status.Store(uint32(status))",
		},
	}
	for index := range mutations {
		mutations[index].NeedsSchedule = true
	}
	addMutations(mutations)
}
