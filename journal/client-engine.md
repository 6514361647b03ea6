# A client core that the simulator can run

## Problem

The simulator drove the register with its own copy of the coordinator, so the planner, the batcher, shared reads and the evidence against servers were never
simulated. The coordinator blocked on channels and contexts, and read the global clock and random numbers.

## Options

| Option | Verdict |
|---|---|
| Run the goroutines under `testing/synctest` | Time is virtual, but the order of goroutines is not, so a seed would not determine a run. |
| One mutex around a single-threaded core | Simplest. But hashing and encrypting 4 MiB would then stop a gateway's other calls. Not built. |
| **Callbacks, one mutex for each job and one for the scheduler** | Deterministic when one goroutine drives it, and as parallel as before. |

`coordinator/engine` has no blocking call. `coordinator` adds the system clock, TLS links and a channel for each caller. A job belongs to its callers and not to the
first of them, which removed the code by which a joined read started again when its leader was canceled, and the generation numbers in request tags.

The simulator passes one hook, `AlterGroup`, for random plans and lowered thresholds. It also draws limits of 1 to 3 operations, so that two or three callers reach
batching, saturation and the queue. Three seeds in seven use the production planner.

## What the simulator found

Nothing in the engine at first. Seeds 3752 and 38073 made no progress, and we took them for large Stores that time out on a shared slow link, and lengthened that timeout.
The guess was wrong: the seeds had no slow link. The simulator's own caller lost a crash that fell between a refused call and its repetition. The longer timeout stayed, by
reasoning alone, since a write's copies do share the client's link.

## Changed fault tests

The coordinator's tests ran one mock server over TLS and set private counters. They are replaced by tests of the engine with nine mock servers under simulated time.
`TestEarlierOperationsTimerAndReplyAreIgnored` has no successor, because a reply now refers to its job, which is never reused. `TestReusedReadReleasesLongPendingLists` became
`TestFloodedPagesTakeBoundedMemory`, and `TestSearchesMatchTheirDefinitions` became `TestBoundMatchesItsDefinition`. `TestLargeValueIsRequestedFromOneMemberAtATime` takes its timeout from the value's size.
The simulator checks a client's accusations from its engine's evidence when the host stops, instead of after each read, and so now includes false commits.
