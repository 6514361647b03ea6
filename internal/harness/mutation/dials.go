package mutation

// These mutations keep a client from reaching servers that run.
func init() {
	addMutations([]Mutation{
		{
			Name: "outage-allows-no-dial", File: "internal/transport/client/dialer.go", IsBeyondSeeds: true,
			Test: "TestTransportFindsAQuorumBehindAFirewallWithinAMinute",
			Old:  "c.dialInOutageLocked(now)", New: "",
		},
		{
			Name: "outage-dials-the-same-server", File: "internal/transport/client/outage.go", IsBeyondSeeds: true,
			Test: "TestTransportFindsAQuorumBehindAFirewallWithinAMinute",
			Old:  "max(r.uselessDialAt, r.silentAloneSince)", New: "r.silentAloneSince",
		},
		{
			Name: "outage-dials-a-stopped-server", File: "internal/transport/client/outage.go", IsBeyondSeeds: true,
			Test: "TestTransportDoesNotCheckAKnownStoppedServerForANewFirewall",
			Old:  "max(r.uselessDialAt, r.silentAloneSince)", New: "r.uselessDialAt",
		},
		{
			Name: "silence-dates-from-the-expiry", File: "internal/transport/client/message.go", IsBeyondSeeds: true,
			Test: "TestNewClientBehindAFirewallDialsEachStoppedServerOnce",
			Old:  "r.silentAloneSince = m.sentAt[0]", New: "r.silentAloneSince = now",
		},
		{
			Name: "refused-dial-counts-as-a-revocation", File: "internal/transport/client/connection.go", IsBeyondSeeds: true,
			Test: "TestTransportReplacesCookiesSoonAfterRefusedDials",
			Old:  "isReplacementInterrupted = s.connectedAt == 0", New: "isReplacementInterrupted = false",
		},
		{
			Name: "unfinished-check-is-not-saved", File: "internal/transport/client/grant.go", IsBeyondSeeds: true,
			Test: "TestTransportLeavesABlockedNetworkDespiteShortLivedProcesses",
			Old:  " && (r.stalledAt == 0 || r.lastReplyAt != 0)", New: "",
		},
		{
			Name: "failing-server-takes-every-dial", File: "internal/transport/client/dialer.go", IsBeyondSeeds: true,
			Test: "TestTransportKeepsDialsForAQuorumBesideFailingServers",
			Old:  "return !r.hasFailedAlone ||", New: "return true ||",
		},
		{
			Name: "silent-servers-keep-their-dials", File: "internal/transport/client/connection.go", IsBeyondSeeds: true,
			Test: "TestTransportDialsEveryRunningServerAmongManySilentOnes",
			Old:  "c.releaseOvertakenDialsLocked(now)", New: "",
		},
		{
			Name: "links-share-a-route", File: "internal/transport/client/client.go", IsBeyondSeeds: true,
			Test: "TestTransportReachesAServerWhoseSiteChangesBack",
			Old:  "delete(c.routesByKey, getKey(server))", New: "",
		},
		{
			Name: "close-waits-for-every-handshake", File: "internal/transport/client/route.go", IsBeyondSeeds: true,
			Test: "TestCloseDoesNotWaitForTheHandshakeOfAPausedServer", TestPackage: "./internal/transport/client",
			Old: "r.client.contactAt != 0", New: "false",
		},
		{
			Name: "closed-route-keeps-its-probe", File: "internal/transport/client/route.go", IsBeyondSeeds: true,
			Test: "TestCloseEndsWaitUntilConnected", TestPackage: "./internal/coordinator",
			Old: "r.isClosed, r.probeDueAt = true, 0", New: "r.isClosed = true",
		},
		{
			Name: "silent-server-keeps-its-slot", File: "internal/coordinator/maintenance.go", IsBeyondSeeds: true,
			Test: "TestWaitUntilConnectedNamesOnlySilentServers", TestPackage: "./internal/coordinator",
			Old: "context.WithTimeout(ctx, slotTimeout)", New: "context.WithTimeout(ctx, 100*slotTimeout)",
		},
	})
}
