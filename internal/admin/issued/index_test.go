package issued

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/pki"
)

type fixture struct {
	testing.TB
	Directory
}

func newFixture(t testing.TB) fixture {
	authority, err := pki.NewAuthority("test")
	f := fixture{t, Directory{Path: t.TempDir(), IndexPath: filepath.Join(t.TempDir(), "state", "index"), Authority: authority}}
	f.check(err)
	return f
}

func (f fixture) check(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f fixture) signCertificate(id, site string) Certificate {
	identity := pki.Identity{ID: id, Site: site, Role: pki.RoleClient}
	certificatePEM, err := f.Authority.Issue(identity, pki.GenerateKey().Public().(ed25519.PublicKey), time.Now(), time.Hour)
	f.check(err)
	certificate, err := f.Parse(certificatePEM)
	f.check(err)
	return certificate
}

func (f fixture) copyCertificate(certificate Certificate, fileName string) {
	f.check(os.WriteFile(filepath.Join(f.Path, fileName), certificate.PEM, fileMode))
}

func listSerials(certificates []Certificate) (serials []string) {
	for _, certificate := range certificates {
		serials = append(serials, certificate.Serial)
	}
	slices.Sort(serials)
	return serials
}

// expectIndexOfFiles compares the certificates of all sites in the index with the files, and searches for each.
func (f fixture) expectIndexOfFiles() {
	f.Helper()
	expected, err := f.ReadAll()
	f.check(err)
	f.check(f.Query(func(index *Index) error {
		var entries []Entry
		for _, site := range index.ListSites() {
			entries = append(entries, index.FindBySite(site)...)
		}
		actual, err := index.ReadWithSameKeys(entries)
		if err != nil {
			return err
		}
		if !slices.Equal(listSerials(actual), listSerials(expected)) {
			return fmt.Errorf("the index has %v, expected %v", listSerials(actual), listSerials(expected))
		}
		for _, entry := range entries {
			if !slices.Contains(index.FindByID(strings.ToUpper(entry.ID)), entry) || !slices.Contains(index.FindBySerial(entry.Serial), entry) {
				return fmt.Errorf("the index does not find %v by its ID and serial", entry)
			}
		}
		return nil
	}))
}

func TestIndexFollowsFilesThatAreCopiedReplacedAndRemoved(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(38, 5))
	for range 120 {
		certificate := f.signCertificate(fmt.Sprint("ward-", random.IntN(20)), []string{"", "North", "North 2"}[random.IntN(3)])
		fileNames, err := f.listFiles()
		f.check(err)
		switch choice := random.IntN(6); {
		case choice == 0:
			f.copyCertificate(certificate, certificate.ID+"-"+certificate.Serial+fileExtension)
		case choice == 1:
			f.copyCertificate(certificate, "client.crt")
		case choice == 2 && len(fileNames) > 0:
			f.check(os.Remove(filepath.Join(f.Path, fileNames[random.IntN(len(fileNames))])))
		case choice == 3:
			f.check(f.Add(certificate))
		default:
			f.expectIndexOfFiles()
		}
	}
}

func TestQueryReadsNoOtherFile(t *testing.T) {
	f := newFixture(t)
	f.expectIndexOfFiles()
	other := f.signCertificate("other", "North")
	f.check(f.Add(other))
	f.check(f.Add(f.signCertificate("ward", "North")))
	f.check(os.Truncate(filepath.Join(f.Path, "other-"+other.Serial+fileExtension), 0))
	for id, isValid := range map[string]bool{"ward": true, "other": false} {
		var certificates []Certificate
		err := f.Query(func(index *Index) (err error) {
			certificates, err = index.ReadWithSameKeys(index.FindByID(id))
			return err
		})
		if (err == nil && len(certificates) == 1) != isValid {
			t.Errorf("the query for %s returned %d certificates and the error %v", id, len(certificates), err)
		}
	}
}

