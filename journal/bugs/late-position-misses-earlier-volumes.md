# A late position did not report volumes from two replacements ago

- **ID:** s2disk-5. **Promise:** docs/recovery.md, "Late positions". **Status:** fixed. **Found by:** a model-run tester of old disks and request IDs.
- **Symptom:** A stale agent activated eight such volumes. The agent that knew better returned, took them for the current ones, and `status` succeeded beside stale reads.
- **Cause:** An entry names only the last replaced directory, and any other active one counted as later.
- **Fix:** The agent asks such a directory for [its number](../directory-order.md#directories-carry-their-numbers). A lower one than the entry's directory has reported makes it a replaced directory.
- **Test:** `TestFormerVolumesThatAnUnawareAgentHasActivatedAreReported` in internal/harness/simulation.
- **Cost:** 8 bytes in each entry, and one request before an unknown directory is accepted.
