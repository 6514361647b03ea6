# Small patches with long paths take the gateway past 512 MiB

- **ID:** clients8-4. **Promises:** H8. **Status:** fixed.
- **Found by:** a model-run tester of the clients.
- **Symptom:** 500 concurrent patches of 18 KB, on records of 14 KB with 50 levels, took up to 867 MiB.
- **Cause:** Each token of a path left a node of about a hundred times its size until the write ended.
- **Fix:** A document returns to its text after a patch once its nodes may take four times as much. The gateway's reservation for a large patch counts its tokens.
- **Test:** `TestDocumentRetainsNoTreeOfLongPaths` in internal/jsonpatch. The reproduction takes 271 MiB, and its control passes.
- **Cost:** One more pass over the text after such a patch.
- **Failed attempts:** None.
