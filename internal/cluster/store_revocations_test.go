package cluster

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"pickett.example/maskstore/internal/cluster/revocation"
)

func signRevocations(t testing.TB, spec revocation.List) *revocation.List {
	t.Helper()
	revocations, err := revocation.SignList(spec, testKey)
	if err != nil {
		t.Fatal(err)
	}
	return revocations
}

func TestDocumentTypesAreDistinct(t *testing.T) {
	_, err := revocation.ParseList(signMap(t, newSpec(1)).Signed(), testPublicKey)
	expectError(t, err, "document starts with")
	_, err = ParseMap(signRevocations(t, revocation.List{Version: 1}).Signed(), testPublicKey)
	expectError(t, err, "document starts with")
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
		_, err := store.InstallRevocations(signRevocations(t, revocation.List{Version: 1, Serials: []string{fmt.Sprint(index)}}).Signed())
		f.check(err)
	}
	if serials := f.openStore().Revocations().Serials; len(serials) != 2 {
		t.Errorf("the saved serials are %v, expected 0 and 1", serials)
	}
}
