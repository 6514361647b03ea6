# A server whose sync never returned counted as healthy

- **ID:** disks-8. **Promises:** O3. **Status:** fixed.
- **Found by:** a model-run tester of storage.
- **Symptom:** With two such servers, `status --can-stop` approved a stop that ended all writes.
- **Cause:** Status reported only errors and full disks.
- **Fix:** A sync that has run for 5 s counts as failed storage in Status, `/readyz` and `maskstore_server_storage_failed`, until it returns.
- **Test:** `TestStatusReportsASyncThatDoesNotFinish` in internal/protocol/replica; mutation `hung-sync-is-healthy`. The reproduction on real processes and its control pass.
- **Cost:** None known. A hung disk shows only after a write has reached it.
- **Failed attempts:** None.
