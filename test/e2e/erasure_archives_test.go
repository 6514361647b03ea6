package e2e

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/clinical/erasure"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

// putArchivedValue returns once the running archives have the value.
func (f historyFixture) putArchivedValue(key, value string) maskstore.Version {
	version, err := f.client.Put(f.Context(), key, []byte(value))
	requireNoError(f, err)
	f.readWholeHistory(key)
	return version
}

// restartArchive calls changeDirectory while the agent with index is stopped.
func (f erasureFixture) restartArchive(index int, changeDirectory func(directory string)) {
	agent := f.cluster.RepairAgents[index]
	requireNoError(f, agent.Stop())
	changeDirectory(f.listArchiveDirectories()[index])
	requireNoError(f, agent.Start())
	waitUntilMonitorStatus(f.T, agent, "/readyz", http.StatusOK)
}

// 0.6 reports-3
func TestArchiveThatHasMissedAnErasureServesNoErasedValue(t *testing.T) {
	_, archived := startArchivedCluster(t)
	f := newErasureFixture(archived, 2)
	const erasedKey, otherKey = "Patient/1/note", "Patient/2/note"
	erasedVersion, otherVersion := f.putArchivedValue(erasedKey, "secret"), f.putArchivedValue(otherKey, "kept")
	ciphertexts := f.readCiphertexts()
	f.waitUntilFilesHave(ciphertexts, f.listArchiveDirectories())
	f.putArchivedValue(otherKey, "current")
	volume := filepath.Join(t.TempDir(), "volume")
	f.restartArchive(0, func(directory string) { requireNoError(t, os.Rename(directory, volume)) })
	f.cli.eraseWithoutSignature(erasure.Request{PatientIDs: []string{"1"}})
	f.cli.requireExit(0, "erase", "status")
	f.restartArchive(0, func(directory string) {
		requireNoError(t, errors.Join(os.RemoveAll(directory), os.Rename(volume, directory)))
	})
	f.waitUntilCovered()
	newVersion := f.putArchivedValue(erasedKey, "new data")
	f.putArchivedValue(erasedKey, "current")
	requireValue := func(key string, version maskstore.Version, expected string) {
		t.Helper()
		if record, err := f.client.GetVersion(t.Context(), key, version); err != nil || string(record.Value) != expected {
			t.Errorf("%s had %q, error %v; expected %q", key, record.Value, err, expected)
		}
	}
	requireValue(erasedKey, newVersion, "new data")
	requireSubstrings(t, f.cli.requireExit(1, "erase", "status").stderr, f.cluster.RepairAgents[0].ID, "erase repeat")

	requireNoError(t, f.cluster.RepairAgents[1].Stop())
	if record, err := f.client.GetVersion(t.Context(), erasedKey, erasedVersion); !errors.Is(err, maskstore.ErrUnavailable) {
		t.Errorf("the outdated archive has served %q, error %v; expected ErrUnavailable", record.Value, err)
	}
	if count := f.countEarlierValues(erasedKey); count != 0 {
		t.Errorf("the outdated archive has served %d earlier values, expected none", count)
	}
	requireValue(otherKey, otherVersion, "kept")

	f.restartArchive(1, func(string) {})
	f.cli.requireExit(0, "erase", "repeat")
	f.cli.requireExit(0, "erase", "status")
	requireNoError(t, f.cluster.RepairAgents[1].Stop())
	if _, err := f.client.GetVersion(t.Context(), erasedKey, erasedVersion); !errors.Is(err, maskstore.ErrVersionNotKept) {
		t.Errorf("after the repetition, error = %v, expected ErrVersionNotKept", err)
	}
	for ciphertext, key := range ciphertexts {
		if key != erasedKey && key != "Patient/1/Patient" {
			delete(ciphertexts, ciphertext)
		}
	}
	waitUntil(t, "the archive's files have no erased value", func() bool {
		return len(searchFiles(f.listArchiveDirectories()[0], ciphertexts)) == 0
	})
}

