# Read errors on both manifests at a start make the server replace them

- **ID:** storage2-5. **Promises:** F3, A1. **Status:** open.
- **Found by:** a model-run tester of the storage fixes.
- **Symptom:** Ten servers started while only their manifests were unreadable. No value was lost, but every partition stayed incomplete until `recover`.
- **Cause:** If any segment is readable, the opening takes an unreadable manifest for a lost one.
- **Fix:** None yet. Refusing to start would need a manual step after two bad sectors, which S3 and S4 exclude, so the server has to keep the old files and try them again.
- **Test:** `TestUnreadableManifestsAreNotReplaced` in internal/protocol/replica is expected to fail.
- **Cost:** None so far.
- **Failed attempts:** None yet.
