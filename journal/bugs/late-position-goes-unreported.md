# `status` succeeds although a late position shows that active disks were old

- **ID:** late-position. **Status:** open.
- **Found by:** the model-run developer of [shared positions](../shared-positions.md).
- **Symptom:** Every disk of a group returns to a snapshot, and is activated while no later position is reachable (KB9). An agent with later positions then starts.
  The servers go on serving without the lost writes, the agent logs nothing about it, and `status` succeeds.
- **Cause:** For a fully active server, `comparePosition` takes a position that is behind for an old disk that has caught up, and only gives the directory a new ID.
  That is right for one old disk, which its catch-up has masked. The agent does not count such disks by group, and its report has no field for them.
- **Fix:** None was attempted. The finding would have to outlast the agent's restart, and an operator would need a way to dismiss it.
- **Test:** `TestStatusFailsWhenALaterPositionShowsThatActiveDisksAreOld` in internal/repair/daemon is an expected failure.
