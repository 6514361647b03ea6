# One rule resolves references

Import decided which Medications a list needs by the last two segments of a reference, and the FHIR API by the whole URL.
With two sources that both have a `Medication/1`, [they disagreed](bugs/import-and-the-fhir-api-resolve-references-differently.md).

**Rule.** `fhir.ResolveReference` maps an entry's base URL and a reference to a `fullUrl`, as R4 does in a Bundle. It reads no other entry. The API stores only references that it resolves.

**Exception.** R4 gives a relative reference no meaning in an entry without a base URL. Clients of the records write such entries, and so did release 0.1.0.
The API resolves such a reference by type and `id` if exactly one entry has them, and import keeps that Medication. Refusing to resolve it would remove the drug from prescriptions that have only one candidate.

The one candidate can change: north deletes its `Medication/1`, and south adds its own. So when import removes a candidate or adds a second, it records their URLs in the Bundle's `meta`,
and the API counts a removed one as a rival. The reference then gets an error instead of the other drug, and resolves again if its only candidate returns.
Rewriting the reference as an absolute one would have kept the drug, but import never changes a client's entry, and cannot always tell one from another source's.
