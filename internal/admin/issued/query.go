package issued

import (
	"slices"
	"strings"

	"go.etcd.io/bbolt"

	"pickett.example/maskstore/internal/pki"
)

// The keys of the index. A search key consists of its prefix, the value, separator and a file name.
const (
	stampKey = "m"
	// filePrefix and a file name are the key of an encoded Entry.
	filePrefix = "f"
	// unindexedPrefix precedes a name such as client.crt. Each query reads that file, because
	// copying another certificate over it does not change the directory's modification time.
	unindexedPrefix = "u"

	idPrefix     = "i" // in lower case
	keyPrefix    = "k"
	serialPrefix = "n"
	sitePrefix   = "s"

	separator = "\x00"
)

// Index finds certificates during one call of Directory.Query.
type Index struct {
	directory       Directory
	bucket          *bbolt.Bucket
	hasChanged      bool
	unindexed       map[string]Certificate // by file name
	unindexedByTerm map[string][]Entry
}

// Entry is what the index has about one certificate. It is not verified.
type Entry struct {
	ID, Site, Serial string
	KeyHash          pki.KeyHash

	fileName string
}

func newEntry(fileName string, certificate Certificate) Entry {
	return Entry{certificate.ID, certificate.Site, certificate.Serial, certificate.KeyHash, fileName}
}

func (e Entry) listSearchTerms() []string {
	return []string{idPrefix + strings.ToLower(e.ID), keyPrefix + string(e.KeyHash[:]), serialPrefix + e.Serial, sitePrefix + e.Site}
}

func (e Entry) listRecords() []record {
	records := []record{{filePrefix + e.fileName, strings.Join([]string{e.ID, e.Site, e.Serial, string(e.KeyHash[:])}, separator)}}
	for _, term := range e.listSearchTerms() {
		records = append(records, record{key: term + separator + e.fileName})
	}
	return records
}

// getEntry decodes the first result of listRecords. Like bbolt, it panics if the index is damaged.
func (x *Index) getEntry(fileName string) Entry {
	fields := strings.SplitN(x.getValue(filePrefix+fileName), separator, 4)
	return Entry{fields[0], fields[1], fields[2], pki.KeyHash([]byte(fields[3])), fileName}
}

func (x *Index) readUnindexedFiles() error {
	fileNames := x.listSuffixes(unindexedPrefix)
	certificates, err := x.directory.readFiles(fileNames)
	x.unindexed = map[string]Certificate{}
	x.unindexedByTerm = map[string][]Entry{}
	for position, certificate := range certificates {
		x.unindexed[fileNames[position]] = certificate
		entry := newEntry(fileNames[position], certificate)
		for _, term := range entry.listSearchTerms() {
			x.unindexedByTerm[term] = append(x.unindexedByTerm[term], entry)
		}
	}
	return err
}

func (x *Index) findByTerm(term string) []Entry {
	entries := slices.Clone(x.unindexedByTerm[term])
	for _, fileName := range x.listSuffixes(term + separator) {
		entries = append(entries, x.getEntry(fileName))
	}
	return entries
}

// FindByID returns the certificates of id in any letter case.
func (x *Index) FindByID(id string) []Entry { return x.findByTerm(idPrefix + strings.ToLower(id)) }

// FindByKey returns the certificates of one public key.
func (x *Index) FindByKey(hash pki.KeyHash) []Entry { return x.findByTerm(keyPrefix + string(hash[:])) }

// FindBySerial returns the copies of one certificate.
func (x *Index) FindBySerial(serial string) []Entry { return x.findByTerm(serialPrefix + serial) }

// FindBySite returns the certificates with exactly this spelling of a site, which may be empty.
func (x *Index) FindBySite(site string) []Entry { return x.findByTerm(sitePrefix + site) }

// ListSites returns the distinct sites of all certificates, in ascending order.
func (x *Index) ListSites() (sites []string) {
	for key := x.findRecord(sitePrefix).key; strings.HasPrefix(key, sitePrefix); {
		term, _, _ := strings.Cut(key, separator)
		sites = append(sites, term[len(sitePrefix):])
		key = x.findRecord(term + "\x01").key // skips the other keys of the site
	}
	for _, certificate := range x.unindexed {
		sites = append(sites, certificate.Site)
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}

// ReadWithSameKeys reads and verifies the certificates of entries, and all others with the same public keys.
func (x *Index) ReadWithSameKeys(entries []Entry) (certificates []Certificate, err error) {
	var fileNames []string
	isRead := map[pki.KeyHash]bool{}
	for _, entry := range entries {
		if isRead[entry.KeyHash] {
			continue
		}
		isRead[entry.KeyHash] = true
		for _, other := range x.FindByKey(entry.KeyHash) {
			if certificate, ok := x.unindexed[other.fileName]; ok {
				certificates = append(certificates, certificate)
			} else {
				fileNames = append(fileNames, other.fileName)
			}
		}
	}
	indexed, err := x.directory.readFiles(fileNames)
	return append(certificates, indexed...), err
}
