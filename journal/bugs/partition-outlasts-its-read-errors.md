# A partition stayed incomplete after its read errors had ended

- **ID:** 0.6 repair-4. **Promises:** S10, F5. **Status:** fixed.
- **Found by:** a model-run tester of storage and repair, on real processes.
- **Symptom:** Five servers had read errors for a second, and a sixth restarted. The group stayed out of service, although no byte was lost.
- **Cause:** The agent had already copied the unreadable versions again, so the servers ignored the end of the errors. Only an activation could end their state, and that lacked sources.
- **Fix:** A partition is `recovering` as soon as it lacks no unreadable version, whether that was read or replaced.
- **Test:** `TestPartitionIsCompleteOnceItsUnreadableVersionsAreReplaced`.
- **Cost:** One sync and one manifest. No format changes.
