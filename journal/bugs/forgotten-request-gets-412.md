# A late repetition of a creation gets 412 although it took effect

- **ID:** clients12-4. **Promises:** H6. **Status:** fixed under ballots, within the limits of the request table.
- **Found by:** a model-run tester of the clients and the gateway.
- **Symptom:** A PUT with `If-None-Match: *` and a request ID got 204. After 260 patches the same request got 412.
- **Cause:** That of gateway2-2: the record's bounded log has dropped the ID, and a request without a version does not show how old it is.
- **Fix:** None. H3 requires 412 for a new request whose condition is false, and H6 forbids 412 for a copy of one that took effect. So the cluster must know exactly which IDs have taken effect.
  Let n requests create a record in turn, each after a deletion. Two different sets of n IDs must leave different states, because an ID that is in only one of them needs different answers.
  That state grows with n, so no log of bounded size has it. A register for each ID would, but the store cannot remove registers.
  The manual now states the limit. A creation with the `ETag` of the 404 in `If-Match` names its slot, and gets 504 in this case.
- **Test:** `TestRepeatedCreationIsNotRefused` in internal/protocol/conditional, an expected failure. `TestNewCreationOfABusyRecordGets412` in test/e2e has the requirement of H3.
- **Failed attempts:** `findCopy` reported an unknown outcome for a false condition if a log had dropped entries. A new request then got 504 too, after 128 writes of the record, and a log never regains its entries.
  That breaks H3, and the examples, which begin with such a creation and rely on 412.
  Not built: keeping only the latest creation's ID for ever, which would cover a record that is never deleted. Release 0.3.0 refuses a new field in the log or the envelope, and a blind write would not carry the ID over in the envelope.
- **With ballots:** A record keeps its last 1,024 requests for 15 minutes. `TestLateRepetitionOfACreationIsRecognized` in test/e2e covers that. [A larger burst](burst-evicts-a-recent-request.md) leaves the IDs and outcomes of the evicted ones.
