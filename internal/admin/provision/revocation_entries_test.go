package provision

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

// newHostEntries returns the entries of the workstations from firstIndex up to endIndex, which were revoked by ID at different times.
func newHostEntries(firstIndex, endIndex int, hasSerials bool) (entries []string) {
	for index := firstIndex; index < endIndex; index++ {
		id := fmt.Sprintf("north-ws-%05d", index)
		digest := sha256.Sum256([]byte(id))
		entries = append(entries, revocation.NewKeyEntry(pki.KeyHash(digest[:])), revocation.NewIDEntry(id, time.Unix(1e9+int64(index)*997, 0)))
		if hasSerials {
			entries = append(entries, hex.EncodeToString(digest[len(digest)-pki.SerialBytes:]))
		}
	}
	return entries
}

// fillList leaves a little under freeBytes of the list's capacity. The entries of sites are not compressed.
func (f fixture) fillList(freeBytes int) {
	filler := revocation.Site{Site: strings.Repeat("x", revocation.MaxListBytes-freeBytes)}
	_, err := f.store.PublishRevocations(nil, []revocation.Site{filler}, f.authority.Key())
	f.check(err)
}

func TestFullListStillRevokesSites(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, freeBytes := range []int{siteReserveBytes, 2000} {
		f := newFixture(t)
		var issued Certificate
		for index := range 20 {
			issued = f.issueWithNewKey(pki.Identity{ID: fmt.Sprint("ward-", index), Site: "site-2", Role: pki.RoleClient})
		}
		f.fillList(freeBytes)
		_, err := f.revokeLocally(Selection{IDs: []string{"gateway"}})
		f.expectError(err, revocation.ErrListFull.Error())
		_, err = f.revokeLocally(Selection{Sites: []string{issued.Site}})
		f.check(err)
		list := f.store.Revocations()
		if !list.IsRevoked(issued.Identity) || list.IsKeyRevoked(issued.KeyHash) != (freeBytes > cutoffReserveBytes) {
			t.Errorf("with %d free bytes, IsRevoked is %t and IsKeyRevoked is %t", freeBytes, list.IsRevoked(issued.Identity), list.IsKeyRevoked(issued.KeyHash))
		}
		_, err = f.Issue(issued.Identity, issued.PublicKey, time.Hour)
		f.expectError(err, "revoked")
	}
}

func TestCompressedListHoldsThreeFleets(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const plainHostCount, hostCount = 33_000, 120_000
	f := newFixture(t)
	first := f.issueWithNewKey(pki.Identity{ID: "first", Site: "site-2", Role: pki.RoleClient})
	last := f.issueWithNewKey(pki.Identity{ID: "last", Site: "site-2", Role: pki.RoleClient})
	plain := f.publishEntries(newHostEntries(0, plainHostCount, true))
	_, err := f.revokeLocally(Selection{IDs: []string{first.ID}})
	f.check(err)
	f.publishEntries(newHostEntries(plainHostCount, hostCount, false))
	_, err = f.revokeLocally(Selection{Serials: []string{last.Serial}})
	f.check(err)
	list := f.store.Revocations()
	t.Logf("the list of %d hosts has %d bytes", hostCount, len(list.Signed()))
	if count := plain.CountMissing(list); count > 0 {
		t.Errorf("the compressed list lacks %d entries", count)
	}
	for _, certificate := range []Certificate{first, last} {
		cookieIdentity := certificate.Identity
		cookieIdentity.KeyHash = pki.KeyHash{}
		if !list.IsKeyRevoked(certificate.KeyHash) || !list.IsRevoked(cookieIdentity) {
			t.Errorf("the list spares the key or a cookie of %s", certificate.ID)
		}
	}
}
