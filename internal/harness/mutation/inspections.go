package mutation

// These mutations break the rules by which acknowledgements count without a clock.
func init() {
	addMutations([]Mutation{
		{
			Name: "inspections-are-ignored", File: "internal/protocol/wire/inspection.go",
			Old: "return r.MissedByNumber != 0 &&", New: "return false &&",
			Test: "TestWriterWithAStoppedClockCountsNoLostCopy",
		},
		{
			Name: "restart-is-no-inspection", File: "internal/protocol/wire/inspection.go",
			Old: "known.OpeningID != r.LatestInspection.OpeningID || ", New: "",
			Test: "TestAcknowledgementAfterAnInspectionIsConfirmed", TestPackage: "./internal/protocol/register", IsBeyondSeeds: true,
		},
		{
			Name: "page-ignores-inspections", File: "internal/protocol/register/inspections.go",
			Old: "request.isInspected = reply.", New: "request.isInspected = request.kind != wire.KindRead && reply.",
			Test: "TestReaderWithAStoppedClockCountsNoLostCopy", IsBeyondSeeds: true,
		},
		{
			Name: "fetch-ignores-inspections", File: "internal/protocol/register/inspections.go",
			Old: "request.isInspected = reply.", New: "request.isInspected = request.kind != wire.KindFetch && reply.",
			Test: "TestDuplicateStoreConfirmsNoLostCopy", IsBeyondSeeds: true,
		},
		{
			Name: "liar-restarts-every-window", File: "internal/protocol/register/inspections.go",
			Old: "o.restarters |= inspected", New: "",
			Test: "TestLiarRestartsAWindowOnlyOnce", TestPackage: "./internal/protocol/register", IsBeyondSeeds: true,
		},
		{
			Name: "extended-window-keeps-legacy-members", File: "internal/protocol/register/inspections.go",
			Old: "c.recentHolders &^= o.legacy", New: "_ = c",
			Test: "TestExtendedWindowCountsNoLegacyMember", TestPackage: "./internal/protocol/register", IsBeyondSeeds: true,
		},
		{
			Name: "extended-window-admits-legacy-members", File: "internal/protocol/register/inspections.go",
			Old: "o.window.isExtended = true", New: "",
			Test: "TestExtendedWindowCountsNoLegacyMember", TestPackage: "./internal/protocol/register", IsBeyondSeeds: true,
		},
		{
			Name: "summarize-is-no-inspection", File: "internal/protocol/replica/recovery.go",
			Old: "request.Kind == wire.KindSummarize || request.Kind == wire.KindList {", New: "request.Kind == wire.KindList {",
			Test: "TestRepliesNameTheInspectionThatMissedAVersion", TestPackage: "./internal/protocol/replica", IsBeyondSeeds: true,
		},
		{
			Name: "list-is-no-inspection", File: "internal/protocol/replica/recovery.go",
			Old: "request.Kind == wire.KindSummarize || request.Kind == wire.KindList {", New: "request.Kind == wire.KindSummarize {",
			Test: "TestRepliesNameTheInspectionThatMissedAVersion", TestPackage: "./internal/protocol/replica", IsBeyondSeeds: true,
		},
		{
			Name: "read-is-no-inspection", File: "internal/protocol/replica/lookup.go",
			Old: "r.recordInspection(p)", New: "",
			Test: "TestRepliesNameTheInspectionThatMissedAVersion", TestPackage: "./internal/protocol/replica", IsBeyondSeeds: true,
		},
		{
			Name: "later-inspection-misses-a-held-version", File: "internal/protocol/replica/inspection.go",
			Old: "pending[index].inspectionCount", New: "p.inspectionCount",
			Test: "TestInspectionsCostAWriteAtMostOneRound", IsBeyondSeeds: true,
		},
		{
			Name: "fence-ignores-the-boot-id", File: "internal/repair/remote/fence.go",
			Old: " && last.Control.BootID == reply.Control.BootID", New: "",
			Test: "TestFenceCountsNoServerThatRestartsBetweenItsConfirmations", IsBeyondSeeds: true,
		},
		{
			Name: "settle-ignores-inspections", File: "internal/repair/survey.go",
			Old: " && g.confirmInspections(record, version, g.env.Now() < expiresAt)", New: "",
			Test: "TestSettleWithAStoppedClockCountsNoLostCopy", IsBeyondSeeds: true,
		},
	})
}
