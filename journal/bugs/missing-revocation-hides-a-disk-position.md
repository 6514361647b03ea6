# An agent saved no disk position of a server that lacked a revocation

- **ID:** keys-lead-10. **Promises:** F3, E6. **Status:** fixed.
- **Found by:** a model, by reading [the fix of keys8-1](activation-without-a-revocation.md). It was reproduced only in the simulator.
- **Symptom:** A server had one recovering partition and a list that was too large to merge. Its active partition acknowledged writes, but the agent saved no position, so it would not have detected an older copy of that disk.
- **Cause:** `PollServer` discarded the server's status when `ensureRevocations` failed.
- **Fix:** It returns the status with the error, and `pollAndCheckDisk` compares and saves the position first.
- **Test:** `TestAgentSavesThePositionOfAServerThatLacksARevocation` in internal/harness/simulation; mutation `missing-revocation-hides-a-position`.
- **Cost:** None. Such a server is polled only every 10 s, so its saved position can be that old.
- **Failed attempts:** None.
