# A volume that was mounted under a running server counted as lost

- **ID:** s1core-2. **Promises:** A1, F5, S4. **Status:** fixed.
- **Found by:** a model-run tester of the core.
- **Symptom:** Five members started before their volumes were mounted. After the mounts, each saved every partition as `incomplete` on its intact volume, and reads failed until `recover`.
- **Cause:** A reopening compared the volume with the position of the empty directory, and took the other directory ID for a loss.
- **Fix:** Another directory is compared with the last opening of the process that had a complete partition. If there was none, it opens as at a start, with a new boot ID, and the agents check it for an old disk.
  If only some partitions have been complete, as during a refill of the empty directory, only those become `incomplete`. The agents can [reinstate](../reinstated-directories.md) the others.
- **Tests:** `TestVolumeThatIsMountedAfterTheStartOpensAsAtAStart`, `TestVolumeThatReplacesAPartlyActivatedDirectoryKeepsItsOtherPartitions` and `TestReturnedVolumeIsComparedWithTheLastDirectoryThatWasComplete` in internal/protocol/replica.
- **Cost:** None.
- **Rejected:** Opening every other directory as at a start. The server would then miss a snapshot from before a change of its directory ID, which it detects today without an agent.
