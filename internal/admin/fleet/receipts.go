package fleet

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"sync"

	"pickett.example/maskstore/internal/admin/issued"
	"pickett.example/maskstore/internal/cluster/signing"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/hostupdate"
)

// This file lets a publication skip a host after one read of its record's version (journal/fleet-receipts.md).
//
// A receipt says that one version of a host's record delivers one certificate and one set of keys, and that no
// publication has an unfinished write of that record. A publication removes a host's receipt before it writes.

// versionReadConcurrency exceeds concurrency, because these reads transfer no value.
const versionReadConcurrency = 1024

var receiptFormat = signing.Format{Header: "maskstore-host-receipts/1\n", MaxBytes: 4 << 20}

// receipt is a truncated hash. A breached client that chooses versions cannot find a second one with the same.
type receipt [16]byte

// storedReceiptShard is the JSON line of a shard. Its keys are frozen.
type storedReceiptShard struct {
	Receipts []byte `json:"receipts"` // concatenated, in ascending order
}

func formatReceiptKey(shard int) string {
	return fmt.Sprintf("%sreceipts-%d", envelope.HostKeyPrefix, shard)
}

func (p Publication) computeReceipt(certificate issued.Certificate, version wire.Version) receipt {
	text := fmt.Appendf(nil, "%s %s %s %d %d %d %d %x", hostupdate.FormatKey(certificate.Identity), certificate.Serial, p.keyIDText,
		version.Counter, version.UnixNano, version.GetOrigin(), version.Sequence, version.Digest)
	digest := sha256.Sum256(text)
	return receipt(digest[:])
}

// receiptSet has the receipts of each shard. It is safe for concurrent use.
type receiptSet struct {
	mutex  sync.Mutex
	shards [indexShardCount]map[receipt]bool
}

func (s *receiptSet) add(shard int, added receipt) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.shards[shard] == nil {
		s.shards[shard] = map[receipt]bool{}
	}
	s.shards[shard][added] = true
}

// parseReceipts returns nothing for a document that the authority has not signed.
func parseReceipts(document []byte, authorityKey ed25519.PublicKey) map[receipt]bool {
	var shard storedReceiptShard
	receipts := map[receipt]bool{}
	if receiptFormat.Parse(document, authorityKey, &shard) == nil && len(shard.Receipts)%len(receipt{}) == 0 {
		for encoded := range slices.Chunk(shard.Receipts, len(receipt{})) {
			receipts[receipt(encoded)] = true
		}
	}
	return receipts
}

// findOutdatedHosts returns the hosts without a receipt, and the receipts of the others, for which it calls reportHost.
func (p Publication) findOutdatedHosts(
	ctx context.Context, store *records.Store, hosts []issued.Certificate, reportHost func(),
) (outdated []issued.Certificate, current *receiptSet, err error) {
	var stored [indexShardCount]map[receipt]bool
	err = visitConcurrently(ctx, listShards(), concurrency, func(ctx context.Context, shard int) error {
		document, _, err := readDocument(ctx, store, formatReceiptKey(shard))
		stored[shard] = parseReceipts(document, p.getAuthorityKey())
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	var mutex sync.Mutex
	current = &receiptSet{}
	err = visitConcurrently(ctx, hosts, versionReadConcurrency, func(ctx context.Context, host issued.Certificate) error {
		key := hostupdate.FormatKey(host.Identity)
		if shard := getShard(key); len(stored[shard]) > 0 {
			version, err := store.ReadVersion(ctx, store.ResolveHostKey(key), nil)
			if err != nil {
				return fmt.Errorf("read %s: %w", key, err)
			}
			if expected := p.computeReceipt(host, version); stored[shard][expected] {
				current.add(shard, expected)
				reportHost()
				return nil
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		outdated = append(outdated, host)
		return nil
	})
	return outdated, current, err
}

// saveReceipts replaces the receipts of each shard that has one of hosts.
func (p Publication) saveReceipts(ctx context.Context, store *records.Store, hosts []issued.Certificate, receipts *receiptSet) error {
	isSelected := map[int]bool{}
	for _, host := range hosts {
		isSelected[getShard(hostupdate.FormatKey(host.Identity))] = true
	}
	return visitConcurrently(ctx, slices.Collect(maps.Keys(isSelected)), concurrency, func(ctx context.Context, shard int) error {
		_, _, err := updateRecord(ctx, store, formatReceiptKey(shard), func(document []byte) ([]byte, error) {
			if maps.Equal(parseReceipts(document, p.getAuthorityKey()), receipts.shards[shard]) {
				return nil, nil
			}
			var stored storedReceiptShard
			compare := func(a, b receipt) int { return slices.Compare(a[:], b[:]) }
			for _, next := range slices.SortedFunc(maps.Keys(receipts.shards[shard]), compare) {
				stored.Receipts = append(stored.Receipts, next[:]...)
			}
			return receiptFormat.Sign(stored, p.signingKey)
		})
		return err
	})
}
