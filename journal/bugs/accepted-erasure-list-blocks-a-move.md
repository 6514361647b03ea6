# An accepted list of erasures is too large for a move

- **ID:** s3move-6. **Status:** fixed. **Found by:** a model-run tester of erasure and restore, on real processes.
- **Symptom:** `erase` accepted 9,000 random keys of 506 bytes, a list of 3.48 MB. Each restore into a new cluster exited with 2, because the list had 4.67 MB there, and that cluster stayed suspended.
- **Cause:** `checkListCapacity` measures the compressed list with finish times, and a move writes it without them. At its fastest level, zstd then leaves these keys uncompressed. Lists of UUIDs and of hexadecimal keys did not grow.
- **Fix:** A state that exceeds a record's limit is compressed again, with entropy coding of the blocks that have no repetition. The format is the same, and lists that are already stored profit too.
- **Test:** `TestAcceptedListOfErasuresFitsWhileItIsUnfinished`. The move of the 9,000 keys now exits with 0.
- **Cost:** A second compression, only of a state that would otherwise be refused. No proof bounds the size without times, but the limit leaves 12.5% for it.
