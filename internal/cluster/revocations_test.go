package cluster

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
)

func signRevocations(t testing.TB, spec Revocations) *Revocations {
	t.Helper()
	revocations, err := SignRevocations(spec, testKey)
	if err != nil {
		t.Fatal(err)
	}
	return revocations
}

func TestIsRevoked(t *testing.T) {
	issued := pki.Identity{NotBefore: time.Unix(1e9, 0)}
	revocations := signRevocations(t, Revocations{
		Version: 1, Serials: []string{"c", "a"}, Sites: []SiteRevocation{{Site: "North", IssuedBefore: issued.IssuedAt()}},
	})
	for _, test := range []struct {
		serial, site string
		issueDelay   time.Duration
		expected     bool
	}{
		{"a", "", time.Hour, true},
		{"b", "", 0, false},
		{"b", "South", 0, false},
		{"b", "North", 0, true},
		{"b", "north", -time.Hour, true},
		{"b", "North", time.Second, false},
	} {
		identity := pki.Identity{Serial: test.serial, Site: test.site, NotBefore: issued.NotBefore.Add(test.issueDelay)}
		if actual := revocations.IsRevoked(identity); actual != test.expected {
			t.Errorf("IsRevoked(%+v) is %t", test, actual)
		}
	}
	var empty *Revocations
	if empty.IsRevoked(issued) || empty.GetVersion() != 0 || empty.Signed() != nil {
		t.Error("a nil list is not empty")
	}
}

func TestDocumentTypesAreDistinct(t *testing.T) {
	_, err := ParseRevocations(signMap(t, newSpec(1)).Signed(), testPublicKey)
	expectError(t, err, "document starts with")
	_, err = ParseMap(signRevocations(t, Revocations{Version: 1}).Signed(), testPublicKey)
	expectError(t, err, "document starts with")
}

func FuzzParseRevocations(f *testing.F) {
	spec := Revocations{Version: 2, Serials: []string{"b", "a"}, Sites: []SiteRevocation{{Site: "north", IssuedBefore: time.Unix(1e9, 0)}}}
	f.Add(getContents(revocationsHeader, signRevocations(f, spec).Signed()))
	f.Add([]byte(`{"version":1,"serials":["z","y","x"]}`))
	f.Fuzz(func(t *testing.T, contents []byte) {
		if _, err := ParseRevocations(contents, testPublicKey); err == nil {
			t.Fatal("ParseRevocations accepted an unsigned document")
		}
		revocations, err := ParseRevocations(signText(revocationsHeader, contents), testPublicKey)
		if err != nil {
			return
		}
		for _, serial := range revocations.Serials {
			if !revocations.IsRevoked(pki.Identity{Serial: serial}) {
				t.Fatalf("listed serial %q is not revoked", serial)
			}
		}
	})
}

func TestIDAndKeyEntriesCoverUnknownCertificates(t *testing.T) {
	ward := pki.Identity{ID: "ward", NotBefore: time.Unix(1e9, 0)}
	later := ward.NotBefore.Add(time.Second)
	revocations := signRevocations(t, Revocations{Version: 1, Serials: []string{NewIDEntry(ward.ID, ward.IssuedAt()), NewKeyEntry(pki.KeyHash{1})}})
	for identity, expected := range map[pki.Identity]bool{
		ward: true, {ID: "ward", NotBefore: later}: false, {ID: "other"}: false, {ID: "other", NotBefore: later, KeyHash: pki.KeyHash{1}}: true,
	} {
		if actual := revocations.IsRevoked(identity); actual != expected {
			t.Errorf("IsRevoked(%+v) is %t", identity, actual)
		}
	}
}

// Each store signs entries without knowing the others', as copies of the administrator's directory do.
func TestExchangesConvergeOnTheUnionOfForkedLists(t *testing.T) {
	const storeCount, entryCount = 4, 12
	clusterMap := signMap(t, newSpec(1))
	exchangeLists := func(a, b *Store) {
		if a.Revocations().GetVersion() < b.Revocations().GetVersion() {
			a, b = b, a
		}
		if previous := b.Revocations(); a.Revocations().GetVersion() > previous.GetVersion() {
			if _, err := b.InstallRevocations(a.Revocations().Signed()); err != nil || previous.CountMissing(b.Revocations()) > 0 {
				t.Fatalf("the list changed from %s to %s with error %v, expected it to keep its entries", previous.Signed(), b.Revocations().Signed(), err)
			}
		}
	}
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		var stores [storeCount]*Store
		for index := range stores {
			stores[index] = NewMemoryStore(clusterMap)
		}
		for serial := range entryCount {
			if _, err := stores[random.IntN(storeCount)].PublishRevocations([]string{fmt.Sprint(serial)}, nil, testKey); err != nil {
				t.Fatal(err)
			}
			exchangeLists(stores[random.IntN(storeCount)], stores[random.IntN(storeCount)])
		}
		for turn := range 2 * storeCount { // The first store polls the others, as a repair agent does.
			exchangeLists(stores[0], stores[turn%storeCount]) // the request
			exchangeLists(stores[0], stores[turn%storeCount]) // the reply
		}
		for index, store := range stores {
			if serials := store.Revocations().Serials; len(serials) != entryCount {
				t.Fatalf("seed %d: store %d has the entries %v, expected %d", seed, index, serials, entryCount)
			}
		}
	}
}

func TestStoreSavesTheUnionOfForkedLists(t *testing.T) {
	f := newStoreFixture(t)
	for index, store := range []*Store{f.openStore(), f.openStore()} {
		_, err := store.InstallRevocations(signRevocations(t, Revocations{Version: 1, Serials: []string{fmt.Sprint(index)}}).Signed())
		f.check(err)
	}
	if serials := f.openStore().Revocations().Serials; len(serials) != 2 {
		t.Errorf("the saved serials are %v, expected 0 and 1", serials)
	}
}
