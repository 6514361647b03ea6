# A server's partly received requests have no memory budget

- **ID:** unbounded-memory. **Status:** open. **Found by:** reading the code for [the memory budgets](../abandoned-transfers.md).
- **Symptom:** 24 connections that each withhold the last byte of a 4 MiB Store hold 121 MiB of a server's heap. Its queued replies may hold 48 MiB.
- **Cause:** `takeFrame` in internal/transport/tlsconn keeps up to one frame for each connection, and nothing adds them up. To refuse a frame wastes its upload, and to pause it lets slow clients delay fast ones.
- **Also open:** No budget covers a client's request tables of many different records, each near 1 MB. That case has no test, and has not been measured.
- **Test:** `TestPartialRequestsOfAllConnectionsShareOneBudget` in internal/transport/server, an expected failure.
