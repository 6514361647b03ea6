# Three tests failed on a busy machine

- **Found by:** repeated runs on four oversubscribed cores. No fault of the product was found.

| Test | Cause | Fix |
|---|---|---|
| `TestDepartureAfterARecoveryWithholdsTheLostVersions`: the second `recover` exited with 1 | Probably a second mark. The message was lost, and 64 further runs passed. Each of two agents can mark another of the two old disks, up to 100 ms apart in those measured, and a run that a mark interrupts can end after 200 ms. The test allowed one repetition. | `recoverFromCopies` allows one for each marked disk. |
| Both rolling upgrades: no current client replaced a write of the earlier release | A conditional write gets a conflict behind any queued write, and two workers that call `Update`, `Patch` and `Put` nearly always had one queued. One wait took 127 s and 3,757 writes. Before 6a615427 one took 82 s. | Those workers pause once a wait has taken 3 s. |
