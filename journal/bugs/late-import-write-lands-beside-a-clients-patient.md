# A write that a chart's change of person overtakes can mix two persons

- **ID:** late-list-write. **Promise:** I15. **Status:** open, without a test.
- **Found by:** `TestNoSequenceOfFaultsGivesAWrongChart`, at seed 6104564, before its client was restricted.
- **Symptom:** An import is killed while its write of a list is in flight. A client stores another person's `Patient` in that chart, which looks empty, and the import's write then lands beside it.
  A client's own write can likewise land in a chart that its patient has just left.
- **Cause:** A plain write of one record checks no other record, and no write is atomic across two.
- **Failed attempts:** None was made. The reader could compare a list's provenance with that of the `Patient`.
