package mutation

// These mutations let an overload control outlast its cause.
func init() {
	const admission, limiter = "./internal/admission", "internal/admission/limiter.go"
	addMutations([]Mutation{
		{
			Name: "one-dominant-client-confirms-a-delay", File: "internal/admission/reports.go", IsBeyondSeeds: true,
			Test: "TestDelayOfOneSiteRestrainsNoBusyClientOfAnother", TestPackage: admission,
			Old: "delay = min(", New: "delay = max(",
		},
		{
			Name: "one-clients-report-restrains-others", File: "internal/admission/admission.go", IsBeyondSeeds: true,
			Test: "TestDelayOnOtherClientsLinksRestrainsNoFlow", TestPackage: admission,
			Old: "min(received.queueingDelay, confirmedDelay)", New: "max(received.queueingDelay, confirmedDelay)",
		},
		{
			Name: "old-reports-prolong-a-limit", File: limiter, IsBeyondSeeds: true,
			Test: "TestReportsOfAPastCongestionStartNoLimit", TestPackage: admission,
			Old: "!earlier.isRecent(added.receivedAt)", New: "false",
		},
		{
			Name: "ineffective-limit-lasts", File: limiter, IsBeyondSeeds: true,
			Test: "TestLimitThatDoesNotShortenTheDelayEnds", TestPackage: admission,
			Old: "l.unrelatedDelay = median", New: "",
		},
		{
			Name: "expiry-during-a-pause-refuses-calls", File: "internal/coordinator/engine/overload.go", IsBeyondSeeds: true,
			Test: "TestNoCallIsRefusedAfterAPause", TestPackage: "./internal/coordinator/engine",
			Old: "deadline+filterDuration", New: "deadline+10*filterDuration",
		},
		{
			Name: "refusals-prolong-themselves", File: "internal/coordinator/engine/overload.go", IsBeyondSeeds: true,
			Test: "TestRefusalsEndOneSecondAfterTheLastExpiry", TestPackage: "./internal/coordinator/engine",
			Old: "timeout < f.refusedTimeout+f.refusedTimeout/queueStepDivisor", New: "f.refusedTimeout > 0",
		},
		{
			Name: "longer-route-counts-as-own-queue", File: "internal/transport/client/window.go", IsBeyondSeeds: true,
			Test: "TestTransportDoesNotTakeALongerRouteForItsOwnQueue",
			Old:  "max(w.unloadedRoundTrip, confirmed)", New: "0 * confirmed",
		},
		{
			Name: "own-queue-counts-as-a-longer-route", File: "internal/transport/client/window.go", IsBeyondSeeds: true,
			Test: "TestTransportShrinksItsWindowBehindAFullLink",
			Old:  "if isBehindValues {", New: "if false {",
		},
		{
			Name: "queued-stores-start-no-limit", File: "internal/transport/client/window.go", IsBeyondSeeds: true,
			Test: "TestTransportShrinksItsWindowBehindAFullLink",
			Old:  "isAheadOfValues := ", New: "isAheadOfValues := false && ",
		},
		{
			Name: "window-opens-at-once", File: "internal/transport/client/window.go", IsBeyondSeeds: true,
			Test: "TestTransportShrinksItsWindowBehindAFullLink",
			Old:  "r.batchLimit+1, now", New: "maxWindowCount, now",
		},
	})
}
