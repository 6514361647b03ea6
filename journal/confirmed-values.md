# Calls that confirm a value

**Decision:** an `Update` whose function returns an error runs an empty ballot before it returns that error.

## The problem

A write that reached a minority stays pending, and any later ballot may adopt it. Only a chosen version in a higher ballot excludes it for good.
The FHIR API, import and applications all end an `Update` with an error if the record needs no change, and then report success
([the bug](bugs/failed-write-replaces-a-confirmed-value.md)).

## Options

| Option | Against |
|---|---|
| A sentinel error that means "unchanged" | Each caller must know it. Four callers in this repository had their own, and the Go client's users have theirs. |
| An empty ballot only if a page lists a higher version | The failed write may be on members that have not answered, or still in the network. |
| **An empty ballot after every error of the function** | A refusal, such as a FHIR 412, costs a Store. |

An error that wraps `ErrUnavailable` is exempt. The gateway returns one when it lacks memory, and a Store would add to its load.
A false condition and a refused patch are exempt too, because they are reads: no caller has been told that its value is stored.

A path that decides by a plain read must call `FenceRecord` first.
