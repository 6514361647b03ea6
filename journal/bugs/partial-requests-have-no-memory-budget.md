# A server's partly received requests had no memory budget

- **ID:** unbounded-memory. **Status:** fixed for servers. **Found by:** reading the code for [the memory budgets](../abandoned-transfers.md).
- **Symptom:** 24 connections that each withheld the last byte of a 4 MiB Store held 121 MiB of a server's heap.
- **Cause:** `takeFrame` in internal/transport/tlsconn kept up to one frame for each connection, and nothing added them up.
- **Fix:** They share 40 MiB, and the rest goes to [the spool](../transfer-spool.md).
- **Test:** `TestPartialRequestsOfAllConnectionsShareOneBudget` and `TestFullSpoolClosesOnlyTheConnectionOfAFurtherLargeRequest` in internal/transport/server.
- **Cost:** With a full spool or disk, a further large upload [that is slow](slow-uploads-deny-large-writes-without-a-spool.md) loses its connection.
- **Also open:** No budget covers a client's request tables of many different records, each near 1 MB. 100 MB of tables take about 12 million writes with request IDs. `TestVouchedTableStaysWithinTheMemoryOfTheRead` in internal/protocol/register is an expected failure. Real processes have not shown it.
- **Attempts, on paper:** A charge to the client's budget ends with the Prepare, while the write keeps its table through the Store. A table could count as a large value instead, for which the gateway reserves memory.
  A hot record's writers would then repeat each first Prepare while they have its turn, which costs more than this case does.
