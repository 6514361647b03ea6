package durability

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

// extractArchive returns the directory of the unchanged files, and their paths.
func (r release) extractArchive(t *testing.T) (root string, paths []string) {
	archive, err := zip.OpenReader("testdata/release-" + r.name + ".zip")
	requireNoError(t, err)
	defer archive.Close()
	root = t.TempDir()
	return root, copyFiles(t, archive, root)
}

var loopbackAddressPattern = regexp.MustCompile(`127\.0\.0\.1:\d+`)

// unpackRelease extracts the archive and opens its cluster. Only what binds the files to a machine and a date
// changes: the ports, for which it signs the next epoch of the map, and certificates that are about to expire.
func unpackRelease(t *testing.T, r release) (f *fixture, root string) {
	t.Parallel()
	ports, err := devcluster.ReservePorts(16)
	requireNoError(t, err)
	t.Cleanup(ports.Release)
	moveAddress := func(address string) string {
		port, _ := strconv.Atoi(strings.TrimPrefix(address, "127.0.0.1:"))
		return "127.0.0.1:" + strconv.Itoa(port-r.basePort+ports.First)
	}

	root, paths := r.extractArchive(t)
	directory := filepath.Join(root, "cluster")
	authority, err := pki.LoadAuthority(filepath.Join(directory, "ca.crt"), filepath.Join(directory, "admin", "ca.key"))
	requireNoError(t, err)
	released, err := cluster.ParseMap(readFile(t, filepath.Join(directory, "admin", "state", "cluster.map")), authority.PublicKey())
	requireNoError(t, err)
	servers := slices.Clone(released.Servers)
	for index := range servers {
		servers[index].Address = moveAddress(servers[index].Address)
	}
	moved, err := cluster.SignMap(released.NewSuccessor(servers, nil), authority.Key())
	requireNoError(t, err)
	for _, path := range paths {
		contents := readFile(t, path)
		switch filepath.Ext(path) {
		case ".toml":
			contents = []byte(loopbackAddressPattern.ReplaceAllStringFunc(string(contents), moveAddress))
		case ".map":
			contents = moved.Signed()
		case ".crt":
			if filepath.Base(path) != "ca.crt" && filepath.Base(filepath.Dir(path)) != "issued" {
				contents = renewCertificate(t, authority, contents)
			}
		}
		requireNoError(t, os.WriteFile(path, contents, 0o600))
	}

	f = newFixture(t, devcluster.Options{Directory: directory})
	for _, path := range paths {
		if filepath.Dir(path) == filepath.Join(root, "expected") {
			f.expected[filepath.Base(path)] = readFile(t, path)
		}
	}
	return f, root
}

// renewCertificate keeps a certificate for as long as it is valid. It always renews that of s6, so that renewal is tested before it is needed.
func renewCertificate(t *testing.T, authority *pki.Authority, certificate []byte) []byte {
	identity, publicKey, err := pki.ParseCertificate(certificate)
	requireNoError(t, err)
	if identity.ID == "s6" || identity.ExpiresSoon(time.Now()) && identity.ID != "revoked" {
		certificate, err = authority.Issue(identity, publicKey, time.Now(), pki.DefaultValidity)
		requireNoError(t, err)
	}
	return certificate
}

// copyFiles overwrites existing files in place, as cp -rT does. It returns their paths.
func copyFiles(t *testing.T, source fs.FS, outputDirectory string) (paths []string) {
	t.Helper()
	requireNoError(t, fs.WalkDir(source, ".", func(name string, entry fs.DirEntry, err error) error {
		path := filepath.Join(outputDirectory, name)
		if err != nil || entry.IsDir() {
			return errors.Join(err, os.MkdirAll(path, 0o700))
		}
		contents, err := fs.ReadFile(source, name)
		paths = append(paths, path)
		return errors.Join(err, os.WriteFile(path, contents, 0o600))
	}))
	return paths
}

// copyBundles does nothing for a release after the first, whose servers' bundles have no data directory.
func (f *fixture) copyBundles(root string) {
	for _, server := range f.Servers {
		source := filepath.Join(root, "bundles", server.ID, "data")
		if _, err := os.Stat(source); err == nil {
			copyFiles(f.t, os.DirFS(source), server.DataDirectory)
		}
	}
}

func (f *fixture) newCommand(arguments ...string) *exec.Cmd {
	return exec.CommandContext(f.ctx, clustertest.BuildBinary(f.t, "maskstore"), append(arguments, "--config", f.AdminConfigPath())...)
}

func (f *fixture) fetchURL(url, token string) string {
	f.t.Helper()
	request, err := http.NewRequestWithContext(f.ctx, http.MethodGet, url, nil)
	requireNoError(f.t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	requireNoError(f.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	requireNoError(f.t, err)
	return string(body)
}

// startServer starts a server while no repair agent runs, and returns what it has loaded.
func (f *fixture) startServer(server *devcluster.Process) (recordCount, incompleteCount int) {
	f.t.Helper()
	requireNoError(f.t, errors.Join(server.Start(), server.WaitUntilLive(f.ctx)))
	gauges := map[string]int{}
	for line := range strings.Lines(f.fetchURL("http://"+server.MonitorAddress+"/metrics", "")) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), " ")
		gauges[name], _ = strconv.Atoi(value)
	}
	return gauges["maskstore_server_records"], gauges[`maskstore_server_partitions{state="incomplete"}`]
}

