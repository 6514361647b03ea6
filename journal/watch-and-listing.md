# Watches, listings, and reads without a value

In a trial of 0.4.0, nobody could list a chart or wait for a change, and each 304 of a 951 KB list moved 1 MB from the servers.

## Polling or pushing

| Option | Result |
|---|---|
| Servers push changes | Not built. A liar can withhold a notification, so a client would need b+1 subscriptions, their renewal after restarts and map changes, and a poll as well to notice an outage. |
| **The client polls the version every 2 s** | No server state and no new message. 2,048 watches raised another caller's p99 from 2.3–2.4 ms to 2.1–2.9 ms, which is within the noise. |

Each watch has a random phase. The reads of watches have their own memory class, because 2,048 stalled reads exceed the 1,100 that fit in `small_operation`.
Watches of one record do not share their reads. That would save requests, but each must still check its own token.
The worst case is 2,048 watches of one 4 MiB record. In one run on four shared cores, delivering its change to all took 13 s, and the gateway peaked at 368 MiB.

## What a version does not say

The tombstone flag, the incomplete mark and the writer are inside the ciphertext, and the digest covers all of it. So a vote on the version cannot answer a HEAD.

| Option | Result |
|---|---|
| Answer 304 whenever the version matches | Wrong. The ETag of a DELETE, or of a patch to an incomplete list, would get 304 instead of 404 or 409. |
| Put the flags in the ETag | Changes every caller's ETags, and does nothing for HEAD. |
| Encrypt a header separately | The only way to avoid the first transfer too. It needs a new envelope and a second digest in each version. Not built. |
| **Cache the metadata by version** | An entry cannot be wrong, because the version contains the digest. A 304 of 1 MB takes 1.1 ms, against 5.4 ms for the GET that it used to cost. A changed record takes two reads instead of one. |

The cache omits records without a value, so the 50 or more absent keys of each chart do not evict useful entries.

## A wrong guess

`ReadOptions.OmitsValue` existed for proposers, and seemed to need no change. But before the activation of ballots such a read never fetched the value for a write-back, so it
stalled behind a crashed writer until another host completed the write. 300 simulated seeds did not show that; reading the code did. `TestReadThatOmitsTheValueFetchesItOnlyForAWriteBack` covers it.

## Listing

An index of keys would need a transaction with each creation. A chart therefore costs 69 reads, which take 1.2 ms in Go on loopback, and a prefix shares export's scan.
A token that covers only part of a chart gets 403. Listing the allowed part would look like the whole chart, and naming the rest as gaps would audit 68 refusals for each call.
