# A kept order stays in its chart after the source has moved it

- **ID:** s4final-2. **Promises:** I4, I8. **Status:** open. **Found by:** a model-run tester of the promises, in 2 of 2 runs.
- **Symptom:** An order was exported redacted, and then whole. A client edited it, that import was undone, and `--keep-stored` ended the conflict. The source then moved the order to another patient, and both charts served it as active, without a conflict.
- **Cause (inferred):** After the undo, the ledger has the order as absent from the first list, so the move changes nothing there.
- **Rule that would fix it:** A resource that arrives in another chart opens the conflict of each kept copy again.
- **Attempts and test:** None, because it was found in the last checks.
