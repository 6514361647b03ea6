# Changed fault tests: the upgrade

| Test | Change | Why | Verdict of a model-run second reader |
|---|---|---|---|
| `TestRollingUpgradeIsLinearizable` | It starts at release 0.7.0 instead of 0.4.0, and replaces the test that started at 0.6.0. It keeps their load and faults, and `finish-upgrade` takes the position of `delete-registers`. | A rolling upgrade is supported only from the previous release. The data of the others still opens in its own tests. | As strict for the supported path, and it adds the refusal of an early `finish-upgrade`. It has lost the check of release 0.4.0's interrupted proposal, which `conditional_test.go` still opens. No test upgrades from 0.4.0, 0.5.0 or 0.6.0 under load any more. |
| `TestReleasedRequestIsNotRepeatedInBallots` | Renamed to `TestReleasedConditionalRequestIsNotRepeatedInBallots`. It expects the result of a new request, as after 15 minutes, and an unchanged record instead of the earlier success, and has lost its unconditional case. | Clients no longer read the auxiliary registers. The upgrade step stops the writers of 0.4.0 for 15 minutes, which is how long a request ID is promised to count. | Weaker: an unconditional request of 0.4.0 that is repeated after the upgrade now applies twice. The deleted mechanism justifies that only for an operator who stops the writers, as the runbook says; no command checks it. |
| `TestReleasedLogsShowEveryRequestThatMayHaveTakenEffect`, `TestTruncatedLogIsAnError` | Deleted with the code that read those logs. | The same | Justified: the code is gone. `TestFenceHasTheBytesOfTheRelease` has moved unchanged. |
| `.ci/run` | Its untimed steps run concurrently, and it executes the mutation `announcement-needs-one-sender` in place of `query-ignores-counters`. | The time limit. The former mutation is deleted. | As strict. Every step remains, and the race detector has the same packages under their new paths. With stub steps, a failure inside a loop or before a step's last command made `run_concurrently` end the script with status 1. The new mutation is caught by seed 15 and by its unit test, but it concerns batches, not a ballot's counters. |
| `scenarios/contract-whole.toml` | A comment names `scripts/contract-machine` in place of `docs/scale.md`. | The steps have moved there. | As strict. No setting has changed. |
