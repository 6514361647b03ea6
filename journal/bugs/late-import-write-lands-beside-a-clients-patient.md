# A write that a chart's change of person overtakes can mix two persons

- **ID:** late-list-write. **Promise:** I15. **Status:** open.
- **Found by:** `TestNoSequenceOfFaultsGivesAWrongChart`, at seed 6104564, before its client was restricted.
- **Symptom:** An import is killed while its write of a list is in flight. A client stores another person's `Patient` in that chart, which looks empty, and the import's write then lands beside it.
  A client's own write can likewise land in a chart that its patient has just left.
- **Cause:** A plain write of one record checks no other record, and no write is atomic across two.
- **Why no reader can tell:** A list names no person. If the client's `Patient` describes the source's own patient, as after an export without Patients, the list and both provenances are the same, and the list must be served.
  Only import's bindings have the person. The repeated import compares them, blocks the patient and marks the list.
- **Not attempted:** Import could mark a new chart's `Patient` as incomplete before its first list, because a client's write keeps that mark. That costs one more write for each chart, and covers only the killed import:
  a client can store another person beside a finished import's lists in the same way, and a client's late write of a list names no person at all.
- **Designed, not built:** Import could flag a list that it writes before the chart's first `Patient`. Its write of the `Patient` names the list's type, and no client's write removes or adds such a name.
  So a flagged list beside a `Patient` that lacks its type proves that the import has not finished. That needs no further write, but each search would have to read the `Patient` too, and a read by key would stay unprotected.
- **Test:** `TestLateWriteOfAListJoinsNoClientsPatient` expects the failure before the repeated import, and requires the mark after it.
  `TestLateWriteOfAClientJoinsNoOtherPerson` expects it for a client's write that arrives after the chart has got its next person.
