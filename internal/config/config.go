// Package config defines the configuration files. A loader rejects unknown and missing keys,
// and makes every path absolute, relative to the file.
package config

import (
	"bytes"
	"errors"
	"fmt"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/records/envelope"
)

// Host is the part of every configuration that identifies a host and its cluster.
type Host struct {
	CAFile          string `toml:"ca_file"`
	CertificateFile string `toml:"certificate_file"`
	KeyFile         string `toml:"key_file"`
	// MapFile is the map to start from. It is never written.
	MapFile string `toml:"map_file"`
	// StateDirectory holds newer maps and revocation lists. The loaders default it to "state".
	// If it is empty, nothing is persisted.
	StateDirectory string `toml:"state_directory,omitempty"`

	authorityKeyFile string // that of Client.Admin
}

// Client is client.toml or admin.toml.
type Client struct {
	Host
	SecretsFile  string           `toml:"secrets_file"`
	RepairAgents []cluster.Server `toml:"repair_agents,omitempty"`
	Admin        *Admin           `toml:"admin,omitempty"` // nil in client.toml
}

// Admin is the [admin] table of admin.toml.
type Admin struct {
	// AuthorityKeyFile signs certificates, maps and revocation lists.
	AuthorityKeyFile string `toml:"authority_key_file"`
	// IssuedDirectory holds a copy of every issued certificate.
	IssuedDirectory string `toml:"issued_directory"`
}

// Server is server.toml. The server's ID is the one in its certificate.
type Server struct {
	Host
	Listen        string `toml:"listen"`
	MonitorListen string `toml:"monitor_listen"` // empty disables monitoring
	DataDirectory string `toml:"data_directory"`
}

// Repair is repair.toml.
type Repair struct {
	Host
	Listen        string `toml:"listen"`
	MonitorListen string `toml:"monitor_listen"`
	// ArchiveDirectory, unless empty, makes the agent keep the records' history.
	ArchiveDirectory     string `toml:"archive_directory,omitempty"`
	ArchiveRetentionDays int    `toml:"archive_retention_days,omitzero"`
	// AcceptsUnorderedDisks is the administrator's statement that no server runs on a disk that has been replaced.
	AcceptsUnorderedDisks bool `toml:"accept_unordered_disks,omitempty"`
}

// Gateway is gateway.toml.
type Gateway struct {
	Client
	Listen             string `toml:"listen"`
	MonitorListen      string `toml:"monitor_listen"`
	TokenFile          string `toml:"token_file"`
	AuditDirectory     string `toml:"audit_directory,omitempty"`
	AuditLogFile       string `toml:"audit_log_file,omitempty"`
	TLSCertificateFile string `toml:"tls_certificate_file"`
	TLSKeyFile         string `toml:"tls_key_file"`
}

// Open loads the host's credentials and opens its store.
func (h Host) Open() (*pki.Credentials, *cluster.Store, error) {
	credentials, err := pki.LoadCredentials(h.CAFile, h.CertificateFile, h.KeyFile)
	if err != nil {
		return nil, nil, err
	}
	if h.authorityKeyFile != "" {
		// Without a readable key, the administrator can still use the servers that have been activated.
		if authority, err := pki.LoadAuthority(h.CAFile, h.authorityKeyFile); err == nil {
			if err := credentials.UseAuthorityKey(authority); err != nil {
				return nil, nil, err
			}
		}
	}
	store, err := cluster.OpenStore(h.MapFile, h.StateDirectory, credentials.AuthorityKey())
	if err != nil {
		return nil, nil, err
	}
	return credentials, store, nil
}

// LoadKeyring loads the secrets file and checks that it belongs to the cluster of m.
func (c Client) LoadKeyring(m *cluster.Map) (*envelope.Keyring, error) {
	keyring, err := envelope.LoadKeyring(c.SecretsFile)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(keyring.RecordIDCheck(), m.RecordIDCheck) {
		return nil, fmt.Errorf("%s: record ID secret does not match the map of cluster %q", c.SecretsFile, m.ClusterID)
	}
	return keyring, nil
}

// LoadAuthority loads the key that signs certificates, maps and revocation lists.
func (c Client) LoadAuthority() (*pki.Authority, error) {
	if c.Admin == nil {
		return nil, errors.New("configuration has no [admin] table; use admin.toml")
	}
	return pki.LoadAuthority(c.CAFile, c.Admin.AuthorityKeyFile)
}
