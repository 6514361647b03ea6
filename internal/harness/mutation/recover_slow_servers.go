package mutation

// This mutation makes a recovery name a slow correct server as silent or restarted.
func init() {
	addMutations([]Mutation{
		{
			Name: "recover-starts-without-a-slow-server", File: "internal/repair/survey.go", IsBeyondSeeds: true, BreaksProgress: true,
			Test: "TestRecoverWaitsForASlowServerThatIsNotIgnored",
			Old:  "s.ExchangeMapsWithRequired(s.allServers, isRequired)", New: "s.ExchangeMaps(s.allServers)",
		},
	})
}
