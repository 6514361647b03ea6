# Another writer applies a patch whose caller has disconnected

- **ID:** gateway2-1. **Promises:** H1. **Status:** fixed.
- **Found by:** a model-run tester of the gateway and JSON Patch.
- **Symptom:** Callers closed their connections to a paused gateway, repeated their patches on another, and then changed the same members. When the gateway resumed beside other writers of the record, up to 6 of 8 later edits were overwritten.
- **Cause:** Only sealing a value checked the connection. A patch that waits for its turn seals none: it is announced, and another writer applies it.
- **Fix:** A patch checks the write guard before each announcement.
- **Test:** `TestPatchIsNotAnnouncedIfItsWriteGuardFails` in internal/protocol/conditional; mutation `patch-is-announced-after-disconnect`. The reproduction and its control pass, in one run each.
- **Cost:** None known. A patch that passed the check before the connection closed has an unknown outcome, as before.
- **Failed attempts:** None.
