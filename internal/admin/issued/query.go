package issued

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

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
	pki.Identity

	fileName string
}

func newEntry(fileName string, certificate Certificate) Entry {
	return Entry{certificate.Identity, fileName}
}

func formatTime(at time.Time) string {
	if at.IsZero() {
		return ""
	}
	return strconv.FormatInt(at.Unix(), 10) // A certificate's times are whole seconds.
}

func parseTime(text string) time.Time {
	seconds, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return time.Time{}
	}
	return time.Unix(seconds, 0).UTC()
}

func (e Entry) listSearchTerms() []string {
	return []string{idPrefix + strings.ToLower(e.ID), keyPrefix + string(e.KeyHash[:]), serialPrefix + e.Serial, sitePrefix + e.Site}
}

func (e Entry) listRecords() []record {
	fields := []string{
		e.ID, e.Site, e.Serial, strconv.Itoa(int(e.Role)), formatTime(e.NotBefore), formatTime(e.NotAfter), formatTime(e.PostdatedTo), string(e.KeyHash[:]),
	}
	records := []record{{filePrefix + e.fileName, strings.Join(fields, separator)}}
	for _, term := range e.listSearchTerms() {
		records = append(records, record{key: term + separator + e.fileName})
	}
	return records
}

// decodeEntry decodes the first result of listRecords. Like bbolt, it panics if the index is damaged.
func decodeEntry(fileName, value string) Entry {
	fields := strings.SplitN(value, separator, 8)
	role, _ := strconv.Atoi(fields[3]) // The record's checksum has passed.
	return Entry{fileName: fileName, Identity: pki.Identity{
		ID: fields[0], Site: fields[1], Serial: fields[2], Role: pki.Role(role), NotBefore: parseTime(fields[4]),
		NotAfter: parseTime(fields[5]), PostdatedTo: parseTime(fields[6]), KeyHash: pki.KeyHash([]byte(fields[7])),
	}}
}

func (x *Index) getEntry(fileName string) Entry {
	return decodeEntry(fileName, x.getValue(filePrefix+fileName))
}

// ListIdentities returns every certificate without reading its file. Only Directory.Load sets PublicKey and PEM.
func (x *Index) ListIdentities() []Certificate {
	certificates := slices.Collect(maps.Values(x.unindexed))
	for found := range x.iterateRecords(filePrefix) {
		if fileName, isEntry := strings.CutPrefix(found.key, filePrefix); isEntry {
			certificates = append(certificates, Certificate{Identity: decodeEntry(fileName, found.value).Identity, unreadFileName: fileName})
		} else if found.key > filePrefix {
			break
		}
	}
	return certificates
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
