# After an interrupted `cluster apply`, a restarted new member needed the previous group again

- **ID:** admin-8. **Promises:** F5, F6, A1, M4. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** A dead server was replaced, and the command was killed before its closing epoch. After a power loss, eight members with their data did not return to service.
- **Cause:** Every catch-up of a joined partition, and every resumed command, fenced the previous group, which included the dead server.
- **Fix:** Both fence only the partitions that the new member reports as incomplete.
- **Test:** `TestJoinedMemberRestartsWithoutThePreviousGroup` in internal/harness/simulation; mutation `completed-member-is-fenced-again`. The reproduction on real processes and its control pass.
- **Cost:** One summary from the new member before each fence.
- **Failed attempts:** None.
