# Every fix and cost of release 0.4.0

The changelog summarizes this release. These are its full lists, which name each fix and each cost as of that release.

## Fixed: lost writes and wrong answers

- A read error of a disk could truncate the log, or make the server discard intact records.
- Servers that restarted together from old disks served old data. Repair agents now remember each disk's position.
- A failed blind write could be completed late and erase later conditional writes. A repeated creation could revive a deleted record.
- A failed conditional write stayed pending until the record's next edit executed it. Repair agents now complete it.
- A call that outlasted `settle` or `recover` could apply twice, report a false result or replace later edits. It now returns `ErrOutcomeUnknown`.
- The choice of a failed `settle` could return after the rerun, and `settle` could overwrite a write that was acknowledged while it ran. It no longer depends on the wall clock.
- `recover` offered `--ignore` for correct servers, and a data directory that had missed it could bring back dropped versions. Lost records read as absent until they were restored.
- `cluster apply` and `cluster reconcile` could leave replaced hosts serving stale reads, or let former members delete the last copies of a record.
- A restore could be reverted by an interrupted conditional write, replace newer values, or order backups by a wrong clock. Export could use an outdated map, or skip the deletions of `settle`.
- Import could put another person's data into a chart, or let old data replace new data. Corrected patient maps, moved entries, colliding IDs and restored ledgers could leave a wrong chart with exit code 0.
- `import undo`, `--keep-stored` and `--take-source` changed more or less than they named. A Medication could differ between lists, or be missing.
- The gateway started a write after its caller had disconnected, which erased later writes. A power loss could lose audit entries.
- A patch's `test` lost track of a moved value, and array indexes with leading zeros were accepted.
- `get --version-file` could leave an outdated version. A command exited with 0 although its standard output could not be written.
- A client, agent or command whose clock stood still, as in a paused virtual machine, counted acknowledgements of lost disks.
- `recover` and `settle` took restarted servers for proof, and ignored original disks that returned. An old, empty or foreign backup ended a recovery's suspension.
- A client with an old map believed retired servers at a majority of the sites. It now also needs a repair agent, or a write quorum of the record's group.
- A repeated PUT or DELETE with `Maskstore-Request-Id` takes effect once even without an `ETag`. `Maskstore-Key` reveals a path that a proxy has changed.
- While a patient's identity is disputed, import changes nothing in that chart. Neither `--keep-stored`, a client's edit nor a restore ends the dispute. After an interrupted import, a dry run lists exactly what the next one does.
- A crash around `copytruncate` lost audit entries. An entry that reaches the log after its request was refused is now followed by one with `corrects`.
- `settle` and `recover` gave up versions that servers could not read at that moment. They now need `--discard-unreadable` for that.
- `cluster apply` caught up members from old disks, and deleted a departing member's disk that had returned during a recovery.
- A deletion that `settle` made without its key now applies through the backups of other clusters, and under `--prefix`.
- After `recover`, an outdated or incomplete backup could end the suspension. A refused read could stay in the audit log as `ok`.
- A segment from before a `recover` revived dropped versions, also after a rollback to 0.3.0. A foreign backup's values were served after the cluster's own backup had ended the suspension.
- A client's bare Patient admitted another person's resources. `--take-source` could move a resource into a disputed chart, leave it in none, or erase a client's later `extension`.
- After `recover`, a conditional write that expected a lost import of release 0.1.0 could take effect.
- A partial `recover`, a `settle` or a partial catch-up, followed by a restart, hid an old disk from the agents.
- A server that had refused a recovery's map still acknowledged writes under an older one. A client whose clock stood still during `recover` suspected a correct server.
- After lost disks, `restore` kept a conditional write that had lost to the backup's value. `settle --delete` can now reject an interrupted creation.
- One start with a full audit disk let `copytruncate` lose entries later.
- After `recover`, a conditional write that had got a conflict could take effect. Restoring an older backup could make the latest one keep a stale value.
- The curl example accepted a truncated batch.
- `--take-source` changed disputed charts, and made moves that a later map contradicted. A bare, nameless or former Patient escaped the check for another person. Undo did not restore an empty value.
- After a foreign restore, the advice reverted surviving writes, and a selective one did not keep the suspension. `restore` skipped an undecryptable record that a deletion without a key might cover.
- After lost disks, `settle` erased a list's import marks, so that later imports kept a removed allergy or added one again.
- An export that removed a disputed Patient, and `--take-source` after a corrected map, could fill the wrong chart. `--take-source` of `not-a-bundle` could store an empty list, and its undo could hide a moved entry.
- A restore kept a stale value that `settle` had chosen, and a source's stale state after `restore --key`.
- The gateway lost audit entries if its spool was unreadable or removed, or after two rotations with a restart.

