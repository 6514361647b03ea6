# A chart's history withholds a patient who has left it

**Rule.** When a source's patient leaves a chart, import records the next version of each list that this source has written there. Only the administrator reads the earlier values. In the chart's other lists, that holds for [clients' values](bugs/revert-returned-a-clients-entry-about-a-moved-patient.md).

The record is `maskstore/import/departures-HASH`, with a hash of the chart's ID. Import writes it after it has removed the entries, and before it releases the binding, so a repeated command writes it too. `openArchivedVersion` reads it once for each call under `Patient/`.
It names the patients by source and hash. The erasure of such a patient has the archives destroy the withheld values, and removes that name.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where is the boundary kept? | In a record of the chart | A mark in each list's provenance: every write, restore and revert must keep it, and a list whose entries left earlier gets no write. |
| Which later versions are served? | The recorded one, and higher ones with a Commit from its generation or a later one | All higher ones: a failed write can have any ETag. |
| Does the administrator read them? | Yes | No: a breached client could forge the record, and so hide the values that an operator needs. `revert` reports a conflict instead of restoring one. |
| What holds in a cluster that a backup has filled? | Those lists' restored values are withheld. | The versions, which are another cluster's. |

**Cost.** A departure reads the source's ledger once more, and each of its lists in the chart, and writes one record for each chart. A client's history call under `Patient/` reads one more record.
The withheld values include those that were only about the chart's own patient. `content` has the new value `withheld`.

**What failed.** The record at first had the chart's ID in its key, and outlived that chart's erasure, which the script of 0.6 archive-14 found. An erasure now empties it (`TestErasureEmptiesTheChartsDepartures`).

**Not covered.** Departures under an earlier release [get their record](bugs/erasure-leaves-a-patient-whom-an-earlier-release-moved.md) only with the source's next import. After a recovery, the record withholds a list's new versions until they exceed the recorded one.
If the recovery has [lost a departure](bugs/recovery-lost-a-departure.md), only an archive that answers shows that.
