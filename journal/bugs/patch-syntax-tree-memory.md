# A patch takes a hundred times its record's size in memory

- **ID:** gateway-9. **Promises:** H8. **Status:** fixed.
- **Found by:** a model-run tester of the gateway and the commands.
- **Symptom:** Three appends to arrays of 4 MB took the gateway to 900 MiB.
- **Cause:** hujson built a whole syntax tree, for which the gateway reserved nothing. A patch was decoded whole before its operations were counted.
- **Fix:** internal/jsonpatch indexes the text, and creates nodes only on the paths that a patch names. An append to two million numbers allocates 9 times the text, which the gateway reserves. Decoding stops at operation 1,001.
- **Test:** `TestAllocationsAreASmallMultipleOfTheText` in internal/jsonpatch. On 400,000 random patches, the old and new code differed once apart from whitespace, in the false refusal of edits-7. Each reproduction and its control pass on real processes. The reproduction takes 187 MiB, and passes under an `RLIMIT_DATA` of 512 MiB.
- **Cost:** The package edits JSON itself, without hujson. A gateway patches one value of 4 MiB at a time, not three.
- **Failed attempts:** None. Reserving the whole tree was rejected, because one would exceed the budget.
