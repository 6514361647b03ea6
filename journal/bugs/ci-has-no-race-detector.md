# CI never ran the race detector

- **ID:** KB42. **Promises:** none directly. **Status:** fixed.
- **Found by:** a model's reading of `.ci/run`.
- **Symptom:** A manual run found two data races in test fixtures, in internal/admin/fhirimport and internal/transport/client, and none in the product.
- **Cause:** No step used `-race`.
- **Fix:** `.ci/run` tests the packages with real concurrency again with the detector, after the other tests so that they do not compete for cores. It leaves out the longest tests of two packages.
  `TestRenewingASessionFailsNoRequest` now holds the client's mutex while it ages a session.
- **Test:** That step. Each package passed once, on two to four cores of a busy machine. internal/admin/fhirimport took 247 s, so four more of its tests, of 176 s together, are left out. The next longest took 67 s.
- **Cost:** CI needs a C compiler. With this step, `.ci/run` took 6 minutes on 32 cores.
- **Failed attempts:** The step first had the three load tests of internal/repair/daemon. At a load average of 100 their instrumented clients were overloaded, without a data race, so they run only without the detector.
