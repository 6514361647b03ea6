# An outdated archive and a stopped agent prolong a suspension

- **ID:** s4gate-3. **Promises:** T7. **Status:** open. No release has it. It widens [s3ops-6](stopped-agent-keeps-cluster-suspended.md).
- **Found by:** a model-run tester of erasure, revocation and moves, on real processes.
- **Symptom:** Four of six disks and one archive were lost, and the other agent was stopped. Every tombstone had survived. `recover --accept-data-loss` exited with 1, and clients were refused.
  With intact archives and a paused agent, the command took 120 s.
- **Cause:** `RepeatBeforeResumption` now ends in `updateOutdatedArchives`. That waits a minute for each agent's state, and fails for a silent agent if another archive is outdated.
- **Rule that would fix it:** A suspension waits for the archives only while keys are pending. Clients refuse an outdated archive anyway, so its update can follow the resumption.
- **Test:** `TestOutdatedArchiveProlongsNoSuspension` in test/e2e is an expected failure.
