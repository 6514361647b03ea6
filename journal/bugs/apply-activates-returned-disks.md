# The catch-up of `cluster apply` could end the protection of a returned disk

- **ID:** recovery-lead-11. **Promises:** T6. **Status:** fixed.
- **Found by:** a model's reading of the code, and then a scripted simulation.
- **Symptom:** During a suspension it activated a member with unread copies, with the record undecided and no dispute on the other members.
- **Cause:** A server exempts every Activate of the administrator from that protection.
- **Fix:** The command runs no catch-up while a recovery suspends partitions.
- **Test:** `TestChangeActivatesNoUnreadCopy` in internal/harness/simulation; mutation `change-activates-unread-copies`.
- **Cost:** A running change waits for such a member until the next `recover`.
- **Failed attempts:** None.
