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
	} {
		mutation.TestPackage, mutation.IsBeyondSeeds = "./"+directory, true
		addMutations([]Mutation{mutation})
	}
}
