# Failed operations that did not recur

- **ID:** 0.6 listed-22, power-loss-1. **Promise:** F5. **Status:** not reproducible. **Found by:** model-run load tests.
- **Symptom:** A reboot beside two forgers had 90 failed operations, [once](../catch-up-sketches.md#what-remains), at a load average near 200. In one run on separate machines, operations failed until 39 s after a power loss.
- **Cause:** Unknown. Both histories were linearizable.
- **Tried:** `many-records-reboot` at a tenth of its size, with two forging servers, ran three times at load averages of 60 to 340. No operation failed, and the server was active after 4.1 to 5.0 s. The full size did not run.
  The power loss [ran twice more](../distributed-harness.md) on separate machines, without those failures.
- **Test:** None can be expected to fail. `scenarios/many-records-reboot.toml` and `scenarios/contract-power-loss.toml` have the cases.
- **Cost:** None.
