# An interrupted `cluster apply` left copies that no erasure reached

- **ID:** 0.6 cluster-2.
- **Found by:** a model-run tester of membership changes.
- **Symptom:** After the command was killed in its first copy and undone, `erase status` succeeded while ten servers kept the erased values.
- **Cause:** A server deletes the records outside its groups only when it installs a map, and the undo signed none.
- **Fix:** A server reports such records on request. Any `cluster apply` then ends with a closing epoch, and `erase status` fails until one has.
  The command also saves its epoch in the state directory before it copies, which covers a server that is down during the undo.
- **Tests:** `TestUndoOfAChangeThatHasOnlyCopiedAheadSignsAMap` and `TestEraseStatusFailsWhileAServerHasACopyOutsideItsGroups` in internal/repair/daemon;
  `TestUndoFromAnotherDirectoryDeletesTheCopies` in internal/harness/simulation.
- **Cost:** One more epoch for such an undo, the file `copy-ahead-epoch`, and an optional bit in a Status and in its reply. `erase status` asks every server,
  and one liar can make it fail, naming that server.
- **Limit:** A server that the undone change was to add is in no map. Like a stopped server, it keeps its ciphertext until its data directory is deleted.
- **Failed attempts:** The file alone, which another directory lacks, and which release 0.6.0 did not write.
  A map that is signed before the copy was rejected on paper: it costs every change an epoch, and misses that release's copies too.
