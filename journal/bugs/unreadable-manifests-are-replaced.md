# Read errors on both manifests at a start made the server replace them

- **ID:** storage2-5. **Promises:** F3, A1. **Status:** partly fixed.
- **Found by:** a model-run tester of the storage fixes.
- **Symptom:** Ten servers started while only their manifests were unreadable. No value was lost, but every partition stayed incomplete until `recover`.
- **Cause:** If any segment was readable, the opening took an unreadable manifest for a lost one.
- **Fix:** The opening changes nothing and retries for 5 minutes. Only then does it replace the manifest.
- **Test:** `TestUnreadableManifestsAreNotReplaced` in internal/protocol/replica and `TestStartWaitsForUnreadableManifestsUntilItsTimeout` in internal/server. `TestUnreadableManifestsAreNotReplacedAfterTheTimeout` is expected to fail. The reproduction and its control pass.
- **Cost:** A server with two bad sectors there is down for 5 minutes before its refill.
- **Failed attempts:** Waiting without a limit would need a manual step after two bad sectors, which S3 and S4 exclude. Adopting the old manifest later was rejected on paper: the log has meanwhile been replayed and compacted without its discards and deletions. **Still open:** errors that outlast the 5 minutes on most of a group need `recover`.
- **Why it stays open:** At any timeout, errors that will end look like two bad sectors, and a server cannot ask whether its group could refill it. So it must open without its manifest, and then it confirms maps and stores copies.
  Returning to the old manifest would undo those confirmations on most of a group at once. Keeping only its list of complete partitions would trust a log that was replayed without its discards, and whose missing segments nobody could detect.
  Two narrower designs also fail on paper. A return to the old manifest only if nothing has changed must keep one directory ID: agents take the old one for a replaced disk, and the new one hides a snapshot's age from them.
  A placeholder that writes nothing until an agent can refill it would look to `recover` like an empty disk, whose copies that command gives up. Neither was built.
  `recover` reads every value of such a directory, so none is lost.
