# Wrong answers that no rule can prevent

## Problem

Release 0.4.0 listed 20 rows of lost writes and wrong answers, and called most of them impossible to fix. Nearly all of those arguments showed that two histories look alike,
and then assumed that the request must succeed. Refusing it is a fix, so such an argument is incomplete.

A case is a limit of the fault model only if it passes both of these tests:

1. **It has a twin.** Some run inside the fault model gives the deciding program exactly the same inputs, and needs the other answer.
2. **Refusing both is worse.** The twin is ordinary use, or a fault that the store promises to mask.

Seven cases pass. [The manual](../docs/guarantees.md#limits-of-the-fault-model) states them. Each keeps its test as an expected failure, so a change in its behavior is noticed.

## KB9: a group restarts from snapshots that no agent can date

- **The case.** Eight of ten servers start from snapshots that lack write w. No agent or server that answers has a later position of their disks. Two servers hold w.
- **The twin.** Nobody wrote w, all ten lose power, and two liars forge w. Liars may have the encryption keys.
- **Same inputs.** In both runs eight servers report the state before w, two report w, and all reachable tables have the same positions. The twin requires that w is never returned (promise 3).
- **Refusing both** lets two liars block every record of their groups after each power loss, which breaks the progress guarantee. The case has eight servers with stale data, where b liars and one old disk are masked.
- **With several agents.** Agents that were down in turn, or had lost their files, once widened this case. They now [share their positions](shared-positions.md#what-remains-of-kb9), and that entry has the proof for what remains.
- **Test:** the expected failure in `internal/harness/simulation/old_disks_test.go`.

## network-5: a write quorum of retired servers lies to an isolated client

- **The case.** A client has a map from before q members of a group were retired. A thief runs those members on copies of their disks and keys. The client reaches no other server and no agent.
- **The twin.** The map never changed. The agents and n-q members are down.
- **Same inputs.** The client has the same files and clock readings, and the q servers run the same program on the same state.
- **Refusing both** stops a client that reaches a write quorum of correct servers. The threshold cannot exceed q, because n-q members may be silent.
  A map that expires would refuse both, and would also stop the whole exchange whenever the administrator's key is not used in time.
- **A second reader's objection** was that a client could always require an agent's word, since a refusal is better than a forgery. That rule fails on both counts:
  - It breaks F5, which promises service while q correct members are reachable and an agent *runs*. The twin then has an agent that only the client cannot reach.
    Servers could relay the client's nonce to the agent and its signature back, which keeps F5. That was not built.
  - In neither form does it end the case. The client knows only the agents of its own files and revocation list, and an agent can be retired and stolen like a server.
    An agent that was off during the change is also deceived by the same q servers, and then vouches honestly.
    The thief would need nine hosts instead of eight, and every rebooted workstation would refuse all reads while the agents are down.
- **In general,** a client that hears only from hosts that it trusted before it went offline cannot learn that all of them were retired since. Only a map that expires bounds that, by a clock that F4 allows to be wrong.
- **Test:** `TestRetiredWriteQuorumConfirmsNoMap`.

## simulator-22: a write succeeds after a recovery that gave it up

- **The case.** A writer has q-1 acknowledgements when its clock stops. Those disks are lost. Server S stores the value and replies. The administrator runs `recover` and ignores S. The writer resumes, and reports success.
- **The twin.** The same pause, without a lost disk or a recovery.
- **Same inputs.** S knows nothing of the loss when it replies, so the writer has the same replies and clock readings. `recover` reaches neither a copy nor the writer.
- **Refusing both** refuses every write, since a stopped clock leaves no trace. Further rounds do not help: the pause can follow the last one. One was built, and [failed for that reason](bugs/late-store-completes-after-a-loss.md).
  For clients and the administrator, the case equals a write that was acknowledged just before all its holders were lost or ignored.
- **Test:** `TestIgnoredServerCompletesNoWriteAfterALoss`.

## gateway-13: a proxy rewrites the path

- **The case.** A proxy that is configured to decode and normalize paths turns the key `a/../b` into `b`. The caller sends no `Maskstore-Key`.
- **The twin.** A request for `b`, which has the same bytes.
- **Refusing both** means requiring `Maskstore-Key` on every request. The gateway [refuses only unencoded slashes](bugs/proxy-normalizes-key.md) from an evident proxy,
  which reveals a decoding one at its first key with a slash. A proxy that alters requests is a faulty part of the caller, and callers are trusted.
- **Refusing such keys at creation** does not help: the gateway receives a write of `a//b` as one of `a/b`, and cannot refuse what it does not see. Requiring the header does help, but breaks every program that follows the manual of 0.6.0, also without a proxy.
- **Test:** `TestKeyThatAProxyNormalizedIsNotAbsent`.

## KB14: an old export with later dates

- **The case.** A source delivers an old state of an order, dated after the export that stopped it. Its `meta.versionId` is absent or no lower integer, or its `meta.lastUpdated` is later too.
- **The twin.** The order was resumed. The files, the manifest and all dates are equal.
- **Refusing both** refuses every return to an earlier state, so a resumed prescription would stay stopped in the chart. The source is the only authority on the order of its own changes.
- **Test:** `TestKnownBugLateAndMisdatedExportLooksNew`.

## KB12: an edit that only removes a trailing zero

- **The case.** A clinician changes `0.50` to `0.5` in an imported entry, with a write of the whole list or resource. A patch of that number is noticed. The source's next change replaces the entry without a conflict.
- **The twin.** A JavaScript client parses the list and saves it, for an edit of another entry. It stores the same bytes for this one.
- **Refusing both** withholds the source's changes, such as a stopped order, from every such entry in every list that a JavaScript client has saved. The number's value is the same in both.
- **Test:** `TestKnownBugRemovedPrecisionIsNoEdit`.

## KB15: a removal from a list of release 0.1.0, of which no trace remains

- **The case.** Release 0.1.0 imported a list, and kept no ledger. A client removed an entry with a blind write. The lists moved to a new cluster without any value of that release, through an earlier release's restore or together with another import's ledger. The first import adds the entry again.
- **The twin.** Clients wrote the same lists into a new cluster, and the source is imported for the first time. The map, the records and the export are equal.
- **Refusing both** withholds a source's first import from every list that a client has written. In the case itself, the chart gains an entry that the source still asserts.
- **Test:** `TestKnownBugOnlyListOfTheFirstReleaseGetsARemovedEntryBack`.

## Not a fault: KB32

The code that restricts secret files on Windows has run only under Wine. No failure is known, so the manual lists it with the untested platforms.
