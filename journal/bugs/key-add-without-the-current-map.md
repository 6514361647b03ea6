# `key add` accepted secrets without the active key when no server answered

- **ID:** network-1. **Promises:** K11, M8, B2. **Status:** fixed.
- **Found by:** a model-run tester of the network, certificates and keys.
- **Symptom:** After a restore of the admin directory, `key add` exited with 0 without a network. Distributing its file destroyed the last copies of the active key.
- **Cause:** The command ignored a failed refresh, and checked the file against the backup's map.
- **Fix:** `key add` fails unless a write quorum of every group confirms the map.
- **Test:** `TestOldDirectoryWithoutServersHandsOutNothing` in internal/admin/provision. The reproduction and its control pass.
- **Cost:** `key add` needs the servers, as `key activate` already did.
- **Failed attempts:** None.
