# A person whose entries are in several charts

**Problem.** A source merges two patients with `Patient.link`, and leaves an allergy with the replaced one. The survivor's search was empty ([s1client-merge](bugs/survivor-of-a-patient-merge-reads-as-empty.md)). If the source moved the allergy, the replaced patient's search was.

**The first design was wrong.** It derived the conflict from the versions that a list or its ledger had, and marked only the types that another chart had at that moment. So each way in which a `Patient` misses or leaves its list ended the marks, and so did each later first entry of a type.

**Rule.** Every link that an export has stated is a `patient-merged` conflict until an operator resolves it. While it is open, every list of both charts is marked, apart from the `Patient`.

- The plan takes the links from the export's lines, before anything decides whether a list takes them. A redacted, blocked, outdated or `same_as` `Patient` therefore counts.
- `checkMergedPatients` carries each open conflict into the next ledger. An accepted one ends with its link, so that a second merge is a new conflict, and covers the links that remain.
- A link to a patient that the map lacks, or whose claim is blocked, leads to that patient's bound chart. A chart without a patient is marked too, because any writer may add one.
- The chart under which the conflict is stored is marked only if it has admitted the patient with the link. That patient's bound chart always is.
- A link names the chart that its patient had then. So the present charts of both charts' former patients are marked too.
- The marks precede the merges of an import or an undo. They are in the `MarkedKeys` of the source's patient in that chart, or else of the patient that has the link. So they are [tracked after a restore](untracked-marks.md), and the layout of no record changes. A shard with such marks has [format 5](bugs/earlier-release-clears-the-marks-of-a-merge.md).
- Every command visits every open conflict, and afterwards clears each mark that it has not renewed.

`TestEveryStatedLinkMarksBothChartsUntilItIsResolved` combines eight ways to state a link with three to withdraw it. The first design fails all 24.

| Option | Why not |
|---|---|
| Mark the types that the other chart has. | See above. It also needed the transitive closure of the links, and three traversals of the input. |
| Mark the `Patient`, and let the FHIR API check it. | Only empty searches read the `Patient`, and the record interfaces never do. |
| End the conflict with a version that has no link. | A server may drop the link without reversing the merge, and clients' entries stay in the other chart either way. |

**Cost.** A merge takes 136 writes, and as many at its resolution. On a busy development cluster, one such import took 1.0 s instead of 0.15 s, and the resolution 0.5 s. Most of those lists then remain as empty Bundles. Each command of the source reads each marked list twice while the conflict is open, and an undo reads each `Patient` that it visits once more.
Until an operator resolves the conflict, both charts are unreadable without the flag for incomplete lists, even if the source has moved every resource to the survivor.
