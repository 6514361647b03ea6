package issued

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/gofrs/flock"
	"go.etcd.io/bbolt"

	"pickett.example/maskstore/internal/util/atomicfile"
)

// bucketName has the index's format version. Another version's bucket is ignored.
var bucketName = []byte("certificates/3")

// errDamagedIndex means that the index cannot be used, and may be replaced.
var errDamagedIndex = errors.New("the index of the issued certificates is unusable")

// Query brings the index up to date and passes it to use, which must not call Add or Query.
// If the index turns out to be damaged, Query rebuilds it and calls use again.
func (d Directory) Query(use func(*Index) error) error {
	lock, err := d.lockIndex()
	if err != nil {
		return err
	}
	defer lock.Close()
	runQuery := func() error {
		return d.useIndex((*Index).synchronize, func(index *Index) error {
			if err := index.readUnindexedFiles(); err != nil {
				return err
			}
			return use(index)
		})
	}
	if err := runQuery(); !errors.Is(err, errDamagedIndex) || os.Remove(d.IndexPath) != nil {
		return err
	}
	return runQuery()
}

// indexNewFile calls writeFile, and keeps the index current if it was. Otherwise the next query finds the file.
func (d Directory) indexNewFile(entry Entry, writeFile func() error) error {
	if d.IndexPath == "" {
		return writeFile()
	}
	// The lock is needed even without an index: a stamp that another caller renews meanwhile would hide the file.
	lock, err := d.lockIndex()
	if err != nil {
		return err
	}
	defer lock.Close()
	formerStamp := d.readStamp()
	if err := writeFile(); err != nil {
		return err
	}
	if _, err := os.Stat(d.IndexPath); err != nil {
		return nil // The first query builds the index.
	}
	// After a failure the index has an outdated stamp.
	_ = d.useIndex(func(index *Index) error {
		if !index.hasStamp(formerStamp) {
			return nil
		}
		return index.putRecords(append(entry.listRecords(), record{stampKey, d.renewStamp()}))
	})
	return nil
}

func (d Directory) lockIndex() (*flock.Flock, error) {
	if err := atomicfile.CreateDirectory(filepath.Dir(d.IndexPath), 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(d.IndexPath + ".lock")
	return lock, lock.Lock()
}

// useIndex runs each step in a transaction of its own. The caller holds the lock.
func (d Directory) useIndex(steps ...func(*Index) error) (err error) {
	// bbolt panics on a damaged page, and faults on a truncated file.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = d.wrapDamage(fmt.Errorf("%v", cause))
		}
	}()
	database, err := bbolt.Open(d.IndexPath, fileMode, nil)
	if err != nil {
		return d.wrapDamage(err)
	}
	defer database.Close()
	if d.hasCheckedPages == nil || !d.hasCheckedPages.Load() {
		if err := checkPages(database); err != nil {
			return d.wrapDamage(err)
		}
	}
	if d.hasCheckedPages != nil {
		d.hasCheckedPages.Store(true)
	}
	for _, step := range steps {
		if err := d.runTransaction(database, step); err != nil {
			return err
		}
	}
	return nil
}

// wrapDamage returns nil for a nil cause.
func (d Directory) wrapDamage(cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("%w: %s: %w", errDamagedIndex, d.IndexPath, cause)
}

// runTransaction commits only after a change, so that a query does not wait for the disk.
func (d Directory) runTransaction(database *bbolt.DB, step func(*Index) error) error {
	transaction, err := database.Begin(true)
	if err != nil {
		return err
	}
	defer transaction.Rollback() //nolint:errcheck // It fails after Commit.
	isNew := transaction.Bucket(bucketName) == nil
	bucket, err := transaction.CreateBucketIfNotExists(bucketName)
	if err != nil {
		return d.wrapDamage(err)
	}
	bucket.FillPercent = 0.9
	index := &Index{directory: d, bucket: bucket}
	if isNew {
		if err := index.writeRecord(record{key: firstKey}, ""); err != nil {
			return err
		}
	}
	if err := step(index); err != nil || !index.hasChanged {
		return err
	}
	return transaction.Commit()
}

// readStamp returns the directory's modification time, or "" after an error.
func (d Directory) readStamp() string {
	info, err := os.Stat(d.Path)
	if err != nil {
		return ""
	}
	return strconv.FormatInt(info.ModTime().UnixNano(), 10)
}

// renewStamp moves the directory's modification time into the past and returns it, or "" after an error.
// Adding or removing a file then changes the time, even within one tick of the file system's clock.
func (d Directory) renewStamp() string {
	if os.Chtimes(d.Path, time.Time{}, time.Now().Add(-time.Minute)) != nil {
		return ""
	}
	return d.readStamp()
}

func (x *Index) hasStamp(stamp string) bool {
	return stamp != "" && x.getValue(stampKey) == stamp
}

// synchronize indexes the files that have appeared since the stamp, and forgets those that have disappeared.
func (x *Index) synchronize() error {
	if x.hasStamp(x.directory.readStamp()) {
		return nil
	}
	records := []record{{stampKey, x.directory.renewStamp()}}
	fileNames, err := x.directory.listFiles()
	if err != nil {
		return err
	}
	indexedNames := x.listSuffixes(filePrefix)
	if err := x.forgetFiles(subtractSorted(indexedNames, fileNames)); err != nil {
		return err
	}
	var newNames []string
	for _, name := range subtractSorted(fileNames, indexedNames) {
		if standardFileName.MatchString(name) {
			newNames = append(newNames, name)
		} else {
			records = append(records, record{key: unindexedPrefix + name})
		}
	}
	certificates, err := x.directory.readFiles(newNames)
	if err != nil {
		return err
	}
	for position, certificate := range certificates {
		records = append(records, newEntry(newNames[position], certificate).listRecords()...)
	}
	return x.putRecords(records)
}

// forgetFiles deletes the records of fileNames and of all unindexed files.
func (x *Index) forgetFiles(fileNames []string) error {
	var records []record
	for _, name := range fileNames {
		records = append(records, x.getEntry(name).listRecords()...)
	}
	for _, name := range x.listSuffixes(unindexedPrefix) {
		records = append(records, record{key: unindexedPrefix + name})
	}
	for _, deleted := range records {
		if err := x.deleteRecord(deleted.key); err != nil {
			return err
		}
	}
	return nil
}

// putRecords sorts records, because bbolt takes quadratic time for a large transaction in any other order.
func (x *Index) putRecords(records []record) error {
	x.hasChanged = true
	slices.SortFunc(records, func(a, b record) int { return strings.Compare(a.key, b.key) })
	for _, added := range records {
		if err := x.putRecord(added); err != nil {
			return err
		}
	}
	return nil
}

// subtractSorted returns the elements of names that are not in sortedOthers.
func subtractSorted(names, sortedOthers []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		_, isFound := slices.BinarySearch(sortedOthers, name)
		return isFound
	})
}
