# Contending conditional writes of large values waste each other's transfers on slow links

- **ID:** KB19. **Promises:** F5. **Status:** fixed by ballots; the test below passes with its limit of 55 s. The rest of this page describes the old write protocol.
- **Found by:** the simulator, as seed 71866281 with `--transport production` at 5295b29.
- **Symptom:** Three conditional writes of 128 KiB at 2 Mbit/s did not finish in 60 s, although their copies need 35 s. Over 24 scripted schedules they took 41 to 63 s at 5295b29, and still take up to about 60 s.
- **Cause:** A proposal learns that its link is slow only from its own transfer, and each new slot begins without that knowledge. In the seed, all three sent their values for one slot. In the next slot, one preempted another's nearly finished transfer, and had to send that value again. Duration is also a poor sign of a slow link: in the simulator, some losers among six `PutIf` calls of 200 KB at a round trip of 220 ms miss their deadline, as they did at 5295b29.
- **Fix:** None.
- **Test:** `TestThreeLargeUpdatesOnSlowLinksFinishWithinAMinute` in internal/harness/simulation, as an expected failure. The three mutations of the existing waits depended on seeds whose schedules have changed, so `TestContendingLargeValuesFinishOnSlowLinks` now also scripts those schedules, and catches each again.
- **Cost:** None.
- **Failed attempts:** cd5c69b estimated the transfer time from the read of the record, and let a first ballot wait for a recent round. The 24 schedules took 39 to 55 s. It [failed calls in plain use](slow-read-prolongs-a-backoff.md), and was undone.

Later attempts avoided that estimate. Each ran 96 schedules, which take 40 to 59 s without a change, against the test's limit of 55 s. All calls finish in every one.

| Attempt | Longest |
|---|---|
| 1. An `Update` carries its measured transfer time into the next slot, and waits for a round that has begun | 64 s |
| 2. A slow ballot ends as soon as its write of the accepted register is superseded | 59 s |
| 3. A waiting proposal reads the record every second | 62 s |
| 4. It polls for the winner's marker instead | 66 s |
| 5. A large read returns its retries to the budget | 62 s |
| 1, 2, 3 and 5 together | 56 s |

None is kept. A wait only moves the loss: the call that preempted a transfer now notices its end late.

A small write also stalled after each large read. [That fix](large-read-uses-up-the-retry-budget.md) and two more attempts ran 192 other schedules:

| Build | Mean | Over 55 s | Longest |
|---|---|---|---|
| Before the fix | 51.5 s | 43 | 64 s |
| With it, and with 3 s for a read's requests | 49.9 s | 19 | 62 s |
| 6. A finished read also drops its requests that wait for a dial | 49.4 s | 28 | 61 s |
| 6 and 2 together | 48.8 s | 19 | 61 s |

Neither attempt is kept. The slowest calls start 3 to 5.5 s apart, so that each first ballot preempts a transfer of which it knows nothing.
