# Archives serve returned erased values while an agent is stopped

- **ID:** s3move-3. **Status:** open. **Found by:** a model-run tester of erasure and restore, on real processes.
- **Symptom:** After lost disks, `settle` chose an erased value while one of two agents was stopped. The restore ended the suspension and exited with 1. A client then read the value from the running agent with `get --version`.
- **Cause:** `RepeatErasures` leaves all archives to `erase repeat` if one is silent. Their digests cover only the list of erasures, which a repetition does not change, so clients take them for current.
- **Rule:** A repetition that has pending keys changes the digest before the suspension ends, and updates the archives that answer.
- **Test:** None yet.