func TestDamagedOrOldIndexIsReplaced(t *testing.T) {
	f := newFixture(t)
	for number := range 200 {
		certificate := f.signCertificate(fmt.Sprint("ward-", number), "North")
		f.copyCertificate(certificate, certificate.ID+"-"+certificate.Serial+fileExtension)
	}
	f.expectIndexOfFiles()
	headerBytes := 2 * os.Getpagesize()
	for _, damage := range []func([]byte) []byte{
		func([]byte) []byte { return []byte("not an index") },
		func(data []byte) []byte { return data[:2*headerBytes] },
		func(data []byte) []byte { return append(data[:headerBytes], make([]byte, len(data))...) },
		func(data []byte) []byte {
			f.check(f.Add(f.signCertificate("later", "South")))
			return data
		},
	} {
		data, err := os.ReadFile(f.IndexPath)
		f.check(err)
		f.check(os.WriteFile(f.IndexPath, damage(data), fileMode))
		f.expectIndexOfFiles()
	}
}

func TestConcurrentAdditionsAreIndexed(t *testing.T) {
	f := newFixture(t)
	var users errgroup.Group
	for number := range 16 {
		certificate := f.signCertificate(fmt.Sprint("ward-", number), "North")
		users.Go(func() error { return f.Add(certificate) })
		users.Go(func() error { return f.Query(func(*Index) error { return nil }) })
	}
	f.check(users.Wait())
	f.expectIndexOfFiles()
}

func TestAdditionBeforeTheFirstQueryHoldsTheLock(t *testing.T) {
	f := newFixture(t)
	f.check(f.indexNewFile(Entry{}, func() error {
		f.check(os.MkdirAll(filepath.Dir(f.IndexPath), 0o700))
		lock := flock.New(f.IndexPath + ".lock")
		defer lock.Close()
		isAcquired, err := lock.TryLock()
		if isAcquired {
			t.Error("another caller could build the index while the file was written")
		}
		return err
	}))
}

func BenchmarkFindAndAdd(b *testing.B) {
	for _, count := range []int{5_000, 500_000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			f := newFixture(b)
			for number := range count {
				certificate := f.signCertificate(fmt.Sprint("ward-", number), fmt.Sprint("site-", number%240))
				f.copyCertificate(certificate, certificate.ID+"-"+certificate.Serial+fileExtension)
			}
			findWard := func(index *Index) error {
				_, err := index.ReadWithSameKeys(index.FindByID("ward-7"))
				return err
			}
			start := time.Now()
			f.check(f.Query(findWard))
			buildDuration := time.Since(start)
			for b.Loop() {
				f.check(f.Query(findWard))
				f.check(f.Add(f.signCertificate("new", "site-1")))
			}
			b.ReportMetric(buildDuration.Seconds(), "s/build")
		})
	}
}

// 0.6 reports-12
func TestFlippedBitInTheIndexHidesNoCertificate(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(12, 6))
	for number := range 40 {
		certificate := f.signCertificate(fmt.Sprint("ward-", number), fmt.Sprint("site-", number%3))
		f.copyCertificate(certificate, certificate.ID+"-"+certificate.Serial+fileExtension)
	}
	for range 60 {
		f.check(os.RemoveAll(f.IndexPath))
		f.expectIndexOfFiles()
		data, err := os.ReadFile(f.IndexPath)
		f.check(err)
		// The text occurs in the keys of leaf and branch pages, and in the entries.
		occurrences := regexp.MustCompile(`.(ward|site)-\d+`).FindAllIndex(data, -1)
		occurrence := occurrences[random.IntN(len(occurrences))]
		data[occurrence[0]+random.IntN(occurrence[1]-occurrence[0])] ^= 1 << random.IntN(8)
		f.check(os.WriteFile(f.IndexPath, data, fileMode))
		f.expectIndexOfFiles()
	}
}

func TestListedIdentitiesAreThoseOfTheFiles(t *testing.T) {
	f := newFixture(t)
	f.check(f.Add(f.signCertificate("ward-1", "north")))
	f.check(f.Add(f.signCertificate("ward-2", "")))
	f.copyCertificate(f.signCertificate("ward-3", "south"), "client.crt")
	expected, err := f.ReadAll()
	f.check(err)
	var listed []Certificate
	f.check(f.Query(func(index *Index) error {
		listed = index.ListIdentities()
		return nil
	}))
	if len(listed) != len(expected) {
		t.Fatalf("the index lists %d certificates, expected %d", len(listed), len(expected))
	}
	for index, certificate := range listed {
		loaded, err := f.Load(certificate)
		f.check(err)
		if certificate.Identity != expected[index].Identity || !slices.Equal(loaded.PEM, expected[index].PEM) {
			t.Errorf("the index has %+v, expected %+v and its file", certificate.Identity, expected[index].Identity)
		}
	}
}
