package config

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/util/tomlfile"
)

const defaultStateDirectory = "state"

// LoadClient reads client.toml or admin.toml.
func LoadClient(path string) (Client, error) {
	return loadFile(path, []string{"client.toml", "admin.toml"}, (*resolver).resolveClient)
}

// LoadServer reads server.toml.
func LoadServer(path string) (Server, error) {
	return loadFile(path, []string{"server.toml"}, func(r *resolver, server *Server) {
		r.resolveHost(&server.Host)
		r.checkListeners(server.Listen, server.MonitorListen)
		r.requirePath("data_directory", &server.DataDirectory)
	})
}

// LoadRepair reads repair.toml.
func LoadRepair(path string) (Repair, error) {
	return loadFile(path, []string{"repair.toml"}, func(r *resolver, repair *Repair) {
		r.resolveHost(&repair.Host)
		r.checkListeners(repair.Listen, repair.MonitorListen)
		r.resolveArchive(repair)
	})
}

// LoadGateway reads gateway.toml.
func LoadGateway(path string) (Gateway, error) {
	return loadFile(path, []string{"gateway.toml"}, func(r *resolver, gateway *Gateway) {
		r.resolveClient(&gateway.Client)
		r.checkListeners(gateway.Listen, gateway.MonitorListen)
		r.requirePath("token_file", &gateway.TokenFile)
		r.resolveAuditDestination(gateway)
		if gateway.TLSCertificateFile != "" || gateway.TLSKeyFile != "" {
			r.requirePath("tls_certificate_file", &gateway.TLSCertificateFile)
			r.requirePath("tls_key_file", &gateway.TLSKeyFile)
		}
	})
}

// loadFile accepts any file name. If the content is invalid and the name is not in usualNames, the error
// lists them, because the likely cause is a configuration of another kind.
func loadFile[T any](path string, usualNames []string, resolve func(*resolver, *T)) (T, error) {
	loaded, err := decodeFile(path, resolve)
	if _, isUnreadable := errors.AsType[*fs.PathError](err); err != nil && !isUnreadable && !slices.Contains(usualNames, filepath.Base(path)) {
		err = fmt.Errorf("%w (this command expects a configuration like %s)", err, strings.Join(usualNames, " or "))
	}
	return loaded, err
}

func decodeFile[T any](path string, resolve func(*resolver, *T)) (T, error) {
	var loaded, zero T
	if err := tomlfile.Load(path, &loaded); err != nil {
		return zero, err
	}
	absolutePath, err := GetAbsolutePath(path)
	if err != nil {
		return zero, err
	}
	r := resolver{directory: filepath.Dir(absolutePath)}
	if resolve(&r, &loaded); r.err != nil {
		return zero, fmt.Errorf("%s: %w", path, r.err)
	}
	return loaded, nil
}

// resolver makes paths absolute and keeps the first validation error.
type resolver struct {
	directory string
	err       error
}

func (r *resolver) resolveHost(host *Host) {
	r.requirePath("ca_file", &host.CAFile)
	r.requirePath("certificate_file", &host.CertificateFile)
	r.requirePath("key_file", &host.KeyFile)
	r.requirePath("map_file", &host.MapFile)
	host.StateDirectory = cmp.Or(host.StateDirectory, defaultStateDirectory)
	r.resolvePath(&host.StateDirectory)
}

func (r *resolver) resolveClient(client *Client) {
	r.resolveHost(&client.Host)
	r.requirePath("secrets_file", &client.SecretsFile)
	for _, agent := range client.RepairAgents {
		if err := cmp.Or(pki.ValidateID(agent.ID), cluster.ValidateAddress(agent.Address)); err != nil {
			r.err = cmp.Or(r.err, fmt.Errorf("repair_agents: %w", err))
		}
	}
	if client.Admin != nil {
		r.requirePath("admin.authority_key_file", &client.Admin.AuthorityKeyFile)
		r.requirePath("admin.issued_directory", &client.Admin.IssuedDirectory)
		client.authorityKeyFile = client.Admin.AuthorityKeyFile
	}
}

func (r *resolver) resolveArchive(repair *Repair) {
	const defaultRetentionDays, maxRetentionDays = 30, 36_500
	if days := repair.ArchiveRetentionDays; days < 0 || days > maxRetentionDays {
		r.err = cmp.Or(r.err, fmt.Errorf("archive_retention_days is %d, expected 1 to %d", days, maxRetentionDays))
	}
	if repair.ArchiveDirectory != "" {
		r.resolvePath(&repair.ArchiveDirectory)
		repair.ArchiveRetentionDays = cmp.Or(repair.ArchiveRetentionDays, defaultRetentionDays)
	}
}

func (r *resolver) resolveAuditDestination(gateway *Gateway) {
	switch {
	case gateway.AuditLogFile == "":
		r.requirePath("audit_directory", &gateway.AuditDirectory)
	case gateway.AuditDirectory == "":
		r.resolvePath(&gateway.AuditLogFile)
	default:
		r.err = cmp.Or(r.err, errors.New("both audit_directory and audit_log_file are set, expected only one"))
	}
}

func (r *resolver) requirePath(key string, path *string) {
	if *path == "" {
		r.err = cmp.Or(r.err, fmt.Errorf("%s is missing", key))
	}
	r.resolvePath(path)
}

func (r *resolver) resolvePath(path *string) {
	if *path != "" && !filepath.IsAbs(*path) {
		*path = joinPath(r.directory, *path)
	}
}

func (r *resolver) checkListeners(listen, monitorListen string) {
	r.err = cmp.Or(r.err, ValidateListeners(listen, monitorListen))
}

// ValidateListeners checks the values of listen and monitor_listen. The latter may be empty.
func ValidateListeners(listen, monitorListen string) error {
	if err := validateListenAddress("listen", listen); err != nil || monitorListen == "" {
		return err
	}
	return validateListenAddress("monitor_listen", monitorListen)
}

func validateListenAddress(key, address string) error {
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil {
		return fmt.Errorf("%s is %q, expected host:port or :port", key, address)
	}
	return nil
}
