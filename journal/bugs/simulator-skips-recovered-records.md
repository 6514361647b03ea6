# The simulator stopped checking a record after a lost write, and excused errors of patches

- **ID:** KB37, KB38. **Promises:** those on conditional writes and patches. **Status:** fixed.
- **Found by:** an earlier model-run review, by reading.
- **Symptom:** Seeds passed although a patch could apply twice across `recover`.
- **Cause:** One flag turned off the history, patch, two-winner and outcome checks of a record. A lost receipt was always accepted, and so was any error once the record had a fence.
- **Fix:** Every check stays on. The specification lets a record go back only from a version that no correct server held at a recovery, and only to one between that and the highest committed survivor. An error needs its own cause: a new generation, a fence above a slot that the call used, or a member that restarted or did not answer. Every 25th seed now loses a group under paused clients.
- **Test:** `TestSeedsKeepThePromises` in internal/harness/simulation. The new seeds found a further bug: a new member's copy ahead and b liars gave an agent's read b+1 claims of a dropped version. Reads now [ignore such a member](old-file-revives-dropped-version.md).
- **Cost:** None known.
- **Failed attempts:** The first specification let a record go back only to versions that correct members listed. It rejected a valid history, in which a version that it took for lost had survived. It also had to allow that a later proposer stores a lost conditional write again, from a log that survived.
