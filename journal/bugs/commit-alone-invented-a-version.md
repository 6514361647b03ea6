# A Commit alone invented a version, and later deleted the history

- **ID:** 0.6 access-5. **Status:** fixed.
- **Found by:** a model-run tester of access.
- **Symptom:** A client sent three servers a Commit of a high version that nobody had stored. The history listed it as applied, and its expiry deleted every real version.
- **Cause:** The archive took any Commit that b+1 members had received for a version.
- **Fix:** A page lists only versions that a client has sent, and only the Commit of a stored version expires others. The rule is in the archive, so it also covers Commits that are already stored. Journaling only accepted Commits would not suffice, because a server accepts the Commit of a version that it lacks.
- **Tests:** `TestCommitOfAVersionThatNobodyHasStoredCountsForNothing` in internal/history/archive.
- **Cost:** A write whose Stores fell into a gap is not listed, and its predecessor expires only with the next write.
