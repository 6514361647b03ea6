# Commands hang while the state directory's file system is frozen

- **ID:** transport8-6. **Promises:** L7. **Status:** open.
- **Found by:** a model-run tester of the transport's fixes. Release 0.3.0 has this bug too.
- **Symptom:** After `fsfreeze`, `get`, `delete`, `inspect` and `status` with `--timeout 2s` still ran after 20 s.
- **Cause:** A write to a frozen file system sleeps uninterruptibly, and a process cannot exit before all of its threads, so no timeout helps. `OpenStore` creates a file to test the directory, and later saves write too. `status` also waits for each save of a new map, up to 10 s if `state.lock` is held.
- **Fix:** None. Every write would need a helper process.
- **Test:** `TestOpenStoreWritesNothing` in internal/cluster, as an expected failure. It shows the first write, because a freeze needs root.
- **Cost:** None.
- **Failed attempts:** With `access(2)` instead of the file, `get` printed its value, but three of the four commands still did not exit. That check would also trust the saved confirmation of a directory that has no room for a new map.
