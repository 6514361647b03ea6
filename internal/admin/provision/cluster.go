// Package provision creates a cluster's files, and issues and revokes its certificates.
//
// A cluster directory contains
//
//	admin.toml, admin/                      the authority's key, the issued certificates, the latest map
//	client.toml, client/                    a client on the administrator's machine
//	gateway.toml, gateway.token, gateway/   a gateway on that machine
//	ca.crt, cluster.map, secrets.toml       shared by those three
//	servers/<id>/, repair/<id>/             one relocatable bundle for each host
package provision

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/admin/inventory"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/util/atomicfile"
)

// Paths in a cluster directory.
const (
	AdminConfigFileName  = "admin.toml"
	AdminDirectoryName   = "admin"
	ServersDirectoryName = "servers"
	RepairDirectoryName  = "repair"

	authorityKeyPath    = AdminDirectoryName + "/ca.key"
	issuedDirectoryPath = AdminDirectoryName + "/issued"
)

// bundleConcurrency lets the file system batch the fsync calls of several bundles.
const bundleConcurrency = 64

// Spec describes a new cluster.
type Spec struct {
	Servers      []Daemon
	RepairAgents []Daemon
	// ArchiveCount is the number of the first repair agents that keep an archive.
	ArchiveCount int

	Faults         int
	GroupSize      int // zero means the result of SelectGroupSize
	PartitionCount int // zero means cluster.DefaultPartitionCount

	AllowsUnlistedSite bool // for the repair agents; see Issuer

	GatewayListen        string // empty means DefaultGatewayListen
	GatewayMonitorListen string
}

// CountSites returns the number of sites that have a server.
func (s Spec) CountSites() int {
	sites := map[string]bool{}
	for _, server := range s.Servers {
		sites[pki.GetSiteKey(server.Site)] = true
	}
	return len(sites)
}

// GetGroupSize returns GroupSize or its default.
func (s Spec) GetGroupSize() int {
	return cmp.Or(s.GroupSize, SelectGroupSize(s.Faults, s.CountSites()))
}

// GetServerDirectory returns the bundle of a server in a cluster directory.
func GetServerDirectory(directory, id string) string {
	return filepath.Join(directory, ServersDirectoryName, id)
}

// GetRepairDirectory returns the bundle of a repair agent in a cluster directory.
func GetRepairDirectory(directory, id string) string {
	return filepath.Join(directory, RepairDirectoryName, id)
}

