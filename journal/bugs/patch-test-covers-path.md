# A patch's `test` covers a path, and not the value that it tested

- **ID:** edits-4, edits-7. **Promises:** P1, P3. **Status:** fixed.
- **Found by:** a model-run tester of concurrent edits.
- **Symptom:** After `test /active/0` and a `move` of another list to `/active`, `remove /active/0` removed an untested drug. Conversely, a tested element counted as untested after its own `move`.
- **Cause:** Tests were kept as path texts, which followed only shifts of an array.
- **Fix:** A test marks nodes. A value that a `move` or `copy` brings into a tested container is not covered by that test.
- **Test:** `TestTestCoversValuesAndNotPaths` in internal/jsonpatch; mutation `patch-test-covers-moved-value`. Each reproduction and its control pass on real processes.
- **Cost:** None known.
- **Failed attempts:** None.
