package mutation

// Random seeds issue no certificate, so only tests catch these flaws.
func init() {
	const directory = "internal/admin/provision"
	for _, mutation := range []Mutation{
		{
			Name: "unactivated-server-trusts-an-administrator", File: "internal/server/server.go", Test: "TestRestartedServerRefusesARevokedAdministrator",
			Old: "!peer.HoldsAuthorityKey", New: "false",
		},
		{
			Name: "unactivated-server-shows-patches", File: "internal/protocol/replica/replica.go", Test: "TestRestartedServerRefusesARevokedClient",
			Old: "!r.HasBeenActivated()", New: "false",
		},
		{
			Name: "client-gets-several-lists", File: "internal/protocol/replica/replica.go", Test: "TestClientGetsForkedListsOneAtATime",
			Old: "!r.Revocations().IsSingleDocument()", New: "false",
		},
		{
			Name: "site-revocation-without-a-marker", File: directory + "/revocation_entries.go", Test: "TestStagedSiteRevocationWithoutCertificatesSpreads",
			Old: "len(serials) == 0", New: "false",
		},
		{
			Name: "empty-server-raises-the-version", File: directory + "/distribute.go", Test: "TestEmptiedServersRaiseNoListVersion",
			Old: "round.requireCurrentState() == nil", New: "round.requireMembers(round.getIntersectionSize(), exchangeResult.getError) == nil",
		},
	} {
		mutation.TestPackage, mutation.IsBeyondSeeds = "./"+directory, true
		addMutations([]Mutation{mutation})
	}
}
