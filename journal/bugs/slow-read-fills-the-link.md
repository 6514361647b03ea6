# Reads on a slow link asked for further copies until none arrived in time

- **ID:** network-12, network-13, KB39. **Promises:** F5, N7. **Status:** fixed.
- **Found by:** a model-run tester of the network. KB39 was a case that had been dropped from a test.
- **Symptom:** A read of 64 KB at 1 Mbit/s failed after 59 copies' worth of fragments. Nine of ten reads of 120 KB at 2 Mbit/s failed, with 233 copies.
- **Cause:** Replies that waited behind a value counted as lost. They were repeated and timed out, each retry asked all members for the value, and those copies delayed the next replies. A reply that had lost its tail did not count as a loss, so the client stayed on datagrams.
- **Fix:** While b+1 members owe a value of 6 to 128 KiB, a read asks no other and does not retry. While any server's reply arrives slowly, requests for [a value of that size](large-download-delays-small-reads.md) do not time out. An incomplete reply of a stalled operation moves large messages to TLS.
- **Test:** `TestReadOnASlowLinkDownloadsFewCopies` in internal/harness/simulation, and `TestIncompleteReplyMovesAStalledReadToTLS` in internal/transport/client; mutations in `transfers.go`. `TestLargeReadOnASlowLinkAsksFewMembersForTheValue` has its case of 1 MiB again, with the original limit of 5 copies, and needs 4. On real processes the first read now takes 1.0 to 3.0 s, and the ten take 0.5 to 1.7 s each, with 24 copies. Each reproduction on real processes passes, and so does its control.
- **Cost:** A liar that sends at 16 KiB/s can postpone the timeout of a correct server's lost request by 8 s, or longer if that asks for a large value. Hedges go on meanwhile.
- **Failed attempts:** At first every large reply extended the timeouts. By reasoning, that would have added 8 s to each timeout of a busy client on a fast link.
