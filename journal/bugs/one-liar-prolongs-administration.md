# One liar causes repeated refills, and prolongs or blocks commands of the administrator

- **ID:** KB30. **Promises:** A4, M5. **Status:** partly fixed.
- **Found by:** a model-run review of the catch-up.
- **Symptom:** A new member that reports one more active partition every 20 s keeps `cluster apply` waiting. A liar can also be refilled without end, block `cluster activate`, or dispute every record in `recover`. No answer is wrong.
- **Cause:** In each case the liar's replies are those of a correct server that must be served or heard.
- **Fix:** After three copies of a partition in an hour, an agent refills that server at the rate of anti-entropy [while other servers need the agent](../refill-priority.md). `cluster apply` runs the catch-up itself if half of the remaining partitions take over 2 minutes, and goes on without a member that acknowledges all data and stays inactive.
- **Test:** `TestRepeatedRefillsYieldToAnotherServer` and `TestMemberThatReportsSlowProgressDoesNotProlongAChange` in internal/harness/simulation; mutations in internal/harness/mutation/lying_targets.go. `TestMemberThatAlsoRefusesTheCommandsStoresDoesNotProlongAChange` there and `TestSilentLiarDoesNotBlockTheActivation` in internal/admin/provision are expected to fail.
- **Cost:** A fourth refill within an hour copies 1,000 records a second during another server's refill. In a slow change, records also pass through the administrator's machine.
- **Failed attempts:** A build of `cluster activate` that tolerated b failing servers activated a cluster that had held data as empty (`TestClusterThatHeldDataIsNeverActivatedEmpty`, "server that is down"). Blaming a member for its rate alone was rejected on paper, because a correct one may have a slow link.

## What stays open

Each row gives a run without any liar that has the same messages, so no rule can treat the two differently.

| The liar | The same messages without a liar | Ignoring the server would break |
|---|---|---|
| Is refilled again and again, with low priority | A server loses its disk k times, for any k, and then keeps it. | A1 and F5: it never becomes active. |
| Delays or refuses the Stores of `cluster apply`, and reports a partition every 30 s | The member has a bad link to the administrator, and an agent fills it slowly. | M2: the command fails, and retires the departing member while its correct successor catches up. The wait is finite, since the partitions are. |
| Is silent, or claims records, in `cluster activate` | All other hosts were reset, and this one has the last map of the earlier activation, or its records. | M1: a cluster with lost disks is declared empty. `init` without the server loses nothing. |
| Lists a higher version of every record in `recover`, in a group with [too few sources for an agent](simulated-administrator-ignores-a-dispute.md) | Each record had an acknowledged write whose other holders have lost their disks. | T6: the last copy of a write is dropped. The command names the server for `--ignore`. |
