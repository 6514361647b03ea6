# A batch returned an incomplete list without its mark, and could crash the gateway

- **ID:** segments-1. **Promises:** no reader takes an incomplete list for a complete one. **Status:** fixed before any release had it.
- **Found by:** a model-run tester, in the [check of the gateway and access](../independent-check-gateway-and-access.md).
- **Symptom:** A batch read with `Maskstore-Allow-Incomplete: true` returned an incomplete list with status 200, and nothing in the response marked it. A batch with many such keys ended the gateway with `fatal error: concurrent map writes`.
- **Cause:** The function that reads one record set the response's header `Maskstore-Incomplete`. A batch calls it from concurrent goroutines, also after the headers have been sent.
- **Fix:** That function returns the mark and does not touch the response. A GET sets the header, and a batch sets `"incomplete": true` in the key's result.
- **Test:** `TestBatchMarksEachIncompleteList` in internal/gateway.
