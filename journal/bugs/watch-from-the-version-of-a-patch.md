# A watch from the version of a patch hid another client's edit

- **ID:** watch-1. **Status:** fixed in the manual, which was wrong. **Found by:** a model-run tester.
- **Symptom:** A client read a list, patched it, and watched from the patch's `ETag`, as the manual said. Another client's patch from just before its own never arrived.
- **Cause:** The version of a patch names a value that the caller has not seen. The watch correctly reported that the record still had that version.
- **Fix:** The manual, the Go documentation and the OpenAPI file say to watch from the version of a value that the caller has whole. A gateway cannot refuse the other use, because a later GET returns the same `ETag`.