// CreateCluster durably writes a new cluster into directory. It never replaces a file, writes
// admin.toml last, and after a failure removes what it created. The cluster serves once Issuer.Activate has run.
func CreateCluster(directory string, spec Spec) error {
	if err := ValidateGroupSize(spec.Faults, spec.GetGroupSize()); err != nil {
		return err
	}
	secrets := envelope.GenerateSecrets()
	issuer, err := newClusterIssuer(directory, spec, secrets)
	if err != nil {
		return err
	}
	if err := spec.validateHosts(issuer.store.Map().GetSites()); err != nil {
		return err
	}
	paths := getTopLevelPaths(directory)
	if err := CheckAbsent(paths...); err != nil {
		return err
	}
	// Of two concurrent calls, only one creates the admin directory.
	if err := cmp.Or(atomicfile.CreateDirectory(directory, directoryMode), os.Mkdir(filepath.Join(directory, AdminDirectoryName), directoryMode)); err != nil {
		return err
	}
	if err = issuer.writeCluster(directory, spec, secrets); err != nil {
		for _, path := range paths {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	return err
}

func getTopLevelPaths(directory string) []string {
	var names []string
	for _, kind := range []Kind{kindAdmin, KindClient, KindGateway} {
		names = append(names, kind.GetConfigFileName(), string(kind))
	}
	names = append(names, CAFileName, MapFileName, SecretsFileName, GatewayTokenFileName, ServersDirectoryName, RepairDirectoryName)
	for index, name := range names {
		names[index] = filepath.Join(directory, name)
	}
	return names
}

// newClusterIssuer creates the authority and the first map, in memory.
func newClusterIssuer(directory string, spec Spec, secrets *envelope.Secrets) (*Issuer, error) {
	keyring, err := envelope.NewKeyring(secrets)
	if err != nil {
		return nil, err
	}
	authority, err := pki.NewAuthority(strings.ToLower(rand.Text()[:12]))
	if err != nil {
		return nil, err
	}
	m, err := cluster.SignMap(cluster.Map{
		ClusterID:      authority.ClusterID(),
		Faults:         spec.Faults,
		GroupSize:      spec.GetGroupSize(),
		PartitionCount: cmp.Or(spec.PartitionCount, cluster.DefaultPartitionCount),
		RecordIDCheck:  keyring.RecordIDCheck(),
		ValueKeyID:     secrets.ActiveValueKey[:],
		BallotEpoch:    1,
		Release8Epoch:  1,
		Servers:        inventory.GetServers(spec.Servers),
	}, authority.Key())
	if err != nil {
		return nil, err
	}
	admin := config.Client{RepairAgents: inventory.GetServers(spec.RepairAgents), Admin: &config.Admin{IssuedDirectory: filepath.Join(directory, issuedDirectoryPath)}}
	return newIssuer(authority, cluster.NewMemoryStore(m), admin), nil
}

// getLocalBundles returns the hosts that share the cluster directory. The administrator is last.
func (s Spec) getLocalBundles() []Bundle {
	gateway := Daemon{Server: cluster.Server{ID: string(KindGateway)}, Listen: cmp.Or(s.GatewayListen, DefaultGatewayListen), MonitorListen: s.GatewayMonitorListen}
	return []Bundle{
		{Kind: KindGateway, Daemon: gateway},
		{Kind: KindClient, Daemon: Daemon{Server: cluster.Server{ID: string(KindClient)}}},
		{Kind: kindAdmin, Daemon: Daemon{Server: cluster.Server{ID: string(kindAdmin)}}},
	}
}

func (s Spec) getRemoteBundles() []Bundle {
	var bundles []Bundle
	for _, server := range s.Servers {
		bundles = append(bundles, Bundle{Kind: KindServer, Daemon: server})
	}
	for index, agent := range s.RepairAgents {
		bundles = append(bundles, Bundle{Kind: KindRepair, Daemon: agent, HasArchive: index < s.ArchiveCount})
	}
	return bundles
}

func (s Spec) validateHosts(sites []string) error {
	kindByID, idByAddress := map[string]Kind{}, map[string]string{}
	for _, bundle := range append(s.getRemoteBundles(), s.getLocalBundles()...) {
		id, address := strings.ToLower(bundle.ID), strings.ToLower(bundle.Address)
		var err error
		if bundle.Kind == KindRepair {
			err = cluster.ValidateAddress(bundle.Address)
			if isLocal := bundle.Site == "" && isLoopbackAddress(bundle.Address); !isLocal {
				err = cmp.Or(err, checkSite(bundle.getIdentity(), sites, s.AllowsUnlistedSite))
			}
		}
		if kind, ok := kindByID[id]; ok {
			err = fmt.Errorf("a %s has the same ID", kind)
		} else if otherID, ok := idByAddress[address]; ok && address != "" {
			err = fmt.Errorf("%q has the same address %q", otherID, bundle.Address)
		}
		if err = cmp.Or(err, bundle.validate()); err != nil {
			return fmt.Errorf("%s %q: %w", bundle.Kind, bundle.ID, err)
		}
		kindByID[id], idByAddress[address] = bundle.Kind, bundle.ID
	}
	return nil
}

func (i *Issuer) writeCluster(directory string, spec Spec, secrets *envelope.Secrets) error {
	if err := atomicfile.CreateDirectory(i.admin.Admin.IssuedDirectory, directoryMode); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(bundleConcurrency)
	for _, bundle := range spec.getRemoteBundles() {
		getDirectory := GetServerDirectory
		if bundle.Kind == KindRepair {
			getDirectory = GetRepairDirectory
		}
		group.Go(func() error { return i.writeBundle(getDirectory(directory, bundle.ID), bundle) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	secretsText, err := secrets.Encode()
	if err != nil {
		return err
	}
	var files fileSet
	files.addSecret(SecretsFileName, secretsText)
	files.addSecret(authorityKeyPath, pki.EncodeKey(i.authority.Key()))
	i.addTrustFiles(&files)
	for _, bundle := range spec.getLocalBundles() {
		if err := i.addHostFiles(&files, bundle, string(bundle.Kind)); err != nil {
			return err
		}
	}
	return files.createFiles(directory)
}
