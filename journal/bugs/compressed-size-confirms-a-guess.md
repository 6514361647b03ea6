# A compressed size confirms a guess about a record

- **ID:** 0.6 listed-16, its first half. **Status:** open.
- **Found by:** a model-run reader of the manual's limits.
- **Symptom:** A breached server that can also have chosen text added to a record sees whether that text repeats other text of the record.
- **Cause:** Clients [compress](../compression.md) a value before they encrypt it. The padding hides small differences only until filler brings the size to the edge of a unit.
- **Fix:** None.
- **Test:** `TestCompressedSizeDoesNotConfirmAGuess` in internal/envelope is an expected failure.
- **Failed attempts:** None was built. Any coarser padding still has edges, and random padding only multiplies the number of tries.
  A size that does not depend on the content means no compression, which K20 promises. The client cannot tell which part of a value is untrusted.
