# Contending conditional writes of large values waste each other's transfers on slow links

- **ID:** KB19. **Promises:** F5. **Status:** open.
- **Found by:** the simulator, as seed 71866281 with `--transport production` at 5295b29.
- **Symptom:** Three conditional writes of 128 KiB at 2 Mbit/s did not finish in 60 s, although their copies need 35 s. Over 24 scripted schedules they took 41 to 63 s at 5295b29, and take 41 to 60 s now.
- **Cause:** A proposal learns that its link is slow only from its own transfer, and each new slot begins without that knowledge. In the seed, all three sent their values for one slot. In the next slot, one preempted another's nearly finished transfer, and had to send that value again. Duration is also a poor sign of a slow link: in the simulator, some losers among six `PutIf` calls of 200 KB at a round trip of 220 ms miss their deadline, as they did at 5295b29.
- **Fix:** None.
- **Test:** `TestThreeLargeUpdatesOnSlowLinksFinishWithinAMinute` in internal/harness/simulation, as an expected failure. The three mutations of the existing waits depended on seeds whose schedules have changed, and now have `TestPreemptedSlowProposalWaitsForOneTransfer`.
- **Cost:** None.
- **Failed attempts:** cd5c69b estimated the transfer time from the read of the record, and let a first ballot wait for a recent round. The 24 schedules took 39 to 55 s. It [failed calls in plain use](bug-slow-read-prolongs-a-backoff.md), and was undone.
