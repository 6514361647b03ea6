# Slow readers of a large record took servers to twice their stated memory

- **ID:** 0.6 stress-5. **Promise:** PL6. **Status:** fixed.
- **Found by:** a model-run tester of stress and transport.
- **Symptom:** 100 commands read one record of 4 MiB over 100 Mbit/s, and servers reached 552 MiB instead of 223.
- **Cause:** Each connection queued a whole reply, and a server had no total.
- **Fix:** Queued replies share [one budget](../abandoned-transfers.md#servers), beyond which a workstation gets `overloaded`. The servers then peaked at 133 and 145 MiB in two runs.
- **Test:** `TestRepliesOfAllConnectionsShareOneBudget` in internal/transport/server.
- **Cost:** A refused reader asks another member, which takes a round trip.
