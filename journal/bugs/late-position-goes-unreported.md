# `status` succeeded although a late position showed that active disks were old

- **ID:** late-position. **Status:** fixed.
- **Found by:** the model-run developer of [shared positions](../shared-positions.md).
- **Symptom:** Every disk of a group returns to a snapshot, and is activated while no later position is reachable (KB9). An agent with later positions then starts.
  The servers went on serving without the lost writes, the agent logged nothing about it, and `status` succeeded.
- **Cause:** For a fully active server, the agent took a position that is behind for an old disk that has caught up, and only gave the directory a new ID.
- **Fix:** If it finds such disks at two sites within a minute, it saves their servers in `old-disks` before it changes the IDs, which would remove the evidence. `status` fails until the operator deletes that directory.
  A position from before a `recover` that may have lost writes is no finding, because the administrator has accepted that loss.
- **Tests:** `TestStatusFailsWhenALaterPositionShowsThatActiveDisksAreOld` in internal/repair/daemon, and internal/harness/simulation/late_positions_test.go.
- **Cost:** The field `old_disks` in the agent's report and in `status --json`. Two liars can cause a finding, which names them.
- **Two agents:** Each could give another disk its new ID before the other had polled it, so that neither found two. A single site's disk now keeps its ID for 3 s (`TestOldDisksThatTwoAgentsFindInAnotherOrderAreReported`).
  Its position is not saved in that time. Agents of which none reaches both servers within those 3 s still report nothing.
- **Two liars** can repeat the finding after each dismissal, until they are quarantined. A threshold above b would hide two real old disks, which lose a write beside two liars that stay quiet, and the replies of the named servers are equal in both runs.
- **Rejected:** Making the disks incomplete. They may have been masked one after another by an agent without positions, and the mark would then stop a correct group.
