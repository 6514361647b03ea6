package mutation

// These mutations delay the repetition of a lost datagram, or take a pause for a loss.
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
		{
			Name: "paused-server-gets-extra-probes", File: "internal/transport/client/reachability.go", IsBeyondSeeds: true,
			Test: "TestPausedServerGetsOneProbeWithoutPacketLoss",
			Old:  " && now < c.lossyUntil", New: "",
		},
	})
}
