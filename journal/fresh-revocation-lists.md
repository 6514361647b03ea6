# A party that serves or votes first gets the current revocation list

**Problem.** `cert revoke` confirms the list only with the servers. Archives and short commands learned it later or never (0.6 access-2, cluster-3).

**Rule.** Before an archive answers a request, and before a client's first operation, it exchanges lists with one group and waits for x answers.
A successful `cert revoke` has reached every valid server, and a quarantine a write quorum of each group. So x answers include a correct one with the list. `internal/coordinator/revocations.go` has both uses.

An archive asks a group that has just answered it, and refuses without those answers. It counts [only active servers](bugs/archive-trusts-the-lists-of-wiped-servers.md). `cert revoke` fails if x members of a group are revoked, because they could supply them.
A client waits for half of its timeout, and then starts the operation, which retries and reports the better error. Such an operation succeeds only if a refresh follows it, and brings no new list.

**What failed.** The first version let that operation vote with the old list, on the assumption that it would fail too. A tester ended an outage in between, and got a forgery in 36 of 36 reads (s1access-4).

| Option | Why not |
|---|---|
| `cert revoke` also sends the list to the agents | A stopped agent would fail every revocation, and one that `admin.toml` omits would be missed. |
| An archive's list is valid for some seconds | It leaves a window, and needs a clock. |
| A command polls if its saved last poll is a minute old | It needs a wall clock and a writable state directory, and saves the round trip only for frequent commands. |
| Every reply carries the list's version | It changes the hot path and the wire format. It would save the round trip, and remains possible. |
