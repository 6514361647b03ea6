# The client aborted or repeated uploads that were making progress

- **ID:** network-10, network-11, network-14. **Promises:** F5, N10, N11. **Status:** fixed.
- **Found by:** a model-run tester of the network.
- **Symptom:** A write of 200 KB never finished at 640 kbit/s, nor did any whose copies needed over two minutes. One of 32,000 bytes sent 24 copies at 600 kbit/s, and missed its deadline.
- **Cause:** Three timers ignored the transfer. A connection counted as silent after half of the Store's timeout. A retired connection was closed after two minutes. A value of up to 32 KiB got no time for its copies, and in datagrams it was repeated as if the link had 16 Mbit/s.
- **Fix:** A connection reports the bytes that its server acknowledges, and a Store that progresses is neither silent nor late. Where that is not visible, as through a proxy, only the first attempt is aborted at half of its timeout. Retirement counts from the last deadline, and spares a reply that is arriving. Every Store's timeout allows for its copies, and a datagram is not repeated before it can have left the link.
- **Test:** `TestUploadThatProgressesIsNeitherAbortedNorTimedOut` and `TestUploadWithoutReportsIsAbortedOnlyOnce` in internal/rpc, `TestSlowUploadReportsItsProgress` and `TestRetiredConnectionOutlastsItsTransfers` in internal/transport/client, and `TestWriteOnASlowLinkTakesLittleLongerThanItsCopies` in internal/harness/simulation. Their mutations are in `transfers.go`. In the last test, 31 KB took the time of 44 to over 100 copies, and now takes 13 to 15. Each reproduction on real processes passes, and so does its control.
- **Cost:** A server executes a large Store that has waited in its socket for up to 16 timeouts, but never more than 5 s after the operation's deadline. If the last Stores of a write are all lost, their repetition waits 0.16 s for each KB of the value, unless a probe shows the loss.
- **Failed attempts:** None.
