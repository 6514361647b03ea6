# One liar's request tables crashed a gateway during an outage

- **ID:** 0.6 stress-3. **Promise:** H8. **Status:** fixed.
- **Found by:** a model-run tester of stress and transport.
- **Symptom:** A liar added an invented version with a table of 1.1 MB to each promise. While three other servers were stopped, 600 small writes took a gateway to 1,028 MiB.
- **Cause:** An operation kept every table that matched a version in the same reply, for as long as it stalled. Invented values had the same flaw. A table's size was not checked against its request.
- **Fix:** Content that fewer than b+1 members have reported must fit in the operation's own memory or in the client's [budget](../abandoned-transfers.md). A value or table above its request's limit is a malformed reply. The script then peaked at 126 and 258 MiB in two runs.
- **Tests:** `TestInventedContentStaysWithinTheMemoryOfTheRead` in internal/protocol/register, `TestUnvouchedTablesShareOneBudget` in internal/coordinator/engine, and `TestEachPartOfAReplyHasItsOwnLimit` in internal/rpc.
- **Cost:** While the budget is full, a genuine table above 32 KiB may take one more round trip.
