# Compressing values before encryption

## Problem

Real records are FHIR JSON, and ciphertext does not compress. The median allergy list of the samples has 4.4 KB, which is four datagrams from each of three members.
A patch of a 1 MB list sends the whole list to ten servers.

## Options

The data are the lists of the SMART sample bulk datasets, which Synthea generated, with one Bundle for each patient as import writes it. Times are for the median allergy list, on one core.

| Codec | Median of 53 allergy lists (4,363 bytes) | All allergy lists | All 13 prescription lists | Compress | Decompress | Compress 2 KB of random bytes |
|---|---|---|---|---|---|---|
| S2 | 1,270 | 23% | 15% | 5 µs | 2 µs | 1 µs |
| Zstandard, fastest | 947 | 17% | 10% | 18 µs | 10 µs | 3 µs |
| Zstandard, default | 926 | 17% | 10% | 16 µs | 8 µs | 4 µs |
| Deflate | 898 | 16% | 10% | 41 µs | 11 µs | 82 µs |

Zstandard brings the median list into one datagram, which S2 does not. Its fastest level has the smallest tables. A shared dictionary was not tried: it would become a stored format that must never change.

## Decision

A client compresses a value that starts like JSON and has at least 512 bytes, if that halves it. It tries 16 KB of a large value first, so an attachment in base64 costs little.
The first threshold was a third. That also compressed the benchmarks' lists of random text, and so would have shown a gain that real attachments do not have.

`BenchmarkAccessPaths` on loopback, in three alternated runs, with the lowest and highest median in milliseconds:

| Through Go | Before | After |
|---|---|---|
| get, list of 1 MB | 4.9 to 5.8 | 1.9 to 2.5 |
| put, 1 MB | 18.6 to 18.8 | 7.9 to 9.2 |
| conditional put, 1 MB | 22 to 24 | 9.4 to 10.3 |
| patch, 1 MB | 29 to 31 | 17 to 20 |
| get, list of 70 KB | 0.56 to 0.69 | 0.36 to 0.70 |
| put, 70 KB | 2.8 to 3.6 | 2.2 to 4.0 |

Below 1 MB, loopback shows no gain and no loss. The gain there is in bytes, on links and disks. It was not timed on a slow link.

## What sizes reveal

Servers used to see each value's exact size, from which they can tell the lengths of an added drug's name and code. A compressed size also depends on how much of the text repeats.
The client therefore pads it to four significant bits, and to a multiple of 64 bytes, which costs about 5% on average.
Padding does not stop an adaptive attacker, who can move a size to a boundary. That needs a breached server and many chosen writes into the same record, and a writer may read that record anyway. [The manual](../docs/security.md#encryption) states the remaining case.

## Upgrade and memory

Release 0.5.0 reads envelope format 3 and does not write it, so the next upgrade needs no further activation.
A frame states its size, and a gateway reserves that much before it decompresses. Otherwise a stored value of a few kilobytes could take 4 MiB outside its limits.

## What remains

The worst gap between the interfaces is the command, at 16 ms for a small `get` against 0.3 ms in Go. `maskstore --version` takes 12.8 ms of that. [The earlier analysis](command-latency.md) still holds.
A patch still sends the whole value. A gateway's first HEAD or 304 of a version still transfers it once.
