# Changed fault tests: the upgrade

| Test | Change | Why |
|---|---|---|
| `TestRollingUpgradeIsLinearizable` | It starts at release 0.7.0 instead of 0.4.0, and replaces the test that started at 0.6.0. It keeps their load and faults, and `finish-upgrade` takes the position of `delete-registers`. | A rolling upgrade is supported only from the previous release. The data of the others still opens in its own tests. |
| `TestReleasedRequestIsNotRepeatedInBallots` | Renamed to `TestReleasedConditionalRequestIsNotRepeatedInBallots`. It expects the result of a new request, as after 15 minutes, and an unchanged record instead of the earlier success, and has lost its unconditional case. | Clients no longer read the auxiliary registers. The upgrade step stops the writers of 0.4.0 for 15 minutes, which is how long a request ID is promised to count. |
| `TestReleasedLogsShowEveryRequestThatMayHaveTakenEffect`, `TestTruncatedLogIsAnError` | Deleted with the code that read those logs. | The same |
