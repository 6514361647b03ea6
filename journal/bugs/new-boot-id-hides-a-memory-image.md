# A memory image passed as current after a change of its boot ID

- **ID:** core8-5. **Promises:** B3, A9. **Status:** fixed.
- **Found by:** a model-run tester of the core.
- **Symptom:** Eight servers returned to a memory image from before a membership change, and reads were stale.
- **Cause:** The agent took any new boot ID for the effect of a mark. A skipped epoch changes it too, and a restarted agent knew only the first one.
- **Fix:** Only a new directory ID shows a mark. An image whose directory has been replaced since is also marked.
- **Test:** `TestNewBootIDHidesNoMemoryImage` and `TestMemoryImageOfAReplacedDirectoryStopsServing` in internal/harness/simulation; mutation `memory-image-of-a-replaced-directory-is-current`. The find's reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
