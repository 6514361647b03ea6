# An outdated archive and a stopped agent prolong a suspension

- **ID:** s4gate-3. **Promises:** T7. **Status:** fixed. No release has it in `recover`. It widened [s3ops-6](stopped-agent-keeps-cluster-suspended.md).
- **Found by:** a model-run tester of erasure, revocation and moves, on real processes.
- **Symptom:** Four of six disks and one archive were lost, and the other agent was stopped. Every tombstone had survived. `recover --accept-data-loss` exited with 1, and clients were refused.
  With intact archives and a paused agent, the command took 120 s.
- **Cause:** `RepeatBeforeResumption` now ends in `updateOutdatedArchives`. That waits a minute for each agent's state, and fails for a silent agent if another archive is outdated.
- **Fix:** A suspension waits for the archives only to erase pending keys, because clients refuse an outdated archive's values of erased keys. `recover` updates such an archive after the resumption.
  Restore had the same mistake. A failed update now ends its suspension too. Both commands then exit with 1, and ask for `erase repeat`.
- **Cost:** None. Restore still waits for a paused agent's timeout once before it ends the suspension.
- **Test:** `TestOutdatedArchiveProlongsNoSuspension` in test/e2e, for both commands.
