package mutation

// These mutations break the gateway's rules for repeated requests and for its audit log.
func init() {
	const gatewayPackage = "./internal/gateway"
	addMutations([]Mutation{
		{
			Name: "gateway-writes-after-disconnect", File: "internal/gateway/operation.go",
			Old: "return c.checkConnection()", New: "return nil",
			Test: "TestHalfClosedConnectionIsAnswered", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "gateway-answers-before-audit-sync", File: "internal/gateway/audit_writer.go",
			Old: "return a.file.sync()", New: "return nil",
			Test: "TestReadIsAnsweredOnlyAfterItsEntryIsSynced", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "request-ignores-dropped-entries", File: "internal/protocol/conditional/request.go",
			Old: "!log.hasEntriesSince(slot, getProposalID(base))", New: "false",
			Test: "TestRequestIsFoundByItsTag", TestPackage: "./internal/protocol/conditional", IsBeyondSeeds: true,
		},
		{
			Name: "request-trusts-undecided-tag", File: "internal/protocol/conditional/request.go",
			Old: " || current.Version.Less(slot)", New: "",
			Test: "TestRequestIsFoundByItsTag", TestPackage: "./internal/protocol/conditional", IsBeyondSeeds: true,
		},
		{
			Name: "request-ignores-closed-chain", File: "internal/protocol/conditional/request.go",
			Old: " && !isChainClosed(slot, accepted)", New: " && (!isChainClosed(slot, accepted) || true)",
			Test: "TestClosedChainNeedsNoFurtherBallot", TestPackage: "./internal/protocol/conditional", IsBeyondSeeds: true,
		},
		{
			Name: "patch-is-announced-after-disconnect", File: "internal/protocol/conditional/patch.go",
			Old: "c.codec.CheckWriteGuard(); err != nil", New: "c.codec.CheckWriteGuard(); false",
			Test: "TestPatchIsNotAnnouncedIfItsWriteGuardFails", TestPackage: "./internal/protocol/conditional", IsBeyondSeeds: true,
		},
	})
}
