# A client whose clock stood still counted expired acknowledgements

- **ID:** KB8. **Promises:** B1, B3, F4. **Status:** fixed.
- **Found by:** an earlier model-run review; a model-run tester showed it on real processes.
- **Symptom:** Five servers acknowledged a write, the writer's machine was paused, and those servers lost their disks and were refilled. The write then succeeded with five copies, and a read returned the old value.
- **Cause:** Only the client's clock decided whether its acknowledgements held at the same time. The same was true of a read's pages, an agent's fence and the confirmation in `settle` and `recover`.
- **Fix:** Servers number their [inspections](../../docs/protocol.md#inspections), and a copy counts only if no inspection that the client did not know of has missed it. A fence asks twice and compares boot IDs, and its timer is deleted.
- **Test:** internal/harness/simulation/stopped_clock_test.go; internal/harness/mutation/inspections.go. A third of the seeds stop clocks, and seed 2017 fails without the rule. The reproduction and its control pass.
- **Cost:** 24 bytes in a reply. A write that an inspection overtakes takes a third round trip. A workstation's read of an uncommitted version usually takes a second. Programs of release 0.3.0 still depend on clocks.
  The table has the medians and ranges, in ms, of three alternated runs of `maskstore-harness run --set duration=15s --set keys=20000 scenarios/wide-area-NAME.toml` on 32 cores. 12434ad has the earlier fixes too, and its host was short of CPU in one run.

  | Scenario and figure | 5295b29 | 12434ad |
  |---|---|---|
  | `steady`, read p99 | 25.9 (25.7 to 25.9) | 26.0 (25.9 to 32.5) |
  | `steady`, write p50 | 40.3 (40.1 to 40.3) | 46.7 (46.5 to 49.0) |
  | `steady`, write p99 | 54.9 (54.8 to 55.0) | 80.5 (75.1 to 100.2) |
  | `hot`, the hottest record's read p99 | 44.8 (43.7 to 45.6) | 59.5 (54.9 to 96.8) |

- **Failed attempts:** The design had two mechanisms: a token for the fast path of blind writes, and a confirming round with incarnations for everything else, which made conditional writes nine round trips. Storing the inspection number with each pending version makes them one rule, and keeps six. The simulator's checks at first counted as inspections, so seeds rarely took the fast path.
