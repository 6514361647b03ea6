# Transient read errors made current disks count as old

- **ID:** core8-4. **Promises:** A1, F3, F5. **Status:** fixed.
- **Found by:** a model-run tester of the core.
- **Symptom:** After 2 s of read errors on ten running servers, the agent made seven or eight incomplete, and only `recover` helped.
- **Cause:** The fix of recovery6-3 reported the position of the first start again whenever the storage had failed or a manifest was deferred. That position is behind the saved one.
- **Fix:** That of [storage-lead-3](storage-failure-hides-old-disks.md): the server forgets the position at its activation.
- **Test:** `TestEndOfReadErrorsMakesNoDiskOld` in internal/harness/simulation. The find's reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
