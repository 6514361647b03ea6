# An interrupted `cluster apply` left copies that no erasure reached

- **ID:** 0.6 cluster-2. **Status:** fixed for the directory that ran the command.
- **Found by:** a model-run tester of membership changes.
- **Symptom:** After the command was killed in its first copy and undone, `erase status` succeeded while ten servers kept the erased values.
- **Cause:** A server deletes the records outside its groups only when it installs a map, and the undo signed none.
- **Fix:** Before it copies, the command saves its epoch in the administrator's state directory. Any later `cluster apply` then ends with a closing epoch, and `erase status` fails until one has.
- **Tests:** `TestUndoOfAChangeThatHasOnlyCopiedAheadSignsAMap` in internal/repair/daemon.
- **Cost:** One more epoch for such an undo, and the file `copy-ahead-epoch`.
- **Open:** Another administrator's directory does not know of the copies, nor does one in which release 0.6.0 was interrupted. Its undo signs no map and its `erase status` succeeds; the next map removes the copies.
  A fix needs the fact in the cluster, such as each server's count of records outside its groups. `TestUndoFromAnotherDirectorySignsAMap` in internal/harness/simulation is the expected failure.
