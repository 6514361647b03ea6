# An accepted list of erasures is too large for a move

- **ID:** s3move-6. **Status:** open. **Found by:** a model-run tester of erasure and restore, on real processes.
- **Symptom:** `erase` accepted 9,000 random keys of 506 bytes, a list of 3.48 MB. Each restore into a new cluster exited with 2, because the list had 4.67 MB there, and that cluster stayed suspended.
- **Cause:** `checkListCapacity` measures the compressed list with finish times, and a move writes it without them. At its fastest level, zstd then leaves these keys uncompressed. Lists of UUIDs and of hexadecimal keys did not grow.
- **Rule:** The limit applies to a size that no later change of the times can raise, or the list is split into several records.
- **Test:** `TestAcceptedListOfErasuresFitsWhileItIsUnfinished`, which is expected to fail.
