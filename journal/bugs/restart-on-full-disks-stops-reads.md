# A restart on full disks kept a partition out of service

- **ID:** 0.6 repair-5. **Promise:** S9. **Status:** partly fixed.
- **Found by:** a model-run tester of storage and repair, on real processes.
- **Symptom:** Seven servers crashed right after a write, and started on disks that another program had filled. All records of that partition were unreadable until space was freed.
- **Cause:** The servers had lost the commit entry, and refused the agent's Install for lack of space. The agent took any refused copy for a failure of the whole server.
- **Fix:** A copy or a Commit that a full disk refuses leaves only its record undecided.
- **Tests:** internal/harness/simulation/restart_on_full_disks_test.go.
- **Cost:** While the disk is full, each attempt reads every missed record by vote. An incomplete partition still needs space. No format changes.
- **Left:** A record whose Commit most members have lost is unreadable until they have space, so `TestServersThatLostACommitServeOnFullDisks` is expected to fail. Activating it without that Commit [gave a stale read](old-disk-voted-without-its-commit.md).