## Fixed: keys and access

- A revocation could be undone by a restored admin directory, or miss renewals. Hosts now keep the union of all lists, which revoke keys, IDs and sites.
- `cluster quarantine` and `cert revoke` could report success before the revocation was in force. A full disk kept a server from applying one.
- `key add`, `key activate` and `bundle` accepted secrets that lacked a key, and export could encrypt under a replaced key.
- The gateway kept accepting a revoked token on an open request, or after an invalid line in the token file.
- A restored memory image could repeat datagram nonces, and a step of a server's clock could revive a request.
- A restarted server served a revoked administrator before it had the list. An ID or site that was revoked under a fast clock got no new certificate.
- On Windows, new secret files admit only their account, SYSTEM and the administrators. That code has run only under Wine.
- Agents, `recover`, `settle` and `cluster apply` activate no upgraded server that lacks a confirmed revocation.
- `recover` activated servers without a revocation whose list took over 3 s to download.

## Fixed: outages

- With three full disks, each refused write made its record unreadable. A disk without free inodes stopped its server.
- A client could refuse its own calls for minutes after a pause, on a longer route or near the cluster's capacity. One client on a slow link made idle servers refuse others.
- On slow links, writes were aborted although they progressed, and catch-ups, imports, exports and restores did not finish.
- A client failed for a minute behind a new firewall for UDP. Silent servers used up its dials, and a dead connection made large writes time out.
- Undecided records delayed the catch-up of their partitions, and `cluster apply` could hang while it replaced full disks.
- A damaged state file stopped a client or a repair agent.
- `status` and `/readyz` missed a stalled sync, and `status` could name healthy servers.
- Patches, stalled connections, paused servers or a blocked audit log took the gateway past 512 MiB. `restore --dry-run` kept its whole list in memory.
- No write was acknowledged at a round trip above 2 s.
- Repair agents restore the service after a killed `cluster reconcile`. A server retries unreadable manifests for 5 minutes, and a new map needs no free inode.
- A liar's repeated refills run at 1,000 records a second. One client holds at most half of a server's queue of waiting writers.
- On Linux, a connection that dies during a large write is replaced after about 5 s. Slow uploads delayed a gateway's large reads.
- Catch-ups, `restore`, `recover` and `cluster apply` ignored the summaries of slow members that they needed.
- A blocked state directory made `Open`, `Close` and `/readyz` hang.
- Writers beyond the limit of a record's queue contended with the one that had the turn. A patch of a long array ignored its deadline.
- Callers that sent the same removal at once changed the winner's version.
- A slow upload survives repeated outages, and replaces a connection that died in one. Small reads overtake their client's large uploads.
- After `recover`, a server with over 4,096 pending versions of a record never caught up. A client dials untried servers before those whose dials have failed.
- `recover` took a record with over 4,096 pending versions for lost data, and named slow servers as restarted or silent. A former member's restart during a suspension left an edited record for `settle`.
- After a burst, a slow collector of the audit pipe made the gateway refuse every request, and SIGTERM dropped retained entries.
- Malformed batches, long lists of ETags, and small patches beside large values exhausted the gateway's memory. A rebooted client downloads a large revocation list from one site first.
- Any update of a confirmed Patient opened `other-person` again. A confirmation now lasts while both Patients keep their name and birth date.
- Bursts of header fields, waiting batches, HTTPS uploads, abandoned uploads and repeated short runs exhausted the gateway's memory.
- After a failed download of a revocation list, `recover` advised ignoring correct servers and counted inactive partitions as recovered, and `settle` hid the cause.

## Costs

