# After a membership change, the servers' clocks could expire request IDs

- **ID:** s2disk-2. **Promises:** C8, C9, F4. **Status:** fixed. **Found by:** a model-run tester of old disks and request IDs.
- **Symptom:** The servers were 16 minutes slow at a PUT. One was replaced, the clocks were corrected, and a repeated PUT erased five edits.
- **Cause:** A stamp names members by index, and one replacement shifts the later ones. Their votes were bounded by the writer's present lead, which ignores how the clocks differed at the stamp.
- **Fix:** [The stamp](../request-ages.md) has the writer's time, and a moved member's own reading also bounds its vote.
- **Test:** `TestMembershipChangeLetsNoClockExpireARequest` in internal/protocol/requesttable.
- **Cost:** 8 bytes in each stamp.
