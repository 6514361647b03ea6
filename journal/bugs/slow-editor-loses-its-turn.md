# An editor on a slow link loses every turn during its Store

- **ID:** slow-editor. **Status:** open. **Found by:** the simulator's seed 830000628 with `--steady-writers`, the only stall of 1,200 seeds from 830,000,000.
- **Symptom:** One edit waited for a minute while 116 others succeeded. Its client sends 13 copies of 12,000 bytes at 2 Mbit/s, which takes 650 ms. Members refused the later copies as preempted.
- **Cause:** A lease and a turn allow for the transfer only of a value above 32 KiB. So the next writer's Prepare overtakes the copies of a smaller one.
  The [bypass of abandoned tickets](abandoned-tickets-block-a-queue.md) changes this seed's schedule: without it the seed ends after 45 s. It granted 17 Prepares on single members in that minute, and none between 36 and 58 s, in which the editor kept losing its turns.
- **Fix:** None has been tried. `estimateTransferTime` could apply to every size, which would lengthen the leases of clients that lose packets.
- **Test:** `TestEditOnASlowLinkFinishesBesideSteadyEditors` in internal/harness/simulation, an expected failure with three silent members. It also fails without that bypass.
