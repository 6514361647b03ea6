# A damaged, full or read-only archive ended its agent's repair

- **ID:** 0.6 reports-6, 0.6 reports-7, 0.6 reports-8. **Status:** fixed.
- **Found by:** a model-run tester who followed up earlier reports.
- **Symptom:** One flipped bit made the agent panic at every start. A full disk made it log 2,000 lines a second and ignore SIGTERM, while `status` exited with 0. The manual's directory was read-only under the packaged unit, so the agent exited.
- **Cause:** Pebble's fatal errors panicked, its flushes repeat without a delay, and the agent waited for the archive at its start and its stop.
- **Fix:** See [the rule](../archive-failures.md). The manual names a directory that the unit can write. A listing of reads also lost an iterator's error at its next seek, and now returns it.
- **Tests:** service_test.go in internal/history/archive, and `TestAgentRepairsAndReportsAnArchiveThatDoesNotOpen` in internal/repair/daemon.
- **Cost:** The agent's report and `status --json` have the field `archive_error`.