func TestDamagedListOfErasuresWithholdsHistoryUntilItIsReplaced(t *testing.T) {
	_, archived := startArchivedCluster(t)
	f := newErasureFixture(archived, 1)
	version := f.putArchivedValue("note", "earlier")
	f.putArchivedValue("note", "current")
	f.cli.requireExit(0, "erase", "--patient", "1", "--yes")
	_, err := f.admin.Records.Update(t.Context(), records.ErasuresKey, func(records.Record) (envelope.Plaintext, error) {
		return envelope.Plaintext{Value: []byte("junk")}, nil
	})
	requireNoError(t, err)
	requireSubstrings(t, f.cli.requireExit(4, "get", "--version", version.String(), "note").stderr, "erase repeat")
	f.cli.requireExit(0, "erase", "repeat")
	requireSubstrings(t, f.cli.requireExit(0, "get", "--version", version.String(), "note").stdout, "earlier")
}

// 0.6 user-15, user-6, restore-13
func TestEraseRefusesWhatItCannotFinishOrFind(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{Faults: new(1), PartitionCount: 4})
	cli := commandLine{t, cluster.AdminConfigPath()}
	cli.putValue("Patient/1/note", "first")
	requireSubstrings(t, cli.requireExit(1, "erase", "--patient", "1", "--patient", "1\r", "--yes").stderr, `--patient "1\r"`)
	cli.requireValue("Patient/1/note", "first")

	cli.requireExit(0, "bundle", "repair", "--id", "second", "--site", "other", "--unlisted-site", "--address", "127.0.0.1:1", "--dir", filepath.Join(t.TempDir(), "b"))
	requireSubstrings(t, cli.requireExit(1, "erase", "--patient", "1", "--yes").stderr, "second", "repair_agents")
	cli.requireExit(0, "cert", "revoke", "second")
	cli.requireExit(0, "erase", "--patient", "1", "--yes")

	// The agent has no archive, and these requests exceed what a server of net/http discards.
	arguments := []string{"erase", "--allow-unknown", "--yes"}
	for index := range 40 {
		arguments = append(arguments, "--patient", fmt.Sprint("unknown-", index))
	}
	cli.requireExit(0, arguments...)
	cli.requireExit(0, "erase", "status")
}

// 0.6 restore-3, user-18, user-13
func TestMoveToANewClusterRepeatsTheErasures(t *testing.T) {
	_, archived := startArchivedCluster(t)
	old := newErasureFixture(archived, 3)
	cluster := clustertest.Start(t, devcluster.Options{Faults: new(1), PartitionCount: 4, ArchiveCount: 1})
	target := historyFixture{T: t, cluster: cluster}
	target.client = target.openClient()
	target.waitUntilCovered()
	cli, backupPath := commandLine{t, cluster.AdminConfigPath()}, filepath.Join(t.TempDir(), "backup")
	secretsPath, copiedPath := filepath.Join(old.cluster.Directory, "secrets.toml"), filepath.Join(t.TempDir(), "secrets.toml")
	secrets, err := os.ReadFile(secretsPath)
	requireNoError(t, errors.Join(err, os.WriteFile(copiedPath, secrets, 0o600)))
	old.cli.requireExit(0, "export", backupPath)
	requireSubstrings(t, cli.requireExit(1, "restore", "--secrets", copiedPath, backupPath).stderr, "erasures.json", "--no-erasure-log")
	cli.requireExit(0, "restore", "--no-erasure-log", "--secrets", copiedPath, backupPath)
	target.readWholeHistory("Patient/1/note")

	old.cli.requireExit(0, "erase", "--patient", "1", "--yes")
	old.cli.requireExit(0, "export", "--force", backupPath)
	old.cli.requireExit(0, "erase", "--patient", "2", "--yes")
	cli.requireExit(0, "restore", "--secrets", secretsPath, backupPath)
	cli.requireExit(0, "erase", "status")
	for _, key := range []string{"Patient/1/note", "Patient/1/Patient", "Patient/2/note", "Patient/2/AllergyIntolerance"} {
		cli.requireExit(3, "get", key)
		if count := target.countEarlierValues(key); count != 0 {
			t.Errorf("%s has %d earlier values, expected none", key, count)
		}
	}
	cli.requireValue("Patient/3/note", "first")
	cli.requireExit(1, "delete", "Patient/1/Condition")
	cli.requireExit(1, "delete", "Patient/2/Patient")

	// A new archive needs the target's tombstones, although the old cluster's log has replaced the target's.
	oldLog, err := os.ReadFile(filepath.Join(old.cluster.Directory, "admin", "erasures.json"))
	requireNoError(t, errors.Join(err, os.WriteFile(filepath.Join(cluster.Directory, "admin", "erasures.json"), oldLog, 0o600)))
	erasureFixture{historyFixture: target}.restartArchive(0, func(directory string) { requireNoError(t, os.RemoveAll(directory)) })
	cli.requireExit(1, "erase", "status")
	cli.requireExit(0, "erase", "repeat")
}

