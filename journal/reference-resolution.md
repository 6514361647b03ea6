# One rule resolves references

Import decided which Medications a list needs by the last two segments of a reference, and the FHIR API by the whole URL.
With two sources that both have a `Medication/1`, [they disagreed](bugs/import-and-the-fhir-api-resolve-references-differently.md).

**Rule.** `fhir.ResolveReference` maps an entry's base URL and a reference to a `fullUrl`, as R4 does in a Bundle. It reads no other entry. The API stores only references that it resolves.

**Exception.** R4 gives a relative reference no meaning in an entry without a base URL. Clients of the records write such entries, and so did release 0.1.0.
The API resolves such a reference by type and `id` if exactly one entry has them, and import keeps that Medication. Refusing to resolve it would remove the drug from prescriptions that have only one candidate.
