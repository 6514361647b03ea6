package mutation

// These mutations delay the repetition of a lost datagram.
func init() {
	addMutations([]Mutation{
		{
			Name: "uplink-speed-is-not-measured", File: "internal/transport/client/backlog.go", IsBeyondSeeds: true,
			Test: "TestLostStoresAreRepeatedWithinAFewRoundTrips",
			Old:  "b.measuredAt > m.sentAt[0]", New: "false",
		},
		{
			Name: "lost-probe-is-not-repeated", File: "internal/transport/client/reachability.go", IsBeyondSeeds: true,
			Test: "TestLostProbeCostsNeitherATimeoutNorADial",
			Old:  "maxExtraProbeCount = 3", New: "maxExtraProbeCount = 0",
		},
	})
}
