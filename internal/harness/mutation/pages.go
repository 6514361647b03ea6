package mutation

// These mutations break the rules of pages and follow-ups.
func init() {
	const directory, testPackage = "internal/protocol/register/", "./internal/protocol/register"
	addMutations([]Mutation{
		{
			Name: "ignore-truncated", File: directory + "decision.go",
			Old: "p.isTruncated && isBelow(version, &p.pending[0])", New: "false",
			Test: "TestTruncatedPageExcludesNothingBelowItself", TestPackage: testPackage,
		},
		{
			Name: "first-committed", File: directory + "report.go",
			Old: "p.valueBytes = reply.ValueBytes", New: "p.valueBytes, p.committed = reply.ValueBytes, r.first.committed",
			Test: "TestCommitBetweenTwoPagesDoesNotHideTheVersion",
		},
		{
			Name: "exclusive-cursor", File: "internal/protocol/replica/lookup.go",
			Old: "if isAtCursor {", New: "if isAtCursor && false {",
			Test: "TestVersionBelowAFullPageIsFound",
		},
		{
			Name: "follow-up-excludes", File: directory + "read.go",
			Old: "r.addHoldings(request, reply)", New: "r.addPage(request, reply)",
			Test: "TestFollowUpExcludesNothing", TestPackage: testPackage,
		},
		{
			Name: "higher-pending-holds", File: directory + "decision.go",
			Old: "	claimants := e.findClaimants(c)\n",
			New: `	claimants, holders := e.findClaimants(c), c.recentHolders
				for _, other := range e.candidates {
					if c.version.Less(other.version) {
						holders |= other.recentHolders
					}
				}
				if holders.Len() >= e.thresholds.WriteQuorum {
					return true
				}
			`,
			Test: "TestHigherPendingVersionDoesNotCountAsHolding", TestPackage: testPackage,
		},
		{
			Name: "any-claim-holds", File: directory + "decision.go",
			Old: "c.recentHolders|claimants)",
			New: "c.recentHolders|e.findClaimants(&candidate{version: wire.Version{Counter: c.version.Counter, RecordBallot: c.version.RecordBallot}}))",
		},
		{
			Name: "read-joins-a-started-read", File: "internal/coordinator/engine/admission.go",
			Old: "!latest.isStarted && ", New: "",
			Test: "TestReadNeverSharesAnEarlierRequest", TestPackage: "./internal/coordinator/engine",
		},
	})
}