func (f historyFixture) requireNoValues(key string, versions []maskstore.Version) {
	for _, entry := range f.readWholeHistory(key).Entries {
		if entry.Content == maskstore.ContentValue && slices.Contains(versions, entry.Version) {
			f.Fatalf("the history of %s has the erased value of %v", key, entry.Version)
		}
	}
	if record, err := f.client.GetVersion(f.Context(), key, versions[0]); err == nil {
		f.Fatalf("%s has served the erased %q", key, record.Value)
	}
}

func TestNoSequenceOfErasuresAndOldVolumesServesAnErasedValue(t *testing.T) {
	// Only keys with unsigned tombstones get new values between their erasures.
	_, archived := startArchivedCluster(t)
	f := newErasureFixture(archived, 1)
	random := rand.New(rand.NewPCG(1, 0))
	keys := []string{"letter", "Patient/1/note"}
	requests := []erasure.Request{{Keys: keys[:1]}, {PatientIDs: []string{"1"}}}
	versions, erasedVersions := map[string][]maskstore.Version{}, map[string][]maskstore.Version{}
	ciphertexts, erasedCiphertexts := map[string]string{}, map[string]string{}
	var volumes []string
	var readers []historyFixture // Each asks one archive, because the other's marks would hide its values.
	for index := range f.cluster.RepairAgents {
		configuration, err := maskstore.LoadConfig(f.cluster.ClientConfigPath())
		requireNoError(t, err)
		configuration.RepairAgents = configuration.RepairAgents[index : index+1]
		reader := archived
		reader.client, err = maskstore.Open(t.Context(), configuration)
		requireNoError(t, err)
		defer reader.client.Close()
		readers = append(readers, reader)
	}
	for step := range 16 {
		keyIndex, archiveIndex := random.IntN(2), random.IntN(2)
		key := keys[keyIndex]
		versions[key] = append(versions[key], f.putArchivedValue(key, fmt.Sprint("value ", step)))
		maps.Copy(ciphertexts, f.readCiphertexts())
		switch operation := random.IntN(7); {
		case operation < 2 || len(volumes) == 0:
			volumes = append(volumes, t.TempDir())
			f.restartArchive(archiveIndex, func(directory string) { requireNoError(t, os.CopyFS(volumes[len(volumes)-1], os.DirFS(directory))) })
		case operation < 4:
			f.cli.eraseWithoutSignature(requests[keyIndex])
			erasedVersions[key] = slices.Clone(versions[key])
			for ciphertext, ownerKey := range ciphertexts {
				if ownerKey == key {
					erasedCiphertexts[ciphertext] = key
				}
			}
		case operation < 6:
			f.restartArchive(archiveIndex, func(directory string) {
				requireNoError(t, errors.Join(os.RemoveAll(directory), os.CopyFS(directory, os.DirFS(volumes[random.IntN(len(volumes))]))))
			})
		default:
			f.cli.requireExit(0, "erase", "repeat")
		}
		for key, erased := range erasedVersions {
			for _, reader := range readers {
				reader.requireNoValues(key, erased)
			}
		}
		status := f.cli.run(nil, "erase", "status")
		t.Logf("step %d: %d erased values, status %d", step, len(erasedCiphertexts), status.exitCode)
		for _, directory := range f.listArchiveDirectories() {
			if status.exitCode == 0 {
				waitUntil(t, "no archive has an erased value", func() bool { return len(searchFiles(directory, erasedCiphertexts)) == 0 })
			}
		}
	}
}
