# Grouping and validating a FHIR export

## Problem

One patient's lines are scattered over an export that can be 100 times larger than memory, and a list
with one line missing looks complete to a clinician.

## Grouping

| Option | Verdict |
|---|---|
| A map in memory | 2 GB of values for a million records, against a limit of 512 MiB. Rejected. |
| An index of file offsets | Grows with the input, and cannot seek in gzip or a pipe. Rejected. |
| Hash partitions on disk | Needs the input size in advance, which gzip hides. Rejected. |
| External merge sort: 32 MiB runs, at most 128 in a merge | Memory does not depend on the input, and the sort order gives deterministic Bundles and adjacent duplicates. Chosen. |

Only the last was built. Runs hold patient data, so each is an age stream under its own throwaway key, and
is unlinked as soon as it is open. The backup format uses the same library; a chunked AEAD stream of my own
would have been more code to get wrong.

## Validation

The patient of a line that does not parse is unknown, so skipping it can shorten any list. Import therefore
writes nothing until all input has passed, and has no option to skip bad lines. Oversized Bundles and
conflicting ids appear only after grouping, which costs a second pass over the runs.

`encoding/json` matches member names without regard to case, keeps the last of two `patient` members and
accepts invalid UTF-8. The importer could then file a resource under another patient than a reader sees in it.
The json/v2 module refuses the last two and matches names exactly.

## What testing changed

I ran 48 re-saved forms of a sample file through the dry run. CRLF, mixed line ends and blank lines
gave the same checksum, and forms that change a value's bytes changed it, as they must. (Byte order marks and
UTF-16 are covered by the package's tests.) Two results were wrong:

- An empty file passed as "0 resources". Among other files, a failed download would have shortened lists silently. It is now refused.
- A file with CR line ends failed with "invalid character after top-level value". The message now names the expected line ends.

The first line reader used `bufio.Scanner`, which returns the incomplete last line of a truncated gzip
stream as a token. It now uses `ReadSlice`, which returns the complete lines and then the error.

## Speed

The target is 20,000 records/s for a million records, in 512 MiB. Every run shared the machine with other work.

The first version sorted, encrypted and merged runs on one core. It imported 14,500 records/s in 182 MiB at a
load average of 55, and its dry run alone took 30 s of the 50 allowed. I had expected the cluster to be the only limit.

300,000 records into a new cluster, each change on top of the last, in turn, at load averages of about 28, 40 and 50:

| Version | Seconds | Importer's CPU seconds | Peak MiB |
|---|---|---|---|
| One core for the runs | 18.1, 20.0, 19.5 | 73, 70, 71 | 155 |
| Three run writers; each run decrypted one block ahead | 12.4, 17.4, 21.1 | 69, 73, 70 | 195 |
| `GOGC=800` under a 320 MiB limit | 11.5, 16.3, 21.3 | 56, 56, 52 | 317 |
| 512 records in flight instead of 256 | 14.1, 13.3, 21.8 | 52, 58, 52 | 319 |

The first change saves time only when cores are free, and the second a fifth of the CPU. The third shows no gain
on loopback. It stays because a real import is limited to that many records per round trip between sites.

The million then imported at 22,000 a second. A re-run, which sends the same Stores and a read on top but writes
nothing, reached 34,900. So the likely limit is the nine servers' 19 GB of writes to one shared disk.
