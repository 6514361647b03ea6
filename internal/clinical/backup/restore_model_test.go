package backup

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

var (
	firstRestoreSeed = flag.Uint64("restore-first-seed", 1, "first seed of TestRandomRestoresMatchTheModel")
	restoreSeedCount = flag.Uint64("restore-seeds", 100, "number of seeds of TestRandomRestoresMatchTheModel")
)

// restoreModelKeys have the prefixes "a", "ab" and "b". Each prefix is also a constant record, so that it matches in every backup.
var restoreModelKeys, restoreModelPrefixes = []string{"a1", "ab2", "b3"}, []string{"a", "ab", "b"}

// expectedRecord is a record in a model of restore that knows the key of every deletion.
type expectedRecord struct {
	value      string // empty for a tombstone
	backupStep int    // of the backup that it was restored from; 0 for an edit
}

type modeledCluster struct {
	*testCluster
	expected map[string]expectedRecord
}

type modeledBackup struct {
	*Backup
	step      int
	values    map[string]string
	keys      []string        // that the file names
	isCarried map[string]bool // the file has the key's deletion only in keylessDeletionsKey
}

func (c modeledCluster) writeRecord(key, value string, isKeyless bool) {
	plaintext := envelope.Plaintext{Key: key, Value: []byte(value), Deleted: value == ""}
	if isKeyless {
		plaintext.Key = ""
	}
	c.Memory.Records[key] = records.Record{Plaintext: plaintext, Version: wire.Version{Counter: c.Memory.Records[key].Version.Counter + 1, UnixNano: 1}}
	c.expected[key] = expectedRecord{value: value}
}

func (c modeledCluster) exportWithout(omittedKey string, step int) modeledBackup {
	export, result := c.beginBackup(), modeledBackup{step: step, values: map[string]string{}, keys: []string{"a"}, isCarried: map[string]bool{}}
	for _, key := range restoreModelKeys {
		stored, isStored := c.Memory.Records[key]
		if expected, exists := c.expected[key]; exists {
			result.values[key], result.isCarried[key] = expected.value, !isStored
		}
		record, recordID := bulk.NewRecord(stored), c.Keyring.GetRecordID(key).String()
		switch {
		case !isStored:
			continue
		case key == omittedKey:
			record = bulk.Record{Plaintext: envelope.Plaintext{Key: recordID}, IsOmitted: true}
			delete(result.values, key)
		case stored.Key == "":
			record.Key, record.IsKeyless = recordID, true
		default:
			result.keys = append(result.keys, key)
		}
		requireNoError(c.t, export.Writer.WriteRecord(record))
		export.IsAdded[key] = true
	}
	result.Backup = export.Finish()
	return result
}

// restoreWithModel restores source, and applies the table of docs/export-and-restore.md to c.expected.
func (c modeledCluster) restoreWithModel(source modeledBackup, options RestoreOptions, step int) {
	options.Concurrency = 1
	_, err := c.Restore(c.t.Context(), source.Backup, options)
	isOwnBackup := source.Summary.ClusterID == c.ClusterID
	if err != nil && (isOwnBackup || len(source.Summary.OmittedRecordIDs) == 0 || !errors.Is(err, ErrUnappliedDeletions)) {
		c.t.Fatal(err)
	}
	for key, value := range source.values {
		_, isStored := c.Memory.Records[key]
		if isReported := err != nil && source.isCarried[key] && !isStored; isReported || !options.getSelector()(key) {
			continue
		}
		switch current, exists := c.expected[key]; {
		case !exists, !isOwnBackup && current.backupStep != 0 && current.backupStep < source.step:
			c.expected[key] = expectedRecord{value, source.step}
		case !options.Overwrite || current.value == value:
		case isOwnBackup:
			c.expected[key] = expectedRecord{value, step}
		default:
			c.expected[key] = expectedRecord{value, source.step}
		}
	}
}

func TestRandomRestoresMatchTheModel(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for offset := range *restoreSeedCount {
		seed := *firstRestoreSeed + offset
		if !t.Run(fmt.Sprint(seed), func(t *testing.T) { runRandomRestores(t, rand.New(rand.NewPCG(seed, 0))) }) {
			return
		}
	}
}

func runRandomRestores(t *testing.T, random *rand.Rand) {
	var clusters []modeledCluster
	for index := range 2 + random.IntN(2) {
		c := modeledCluster{newNamedCluster(t, fmt.Sprint("cluster-", index)), map[string]expectedRecord{}}
		for _, prefix := range restoreModelPrefixes {
			c.writeRecord(prefix, "constant", false)
		}
		clusters = append(clusters, c)
	}
	chooseString := func(choices []string) string { return choices[random.IntN(len(choices))] }
	var backups []modeledBackup
	for step := 1; step <= 60; step++ {
		c, key := clusters[random.IntN(len(clusters))], chooseString(restoreModelKeys)
		switch draw := random.IntN(10); {
		case draw < 2:
			if random.IntN(3) > 0 { // Carried deletions need records that the other clusters have never written.
				c = clusters[0]
			}
			value := chooseString([]string{"", fmt.Sprint("value-", step)})
			isKeyless := value == "" && random.IntN(4) > 0
			t.Logf("%d: %s writes %s=%q, keyless %t", step, c.ClusterID, key, value, isKeyless)
			c.writeRecord(key, value, isKeyless)
		case draw < 5 || len(backups) == 0:
			omittedKey := chooseString([]string{"", "", key})
			t.Logf("%d: %s exports without %q", step, c.ClusterID, omittedKey)
			backups = append(backups, c.exportWithout(omittedKey, step))
		default:
			source, options := backups[random.IntN(len(backups))], RestoreOptions{Overwrite: random.IntN(4) == 0}
			if random.IntN(4) == 0 {
				options.Prefixes = []string{chooseString(restoreModelPrefixes)}
			}
			if random.IntN(6) == 0 {
				options.Keys = []string{chooseString(source.keys)}
			}
			t.Logf("%d: %s restores %d, overwrite %t, prefixes %q, keys %q", step, c.ClusterID, source.step, options.Overwrite, options.Prefixes, options.Keys)
			c.restoreWithModel(source, options, step)
		}
		for _, key := range restoreModelKeys {
			if actual := string(c.Memory.Records[key].Value); actual != c.expected[key].value {
				t.Fatalf("%s = %q, expected %+v", key, actual, c.expected[key])
			}
		}
	}
}
