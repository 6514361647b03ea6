# Three tests failed on a busy machine

- **Found by:** repeated runs on four oversubscribed cores. No fault of the product was found.

| Test | Cause | Fix |
|---|---|---|
| `TestDepartureAfterARecoveryWithholdsTheLostVersions`: the second `recover` exited with 1 | Each of two agents can mark another of the two old disks, as in 5 of 48 recoveries, and each mark fails the run that it interrupts. With the agents paused after the first mark, the second run failed in 8 of 40, and the third succeeded. The original message was lost, and 64 runs without pauses passed. The test allowed one repetition. | `recoverFromCopies` allows one for each marked disk. |
| Both rolling upgrades: no current client replaced a write of the earlier release | A conditional write gets a conflict behind any queued write, and two workers that call `Update`, `Patch` and `Put` nearly always had one queued. One wait took 127 s and 3,757 writes. Before 6a615427 one took 82 s. | Those workers pause once a wait has taken 3 s. |