// requireReleasedRecords also covers the tombstones and the imported records.
func (f *fixture) requireReleasedRecords(configPath string) {
	f.t.Helper()
	f.requireExpectedValues(configPath)
	client := f.openClient(configPath)
	defer client.Close()
	for _, key := range []string{"deleted", "deleted-conditionally"} {
		if _, err := client.Get(f.ctx, key); !errors.Is(err, maskstore.ErrNotFound) {
			f.t.Errorf("Get(%q) returned error %v, expected ErrNotFound", key, err)
		}
	}
	for patient, allergen := range map[string]string{"p1": "latex", "p2": "peanut"} {
		record, err := client.Get(f.ctx, "Patient/"+patient+"/AllergyIntolerance")
		if !errors.Is(err, f.unprovenListErr) || !json.Valid(record.Value) || !bytes.Contains(record.Value, []byte(allergen)) {
			f.t.Errorf("the allergies of %s are %q with error %v, expected a Bundle with %q", patient, record.Value, err, allergen)
		}
	}
}

func TestReleasedClusterOpensWhole(t *testing.T) {
	runForEachRelease(t, allReleases, testClusterOpensWhole)
}

func testClusterOpensWhole(t *testing.T, r release) {
	f, root := unpackRelease(t, r)
	auditPath := filepath.Join(f.Directory, "gateway", "audit.log")
	releasedAuditLog := readFile(t, auditPath)
	requireWholeServers := func(pendingHolderCount int) {
		for index, server := range f.Servers {
			expectedCount := r.recordCount
			if index < pendingHolderCount {
				expectedCount++
			}
			if recordCount, incompleteCount := f.startServer(server); recordCount != expectedCount || incompleteCount > 0 {
				t.Fatalf("%s has %d records and %d incomplete partitions, expected %d and 0", server.ID, recordCount, incompleteCount, expectedCount)
			}
		}
		requireNoError(t, errors.Join(f.Start(f.ctx), f.WaitUntilActive(f.ctx)))
	}
	requireWholeServers(4)
	f.requireReleasedRecords(filepath.Join(root, "bundles", "ward", "client.toml"))

	token, err := f.ReadGatewayToken()
	requireNoError(t, err)
	if body := f.fetchURL(f.GatewayURL()+"/v1/records/gateway", token); body != string(f.expected["gateway"]) {
		t.Errorf("the gateway returned %q, expected %q", body, f.expected["gateway"])
	}
	addedEntries := clustertest.ReadAuditLog(t, auditPath+".d")
	if !bytes.Equal(readFile(t, auditPath), releasedAuditLog) || !bytes.Contains(addedEntries, []byte(`"operation":"get"`)) {
		t.Errorf("the audit directory has %q, expected the read's entry there and the released log unchanged", addedEntries)
	}
	revoked := exec.CommandContext(f.ctx, clustertest.BuildBinary(t, "maskstore"),
		"get", "gateway", "--timeout", "1s", "--config", filepath.Join(root, "bundles", "revoked", "client.toml"))
	if revoked.Run() == nil {
		t.Errorf("a client that %s revoked can read", r.name)
	}

	// Configuration management installs the old bundles again, on running servers and on stopped ones.
	f.copyBundles(root)
	f.requireReleasedRecords(f.ClientConfigPath())
	requireNoError(t, f.RepairAgents[0].Kill())
	f.killServers()
	f.copyBundles(root)
	requireWholeServers(len(f.Servers))
	f.requireReleasedRecords(f.ClientConfigPath())
}

func TestReleasedBackupRestores(t *testing.T) {
	runForEachRelease(t, slices.Concat(allReleases, releasesWithArchives), testBackupRestores)
}

func testBackupRestores(t *testing.T, r release) {
	released, root := unpackRelease(t, r)
	f := newFixture(t, devcluster.Options{Faults: new(0)})
	requireNoError(t, f.Start(f.ctx))
	restore := f.newCommand("restore", filepath.Join(root, "records.backup"), "--secrets", filepath.Join(released.Directory, "secrets.toml"))
	if output, err := restore.CombinedOutput(); err != nil {
		t.Fatalf("restore: %v\n%s", err, output)
	}
	f.expected = released.expected
	delete(f.expected, "after-restart") // These two were written after the export.
	delete(f.expected, "pending")
	f.requireReleasedRecords(f.ClientConfigPath())
}

func TestOldBundlesOnEmptyDisksAreIncomplete(t *testing.T) {
	f, root := unpackRelease(t, firstRelease)
	for _, server := range f.Servers {
		requireNoError(t, os.RemoveAll(server.DataDirectory))
	}
	f.copyBundles(root)
	for _, server := range f.Servers {
		if _, incompleteCount := f.startServer(server); incompleteCount != f.Map().PartitionCount {
			t.Errorf("%s has %d incomplete partitions, expected all %d", server.ID, incompleteCount, f.Map().PartitionCount)
		}
	}
}

// The copy replaces the only manifest. It also truncates the first segment, which only s1 still has.
func TestOldBundlesCopiedBeforeUpgradeLeaveLaterSegments(t *testing.T) {
	f, root := unpackRelease(t, firstRelease)
	f.copyBundles(root)
	for _, server := range f.Servers {
		recordCount, incompleteCount := f.startServer(server)
		if incompleteCount != f.Map().PartitionCount || server.ID != "s1" && recordCount < firstRelease.recordCount {
			t.Errorf("%s has %d records and %d incomplete partitions, expected at least %d and all", server.ID, recordCount, incompleteCount, firstRelease.recordCount)
		}
	}
}
