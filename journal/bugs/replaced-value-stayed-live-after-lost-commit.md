# A deleted value stayed on every disk after its Commit was lost

- **ID:** 0.6 repair-6. **Status:** fixed.
- **Found by:** a model-run tester of repair.
- **Symptom:** All servers crashed just after a deletion. Compaction then copied the deleted value on all ten.
- **Cause:** The deletion was pending on every member. Their summaries were equal, so no agent looked at the record.
- **Fix:** Each agent lists its partitions slowly, and reads each record with a version that is pending on q-b members. A count of pending versions in the summary would be cheaper, but changes a frame that every release decodes.
- **Tests:** `TestVersionThatIsPendingOnEveryMemberIsCommitted` in internal/repair/daemon. The simulator does not run the sweep, which only lists and reads.
- **Cost:** One page of 256 records from each member of one group, per second and agent. A pass takes a second for each page, which is at least 2.3 hours for 8,192 partitions and one agent.
