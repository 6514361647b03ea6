# Changed fault tests: overload control for the whole fleet

[The decision](../fleet-overload-control.md) has the reasons and the numbers.

| Test | Change | Why |
|---|---|---|
| `TestTransportChecksACorrectMemberAmongStoppedOnes` | **Weaker** in its case of blocked datagrams: writes may fail for 30 s before the limit of 8 s applies. The case of a lost cookie key is unchanged. | To a client, two stopped members and one behind a new firewall look exactly like a third of the sites being silent. The requirement of under one dial per 1,000 calls in that state excludes the old limit. `TestFleetSparesTheServersBesideSilentSites` checks it. A firewall in front of all servers keeps its limits. |
| `TestCheckOfASilentServerDoesNotDelayTheFirstDialOfAnOutage` | Deleted | Its precondition, a dial to one silent server within 3 s, no longer occurs, and the exemption that it tested is deleted. `TestTransportDoesNotCheckAKnownStoppedServerForANewFirewall` still checks the outcome. |
| `TestOverloadedServersCompleteWritesAndAnswerReadsQuickly` | Replaced by `TestFleetKeepsItsGoodputInASurge` | It tested the deleted congestion window, with one client. The replacement has 5,000, the same multiples, and stricter limits on goodput and latency. |
| `TestCongestionFailsNoCallOfAClosedLoop` | Replaced by `TestShedderLeavesFewClientsToTheirOwnLimits` and `TestFleetLosesNoCallNearItsCapacityBesideBusyLiars` | It modelled one client's share of servers that a fleet overloads. That client's excess calls are now refused within 1 s by design, and no longer wait. |
| `TestOnlyOverBSlowMembersLimitAClient` | Replaced by `TestRefusalsOfBMembersFailNoCall` | The same rule for the new mechanism |
| `TestLongerRouteFailsNoCall`, `TestLongerRouteWithholdsNoNeededSlot` | Their liars no longer report a backlog. | The field is deleted. |
| `TestLongQueuesReduceTheJobsInFlight` | 200 callers instead of 600 | Slots are now always withheld for at most 100 ms, because no server confirms a backlog. |
| The tests of `backlogMeter` | Deleted with it | |
| The simulator's check of failed conditional writes | A script may allow refusals. No seed does. | Seeds have at most b servers with the new lie `claim-busy`, so a refused call still fails them. |
