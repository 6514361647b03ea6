# A person whose entries are in several charts

**Problem.** A source merges two patients with `Patient.link`, and leaves an allergy with the replaced one. The survivor's search was empty ([s1client-merge](bugs/survivor-of-a-patient-merge-reads-as-empty.md)). If the source moved the allergy, the replaced patient's search was.

**Rule.** Open `patient-merged` conflicts link charts, in both directions and transitively. A list of a linked chart is marked if another of those charts has entries of its type, or lacks some of the source's.
The three types that the FHIR API writes are marked beside every other bound chart, because a clinician may add an allergy there at any time.

- They belong to the patient that the source has bound to the marked chart, and are in that binding's `MarkedKeys`, like the marks of gaps. So they are [tracked after a restore](untracked-marks.md), and no format changes.
- The links come from the entry, and from each version of the source that an edit, an unknown order or a blocked chart withholds. The ledger may have no text of that version, so the conflict lasts until the source's state changes or is stated again.
- The marks follow the merges of all lists other than Patients. They precede the write of the conflict, and in an import that of every `Patient`, because a new survivor is known from then on.
- Every command visits every open conflict, and afterwards clears each mark that it has not renewed. That covers resolutions, undos and removed links.

| Option | Why not |
|---|---|
| Mark all 69 lists of both charts. | It takes 138 writes, and leaves most of them as empty records. |
| Mark the `Patient`, and let the FHIR API check it. | Only empty searches read the `Patient`, and the record interfaces never do. |

**Cost.** Each command of the source reads 70 keys of each linked chart while the conflict is open. An import with a link traverses its sorted input three times, and reads each linked `Patient` and its ledger twice. Until an operator resolves it, those three lists fail even if the source has moved every resource to the survivor.

**Limit.** If another source or a record interface gives a linked chart its first entry of any other type, the other charts get that mark with the source's next command ([merged-charts](bugs/linked-chart-is-marked-late.md)).
