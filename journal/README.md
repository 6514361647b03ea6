# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed.
An entry describes the code at the time of its decision. [The manual](../README.md#manual) describes the current code.

[bugs/](bugs) has one file for each bug, with its symptom, cause, fix and failed attempts. `grep -rl ID journal` finds a bug by its ID.

## Reads and writes

- [Quorum sizing](quorum-sizing.md)
- [The read rule](read-rule.md)
- [The downtime read](downtime-read.md)
- [Pages, follow-ups and the read's decision](bounded-reads.md)
- [Write-back and Commit](write-back.md)
- [The timestamp rule](timestamp-rule.md)
- [Whom a read asks, and for which value](request-plan.md)
- [Removing abandoned writes](abandoned-writes.md)
- [Replies that outlive a recovery](expiring-evidence.md)
- [Clocks of paused virtual machines](paused-machines.md)
- [Paxos on the record itself](ballots.md)
- [Ballots on the servers and on the wire](ballots-on-servers.md)
- [Terms and floors](terms-and-floors.md)
- [The writers' queue under ballots](queue-under-ballots.md)
- [Whether ballots slow the reads of a hot record](read-latency-under-ballots.md)
- [Retaining request IDs for 15 minutes at any rate](retained-request-ids.md)
- [The cost of the longer version](version-cost.md)
- [The text of a version](version-text.md)
- [Patches](patches.md)
- [Conditional writes](conditional-writes.md) (**superseded** by [ballots.md](ballots.md))
- [Wrong answers that no rule can prevent](fault-model-limits.md)
- [What a read costs while its record is written continuously](hot-record-reads.md)
- [Calls that confirm a value](confirmed-values.md)
- [Every version has a successor](replaceable-versions.md)
- [Spellings of one request](request-spellings.md)
- [Time and order from the servers' clocks](server-clocks.md)
- [Ages of request IDs from the servers' uptimes](request-ages.md)
- [Request IDs: expiry by held serials, and chunks](request-chunks.md)

## Client and transport

- [A client core that the simulator can run](client-engine.md)
- [Batching and sharing in the client](client-batching.md)
- [A client that does less in trouble](client-redesign.md)
- [Each timer and threshold of the client](client-thresholds.md)
- [Overload and adaptive liars, on the client's side](client-overload.md)
- [Overload control](overload-control.md)
- [Overload control for the whole fleet](fleet-overload-control.md)
- [Failed operations before and after the fixes of the client's outages](overload-after-the-outage-fixes.md)
- [One outcome for each error](error-outcomes.md)
- [Connections](connections.md)
- [Authenticated datagrams](datagrams.md)
- [Authenticating a whole message](message-authentication.md)
- [Cookies that last 16 days](cookie-lifetime.md)
- [TLS handshake](tls-handshake.md)
- [Handshake storms with 40,000 workstations](handshake-storms.md)
- [Large values on slow links](large-values-on-slow-links.md)
- [Wire changes without an outage](wire-revisions.md)
- [Latency of a hot record](latency-of-a-hot-record.md)
- [Recovery of a hot record](recovery-of-a-hot-record.md)
- [The queue of a hot record](hot-record-queue.md)
- [Tuning hot reads on separate machines](wide-area-tuning.md)
- [The client's cost at the peak](flat-first-round.md)
- [A saturated client works in rounds](client-rounds.md)
- [Fewer packets for workstations](workstation-packets.md)
- [Lost datagrams caused handshakes, which caused more loss](loss-and-handshakes.md)
- [One budget for the memory that no caller has reserved](abandoned-transfers.md)
- [Frames beyond a server's memory budgets wait on its disk](transfer-spool.md)
- [A host bounds its concurrent downloads of a revocation list](list-downloads.md)

## Servers and storage

- [Storage engine: Pebble or a log](storage-engine.md)
- [Compaction that stays within its reserve](compaction-reserve.md)
- [Reads from a slow disk, and when a disk counts as failed](slow-disks.md)
- [The cost of a request in the replica](replica-executor.md)
- [The main job after the first changes of 0.8.0](main-job-0.8-first-runs.md)
- [Lost blocks, replaced files and full disks](storage-faults.md)
- [Activating a new cluster, and repeating an operator's steps](activation.md)
- [Daemons and their environment](daemon-environment.md)
- [Assumptions about Linux and its file systems](operating-system-assumptions.md)
- [Reinstating a replaced directory](reinstated-directories.md)
- [One state machine for a partition, and one message for each command](partition-lifecycle.md)
- [A faster replay at the start](replay-speed.md)
- [The server's CPU time and capacity](server-speed.md)
- [The peak of one machine](peak-throughput.md)
- [Writes at overloaded servers](overloaded-servers.md)

## Repair and recovery

- [Catch-up: structure and source rules](catch-up.md)
- [A catch-up that costs in proportion to what differs](catch-up-cost.md) (**superseded** by [catch-up-sketches.md](catch-up-sketches.md))
- [How repair agents divide the work](agents-divide-the-work.md)
- [A restarted server admits an agent on other servers' endorsements](agent-endorsements.md)
- [What a server that keeps losing its disk may cost](refill-priority.md)
- [Detection without false accusations](detection.md)
- [Is there a safe rule that leaves no record undecided?](undecided-records.md)
- [Unstable versions in repair](unstable-versions-in-repair.md)
- [Stalls, and recovery from the surviving copies](recovery-from-survivors.md)
- [Settling by the administrator's choice](settle-by-choice.md)
- [Settling an ID that may be an auxiliary register](settle-and-auxiliary-registers.md) (**superseded** by [ballots.md](ballots.md))
- [Generations, suspensions and minimum epochs](generations.md)
- [A membership change that overlaps a recovery](copy-ahead-after-recovery.md)
- [Bulk copies](bulk-copies.md)
- [Sketches: a catch-up that costs what was missed](catch-up-sketches.md)
- [Agents share disk positions through the servers](shared-positions.md)
- [Ordering a directory that no entry names](directory-order.md)
- [Servers keep traces of the writes that they miss](missed-writes.md)
- [The divided archive](divided-archive.md)
- [The change feed](change-feed.md)
- [A publication skips a host by its receipt](fleet-receipts.md)
- [No failure of an archive ends repair](archive-failures.md)

## Membership and security

- [Placement](placement.md)
- [Membership change](membership.md)
- [The vote on maps](map-vote.md)
- [Self-healing](self-healing.md), which is built but not switched on
- [Two maps of one epoch, and the value key in the map](map-forks.md)
- [A revoked server that is off counts toward every fence](stopped-members.md)
- [Trust anchor, host state and revocation](trust-and-revocation.md)
- [A revoked name stays revoked](permanent-revocation.md)
- [An index of the issued certificates](certificate-index.md)
- [Renewals and keys through the cluster](fleet-updates.md)
- [Token scopes](token-scopes.md)
- [A source belongs to a site](source-sites.md)
- [A party that serves or votes first gets the current revocation list](fresh-revocation-lists.md)
- [An erasure is a signed, final tombstone](final-erasure.md)
- [A chart's person never changes](fixed-person.md)
- [The list of erasures is the authority for every reader](erasure-digest.md)
- [What follows an erasure](erasure-order.md)
- [A revert of a whole chart](revert-of-a-chart.md)
- [A chart's history withholds a patient who has left it](departures.md)
- [What history and revert may conclude](history-evidence.md)
- [Which limits of erasure, history and revert are necessary](history-limits.md)

## Gateway and interfaces

- [No false "not found" over HTTP](http-errors.md)
- [Assumptions about HTTP, TLS and systemd](http-assumptions.md)
- [The gateway's limits and readiness](gateway-limits.md)
- [The gateway's audit log](audit-log.md)
- [A FHIR API over the lists](fhir-api.md)
- [Watches, listings, and reads without a value](watch-and-listing.md)
- [Latency of the gateway and the command line](command-latency.md)
- [Rare cases that the manual omits](rare-cases.md)
- [Rare cases of patients' identities](rare-import-identities.md)
- [Rare cases of export and restore](rare-backup-cases.md)
- [Rare cases of import's input](rare-import-input.md)
- [Rare cases of import's conflicts and undo](rare-import-conflicts.md)
- [Defaults that the manual warned against](defaults.md)
- [History from journals in memory, and an archive that votes](history.md)
- [Erasure](erasure.md)
- [Compressing values before encryption](compression.md)
- [Repeated FHIR writes without a request ID](fhir-repetitions.md)
- [One rule resolves references](reference-resolution.md)
- [A dose keeps the Medication that it was written for](medication-versions.md)
- [A second patient joins a chart only on evidence](evidence-of-identity.md)
- [A list is complete only while an export covers it](list-coverage.md), which replaces the next three
- [An empty list is an answer only with proof](exported-types.md)
- [An export of a Group covers only those who were members then](group-membership.md)
- [A patient who joins or returns has a gap unless its export has its history](joining-patients.md)
- [Which entries of a Patient record are a client's](client-persons.md)
- [A list without imported entries needs a source that has its patient](lists-without-imported-entries.md)
- [A person whose entries are in several charts](merged-patients.md)
- [The differences that the twin fuzzer reports](twin-fuzzer-differences.md)

## Import and backup

- [Import binds each patient of a source to a chart](import-bindings.md)
- [Import reads the export's manifest, and refuses what may be missing](import-manifest.md)
- [Only a complete resource replaces one, and an incomplete list cannot be read by accident](incomplete-lists.md)
- [Grouping and validating a FHIR export](import-validation.md)
- [Import fails closed, and can be undone](import-fails-closed.md)
- [Imports that merge by resource](import-merge.md)
- [The speed of an import](import-speed.md)
- [Import and backups are separate packages](import-and-backup-packages.md)
- [Why import does not stamp each statement with a person](import-identity.md) (**superseded** by [import-bindings.md](import-bindings.md))
- [What an import or a restore may replace](import-precedence.md) (**superseded** by [import-merge.md](import-merge.md))
- [The speed of a restore](restore-speed.md)
- [A chart admits a patient only after reading its lists](admission-to-a-chart.md)
- [One bulk command at a time](command-lock.md)
- [A restore marks each list whose person it cannot prove](restored-persons.md)
- [A restore does not combine a chart's states from before and after a departure](vacated-lists.md)
- [A mark that no binding tracks becomes a gap](untracked-marks.md)
- [A Patient names its chart's lists](list-types.md)
- [A chart that keeps an edited Patient](removed-patients.md)
- [A list records its chart's departures and reassignments](binding-marks.md)
- [A list is marked while import withholds a change](withheld-changes.md)

## Releases

- [Fixtures of release 0.2.0, and clients of two releases](release-fixtures.md)
- [Every fix and cost of release 0.4.0](changes-0.4.0.md)
- [Deleting the code for programs before 0.4.0](programs-before-0.4.0.md)
- [Deleting the write protocol of release 0.4.0](deleting-the-old-protocol.md)

## Test methods

- [How the simulator checks, and what it found](simulator.md)
- [Schedules for calls that follow a failed write](failed-write-schedules.md)
- [The production transport in the simulator](client-load-simulation.md)
- [Liars that collude without talking](byzantine-test-servers.md)
- [Checking histories with hundreds of concurrent operations per key](history-checker.md)
- [A load generator that neither hides nor adds latency](load-generator.md)
- [The local cluster](local-cluster.md)
- [Merging histories from many machines](distributed-harness.md)
- [40,000 independent workstations in the harness](independent-workstations.md)
- [Measuring the events that reach every workstation](fleet-event-scenarios.md)
- [Measuring hot records, overload and liars that aim at latency](measuring-overload.md)
- [A fair etcd to compare against](etcd-tuning.md)
- [Tests that depended on the machine's speed](speed-independent-tests.md)
- [Retiring the mutations that only quote source text](retired-mutations.md)
- [Review of the changed fault tests](changed-fault-tests.md)
- [Tests that the deletion of the old protocol and the new catch-up changed](changed-tests-0.6.md)
- [Several load processes on one machine](load-processes.md)
- [A CI that fails only for a reason](dependable-ci.md)

## Measurements

- [Targets](targets.md)
- [The baseline](baseline.md)
- [A hot record, overload and oversized replies on one machine](one-machine-speed.md)
- [Bottlenecks at scale](scale-bottlenecks.md)
- [Operator actions, starts and upgrades under load](fleet-events.md)
- [Figures of earlier releases that the manual used to state](figures-of-earlier-releases.md)
- [Figures of release 0.1.0 on one machine](figures-0.1.0-one-machine.md)
- [Release 0.1.0 on separate machines](figures-0.1.0-scale.md)
- [The contract at 0.2.0](figures-0.2.0-scale.md)
- [Release 0.3.0 on separate machines](figures-0.3.0-scale.md)
- [The runs on one machine that the manual of 0.7.0 stated](figures-0.7.0-one-machine.md)
- [The runs at scale that the manual of 0.7.0 stated](figures-0.7.0-scale.md)
- [The measurements of interfaces and operations that the manual of 0.7.0 stated](figures-0.7.0-operations.md)
- [The campaigns of 0.2.0](simulation-campaigns.md)
- [A third of the sites down](third-of-sites-down.md)
- [Where the time of a request goes](where-the-time-goes.md)

## Reviews and independent checks

- [Promises](promises.md)
- [Testers of release 0.4.0](testers.md)
- [The outages of release 0.4.0, tried again](outages-of-0.4.0.md)
- [The last checks of release 0.6.0](last-checks-0.6.md)
- [The last checks of release 0.7.0](last-checks-0.7.md)
- [A model-run trial of the manual](manual-trial.md)
- [An independent check of the promises](independent-check.md)
- [An independent check of release 0.2.0](independent-check-0.2.md)
- [Independent check of writes in ballots](independent-check-ballots.md)
- [An independent check of the gateway and of access](independent-check-gateway-and-access.md)
- [Independent check of import](independent-check-import.md)
- [A second reading of the safety-relevant changes since 0.2.0](second-reading-0.3.md)
- [Review of the datagram construction](datagram-review.md)
- [Review of Patch](patch-review.md)
- [An independent review of import](import-review.md)
- [The faults of release 0.1.0, checked again](release-faults.md)
- [Faults that operators met in 0.2.0](operational-faults.md)
- [Independent check of the servers, the protocol and repair in release 0.6.0](independent-check-0.6-core.md)
- [Final independent check of release 0.6.0](independent-check-0.6-final.md)
- [The reproductions of earlier bugs, run on release 0.6.0](old-reproductions-0.6.md)
- [Independent check of history, erasure and investigations](independent-check-history.md)
- [Testers of the fixes since cde44df9](testers-0.7.md)
- [Contradictions in the manual of release 0.6.0](contradictions-0.6.md)
