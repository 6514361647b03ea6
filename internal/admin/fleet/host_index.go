package fleet

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"sync"

	"pickett.example/maskstore/internal/admin/issued"
	"pickett.example/maskstore/internal/cluster/signing"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/hostupdate"
)

// This file lists the keys of all published records, because a restored administrator's directory lacks the later hosts.

const indexShardCount = 64

var indexFormat = signing.Format{Header: "maskstore-host-index/1\n", MaxBytes: 4 << 20}

// storedIndexShard is the JSON line of a shard. Its keys are frozen.
type storedIndexShard struct {
	RecordKeys []string `json:"record_keys"`
}

func getShard(recordKey string) int {
	return int(crc32.ChecksumIEEE([]byte(recordKey)) % indexShardCount)
}

func listShards() (shards []int) {
	for shard := range indexShardCount {
		shards = append(shards, shard)
	}
	return shards
}

func formatIndexKey(shard int) string {
	return fmt.Sprintf("%sindex-%d", envelope.HostKeyPrefix, shard)
}

// parseIndexShard returns nothing for a document that the authority has not signed.
func parseIndexShard(document []byte, authorityKey ed25519.PublicKey) []string {
	var shard storedIndexShard
	if indexFormat.Parse(document, authorityKey, &shard) != nil {
		return nil
	}
	return shard.RecordKeys
}

// addToIndex removes no entry.
func addToIndex(ctx context.Context, store *records.Store, certificates []issued.Certificate, signingKey ed25519.PrivateKey) error {
	keysByShard := map[int][]string{}
	for _, certificate := range certificates {
		key := hostupdate.FormatKey(certificate.Identity)
		shard := getShard(key)
		keysByShard[shard] = append(keysByShard[shard], key)
	}
	return visitConcurrently(ctx, slices.Collect(maps.Keys(keysByShard)), concurrency, func(ctx context.Context, shard int) error {
		return extendRecord(ctx, store, formatIndexKey(shard), func(document []byte) ([]byte, error) {
			listed := parseIndexShard(document, signingKey.Public().(ed25519.PublicKey))
			keys := slices.Compact(slices.Sorted(slices.Values(slices.Concat(listed, keysByShard[shard]))))
			if len(keys) == len(listed) {
				return nil, nil
			}
			return indexFormat.Sign(storedIndexShard{keys}, signingKey)
		})
	})
}

// addPublishedHosts appends the certificates that only their published records have, if isValid accepts them.
func addPublishedHosts(
	ctx context.Context, store *records.Store, known []issued.Certificate, authorityKey ed25519.PublicKey,
	isValid func(issued.Certificate) bool,
) ([]issued.Certificate, error) {
	isKnown := make(map[string]bool, len(known))
	for _, certificate := range known {
		isKnown[hostupdate.FormatKey(certificate.Identity)] = true
	}
	indexKeys := make([]string, indexShardCount)
	for shard := range indexKeys {
		indexKeys[shard] = formatIndexKey(shard)
	}
	var unknownKeys []string
	err := visitDocuments(ctx, store, indexKeys, func(document []byte) {
		isListed := func(key string) bool { return isKnown[key] }
		unknownKeys = append(unknownKeys, slices.DeleteFunc(parseIndexShard(document, authorityKey), isListed)...)
	})
	if err != nil {
		return nil, err
	}
	hosts := slices.Clone(known)
	err = visitDocuments(ctx, store, unknownKeys, func(document []byte) {
		if published, isSigned := parsePublished(document, authorityKey); isSigned && isValid(published.certificate) {
			hosts = append(hosts, published.certificate)
		}
	})
	return hosts, err
}

// visitDocuments reads keys concurrently, and calls visit for one document at a time.
func visitDocuments(ctx context.Context, store *records.Store, keys []string, visit func(document []byte)) error {
	var mutex sync.Mutex
	return visitConcurrently(ctx, keys, concurrency, func(ctx context.Context, key string) error {
		document, _, err := readDocument(ctx, store, key)
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			visit(document)
		}
		return err
	})
}
