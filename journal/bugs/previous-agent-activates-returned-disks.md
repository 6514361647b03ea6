# An agent of release 0.3.0 ended the protection of returned disks

- **ID:** recovery6-4. **Promises:** T6, U1, A9. **Status:** fixed.
- **Found by:** a model-run tester of the recovery's fixes.
- **Symptom:** `restore` ended the suspension and accused the two servers, and clients read the backup's older value.
- **Cause:** The server accepted any agent's Activate without undecided records. That agent does not look for a copy that is ahead of its group.
- **Fix:** The server omits such partitions from every agent's Activate, so only `recover` activates them.
- **Test:** `TestAgentActivatesNoUnreadCopy` in internal/harness/simulation; mutation `agent-activates-unread-copies`. The find's reproduction and its control pass.
- **Cost:** A returned or damaged disk needs another `recover` during a suspension, even if it agrees with its group.
- **Failed attempts:** None.
