# An old file on an incomplete member, and b liars, could revive a version that `recover` had dropped

- **ID:** none. **Promises:** T7, B3. **Status:** fixed.
- **Found by:** the simulator, in a seed with a lost group.
- **Symptom:** A segment from before the loss reappeared in a new data directory. An agent's read then returned a dropped version.
- **Cause:** The directory had the recovery's epoch, and its claim completed the b+1 votes of the liars. Files that were unreadable during the recovery can return in the same way.
- **Fix:** A catch-up's read ignores the versions of incomplete members. A partition with unreadable files stays incomplete after a recovery.
- **Test:** `TestIncompleteMemberAndLiarsReviveNoDroppedVersion` in internal/harness/simulation; mutation `incomplete-member-vouches`.
- **Cost:** Beyond the limit for undecided records, a version that needs the vote of an incomplete member is left for `settle`, which counts listings.
- **Failed attempts:** Ignoring them only while the read relied on the active sources left the bug when those were delayed by 5 s.