- The first round of every write waits for q replies instead of x, and a blind write sends three more requests at n=10.
- The gateway syncs its audit log once for a read and twice for a write, and answers 503 while it cannot.
- `settle` and `recover` sign epochs, so they need the authority's key and a write quorum of every group. A record is unavailable while `settle` writes it, and after a failed run until the rerun.
- Old disks at two or more sites count as lost, so a group that is restored from snapshots needs `recover`.
- Restoring a newer backup over an older one writes every record, which lengthens the outage of a move.
- `key add` needs a write quorum of every group. `cluster inventory`, `bundle client` and `bundle gateway` need half of every group of ten.
- While under half of some group answers, hosts of 0.3.0 get only the first revocation. Repeat the others afterwards.
- In a lasting outage, a client dials four times a minute instead of once.
- A write that a repair agent's request overtakes takes a third round trip, and a workstation's read during a write usually a second. At 2 to 30 ms, [the write p99](bugs/stopped-clock-counts-lost-copies.md) rose from 55 to 80 ms, and a hot record's read p99 from 45 to 60 ms.
- A client's first call after an installation, a reboot or a day without contact waits for a majority of the sites, and for up to 0.5 s for the agents. Without an agent it needs 8 of the record's 10 servers.
- An unconditional PUT with a request ID is a conditional write of 9 to 16 round trips, and its repetition may return `ETag: "replaced"`. The gateway also syncs recent audit entries in `state_directory`.
- A disk refuses new data up to 64 MiB earlier.
- `restore` and `recover` end a recovery's suspension only if every member answers or is ignored.
- If all its requests for a value of 6 to 128 KiB are lost, an idle client asks again after 3 s instead of 1 s.
- While a recovery suspends partitions, `cluster apply` changes only addresses, so even the removal of a quarantined site waits.
- A contended patch that would not apply twice, or has a `copy`, takes one more read, and waits for up to ten round trips, or about 1 s.
- A patch's tests read at most 16 MiB, and a batch ends after 250 ms. A `change` of over 5 s loses its turn. A crashed call's ticket can last twice as long as its large write.
- A writer beyond its certificate's share of a queue has no place in the order of arrival. A record's pending versions take at most 256 MiB.
- The gateway has [further limits](../docs/gateway.md#limits) on uploads, headers and growing records. A write with a request ID and no `ETag` can take 1.5 timeouts. `/readyz` and `CheckHealth` need a confirmed map.
- A rejected cookie can cause a dial every 2 s while no member answers. A dominant client is throttled only if others confirm the delay.
- Anti-entropy completes no failed write that would replace an edit.
- A cluster that has restored a deletion without a key stores the old cluster's record ID secret, encrypted, and carries the deletion in its backups. Restoring one needs `admin.toml`, and reads the target up to twice.
- A data directory that has missed a lossy `recover` must be emptied by an operator. A departing member that is down keeps that suspension until it starts or is ignored.
- `cluster apply` needs a running agent if a group has fewer than x active members. After a failed `cluster reconcile`, `status` and map changes fail until the rerun.
- The revocation list also has each host's key and ID. After about 32,000 hosts it needs `cert revoke --compress-list`, a permanent form that 0.3.0 cannot read.
- `Close` waits 10 s for a blocked state directory, and then omits its save. During a large upload, a read above 64 KiB takes one more round.
- A move into a disputed chart cannot be resolved until that dispute ends. A Patient with a new source ID needs two confirmations. `import undo` refuses a confirmation whose Patient a later run has imported.
- A server refuses to start on a returned disk with a bundle from after the recovery's suspension.
- A server whose revocation list has forked may start its catch-up 10 s later. If the lists are too large to merge, it stays inactive until `cert revoke` is repeated.
- Once another cluster's restore has begun after `recover`, only `--accept-data-loss` ends the suspension.
- A server that is restored from a memory image, and a former host that still runs, count among the b faults.
- `status` exits with 0 if each server has an agent that reaches it and x+1 members, even if no agent reaches all.
- The first import source needs a patient map only if most of 32 sampled patients differ. Fewer are `patient-replaced` conflicts.
- A peer counts as stalled below 16 KiB in 30 s, instead of 128 KiB.
- `recover` waits up to 3 s for each slow server that it does not ignore.
- A restarted server that no agent has accepted refuses writes while it cannot save its manifest.
- `cluster apply` refuses a new server whose disk is full or has failed, and a replacement that would leave a group without a write quorum.
- After an earlier recovery, `recover` can leave a record for `settle` although b+1 servers hold its highest version. It refuses a partition with over 262,144 undecided records.
- A gateway's small read waits while 32 MiB of values await the audit log. At shutdown the gateway waits for a slow reader of its audit pipe, and exits with 1 if that stalls.
- `Close` waits for a handshake only to deliver a write, and for 100 ms and four round trips instead of 1 s.
- A false commit is reported only within one generation. After three copies of a partition within an hour, even a correct server is refilled at 1,000 records a second.
- A catch-up waits for sources that have the target's revocation list. A rebooted client with a list above 64 KiB takes one more round trip, and up to 5 s more if the first server stalls.
- After a `recover` that may lose writes, each conditional write that was in progress on the survivors needs `settle`, which marks it as `proposal` and offers the current value too.
- Under `ulimit -d`, the gateway limits its heap to half of that limit. Garbage collection then took 14 to 18% of its CPU time under a mixed load, instead of 10%.
- `cert revoke --compress-list` revokes nothing unless every server and repair agent that it does not revoke shows within `--timeout` that it runs a release after 0.3.0.
- A server that withholds its revocation list blocks `recover` until it is ignored. One that sends it slowly can delay `recover` or `settle` by about 5 minutes.
- After a read error or a rotation, a gateway's start can repeat audit entries with the same `id`. New requests can wait during a burst of headers.
