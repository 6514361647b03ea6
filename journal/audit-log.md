# The gateway's audit log

## Problem

The Exchange must be able to say which program read or changed which record. The log must not become a second copy of the patient data,
and a full disk forces a choice between an unrecorded access and a refused one.

## What an entry names

| Option | Result |
|---|---|
| The key | Readable, but keys contain patient identifiers, and logs are shipped to systems with weaker access control. |
| A plain hash of the key | Patient numbers can be enumerated, so the hash hides nothing. |
| **The record ID** | An HMAC under the cluster's secret. `inspect KEY` gives the ID to search for, and the servers and repair agents use the same one. The cost: going from an entry to a patient needs the list of keys. |

One shared token would make `client` meaningless, so the token file takes a name beside each token.

## When the log cannot be written

| Option | Result |
|---|---|
| Serve, and count the failure | Clinicians keep access, but there are disclosures that nobody can account for. |
| **Refuse** | 503 `audit_log_unavailable`, a failing `/readyz` and a critical alert. It affects one gateway, and it resumes by itself. |

A read is logged before its result is released, also if the result is "not found". A write cannot be undone, so it gets a `started` entry first. If only its
second entry fails, the caller still gets the true result: a 503 would claim that the write had no effect.

Refusing has two consequences that I missed at first:
- Logging requests with a wrong token would let anyone fill the disk and stop the gateway. Those are only counted.
- A load balancer sends nothing to a gateway that is not ready, so no request would ever show that the disk has space again. `/readyz` retries with a `resume` entry.

## Durability

Appending 220 bytes, three rounds of 500, on a busy 32-core AMD EPYC virtual machine:

| | Median | p99 |
|---|---|---|
| `write` | 0.9 to 1.1 µs | 4 to 7 µs |
| `write` and `fsync` | 180 to 240 µs | 1.6 to 3.4 ms |

A read through the gateway takes about 1 ms there, so an fsync for each entry would put the workstation's disk into the read p99, and a desktop disk is slower than this one.
The gateway writes each entry before it responds and syncs once a second. A crash of the process loses nothing; a power loss can lose a second of entries.
