# A suspension ended while the servers with returned disks were down, and an agent erased their copies

- **ID:** recovery5-2. **Promises:** T6, T8. **Status:** fixed.
- **Found by:** a model-run tester of the recovery's fixes.
- **Symptom:** `restore` and `recover --accept-data-loss` exited with 0. Both servers discarded the last copies within 12 s of their start.
- **Cause:** Both commands skipped silent members, and the protection of the copies ended with the suspension.
- **Fix:** Each member must answer or be ignored. A server refuses a map that ends the suspension of unread copies, and an agent cannot activate them as undecided. `recover` sends its disputes before its activations.
- **Test:** `TestSilentMemberKeepsAPartitionSuspended`, `TestUnreadCopiesOutlastTheSuspension`, `TestAgentActivatesNoUnreadCopyAsUndecided` and `TestRecoverActivatesNoReturnedDiskBeforeTheDispute` in internal/harness/simulation; a mutation for each. The find's reproduction and its control pass.
- **Cost:** One server that is down keeps the suspension until it starts or is ignored. One that refuses a dispute delays the activation of its batch until the next run.
- **Failed attempts:** The first rule also covered a departing member, which no recovery activates, so it refused the map. Seeds 115029450 and 115029850 showed that, and 115128350 the same for a partition that had been deleted since the start.
