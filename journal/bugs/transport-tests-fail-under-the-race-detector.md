# Three tests of the transport failed under the race detector and load

- **ID:** 0.6 listed-41. **Promises:** none. **Status:** fixed in the tests by 3677764 and 4695855. No answer was wrong.
- **Found by:** a model-run review of the datagram transport, on one shared core.

| Test | Symptom | Cause | Fix |
|---|---|---|---|
| `TestConstantEviction` | It reported wrong values. | All 114 were empty refusals for overload, which the test compared as values. | Its peer reports no queueing delay, so it is never refused, and every reply must be right. |
| `TestOutstandingRequestsAreBounded` | It never reached 32,768 queued requests. | The mock's dial timed out first. | The dial and the queued requests outlast the test. |
| `TestForgedRejectionsCauseFewHandshakes` | It counted too many handshakes. | It also counted those of the checks for silence. | Those checks are off. The bound is the same, and the test fails without `rejectionInterval`. |

- **Measurements:** [speed-independent-tests.md](../speed-independent-tests.md). [A second reader](../changed-fault-tests.md) accepted each change.
- **Cost:** The transport's race tests [get their own cores](../dependable-ci.md), because one of them needs an idle machine.
