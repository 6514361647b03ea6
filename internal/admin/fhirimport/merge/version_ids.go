package merge

import "strconv"

// checkVersionIDs makes a change unordered if its meta.versionId says that it is older than the source's known version.
// FHIR does not require a counter there, so a later meta.lastUpdated overrules it. See journal/bugs/export-faults-without-evidence.md.
func (m *merger) checkVersionIDs() {
	for name, change := range m.changes {
		known := m.rows[name].State
		isContentChange := change.Text != nil && !known.Digest.IsZero() && !change.Digest.HasSameContent(known.Digest)
		if !isContentChange || change.State.UpdatedAt > known.UpdatedAt {
			continue
		}
		entry := m.findEntry(change)
		if entry == nil || getDigest(entry).Meta != known.Digest.Meta { // only the entry has the known version's meta
			continue
		}
		storedNumber, storedErr := strconv.ParseUint(getVersionID(entry.GetResource()), 10, 64)
		number, err := strconv.ParseUint(getVersionID(change.Text), 10, 64)
		if storedErr == nil && err == nil && number < storedNumber {
			change.IsUnordered = true
			m.changes[name] = change
		}
	}
}
