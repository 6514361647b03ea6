# Some simulator seeds stalled without a diagnosis

- **ID:** 0.6 listed-19. **Status:** open. **Found by:** the [simulator's campaigns](../simulation-campaigns.md), and the [last checks of release 0.6.0](../last-checks-0.6.md#511000-seeds-not-a-million).
- **Symptom:** Operations did not finish within a progress check, in the seeds below.
- **Cause:** Unknown. Any change of the protocol or the simulator gives a seed another schedule, so a seed that passes now shows no fix.
- **Test:** None. The last two seeds stall at 451e203b and e4e99052, and later changes have given them other schedules. At 6a615427 the other seven pass. Neither 2,511 seeds from 301,065,000 with `--steady-writers` nor 3,548 from 610,420,000 with `--small-tables` had a stall.
  Nor had 6,032 seeds from 800,000,000, or 4,476 from 801,000,000 with `--steady-writers`, at 5085f192.
  The second range found [checker-3](checker-omits-an-evicted-conditional-write.md). Those ranges are small: 511,000 seeds of release 0.6.0 had four stalls.

| Seed | Flag | What is known |
|---|---|---|
| 300018215 | | Three writers at a long round trip got no ballot beside a silent member. |
| 301065685, 301067636 | `--steady-writers` | Some writes succeeded. The load may have exceeded the record's capacity. |
| 401001099 | `--steady-writers` | The writers offered 3.4 times what the link carried. |
| 1709, 610420042 | `--small-tables` | No cause is recorded. |
| 610283322 | | A Store of 131,073 bytes was repeated while its connections closed. |
| 890070467 | | One server is silent. The report names no waiting operation, and the clients' last call had ended 24 s before. |
| 890099175 | | A writer paused for 28 s within its Query, and then sent nothing for 71 s. Its Store's pacing may have taken that pause for a round trip. A real call's deadline limits that delay. |

Seed 803000920 with `--steady-writers` had [a cause of its own](abandoned-tickets-block-a-queue.md), which is fixed. With that fix applied to cde44df9, seeds 401001099 and 610283322 still stall there, so theirs is another.
