package provision

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"path"
	"time"

	"pickett.example/maskstore/internal/admin/inventory"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/pki"
)

// Kind is the type of host that a bundle configures. It names the bundle's configuration, certificate and key files.
type Kind string

// The kinds.
const (
	KindServer  Kind = "server"
	KindRepair  Kind = "repair"
	KindClient  Kind = "client"
	KindGateway Kind = "gateway"
	kindAdmin   Kind = "admin"
)

// File names in a cluster directory and in a bundle.
const (
	CAFileName           = "ca.crt"
	MapFileName          = "cluster.map"
	SecretsFileName      = "secrets.toml"
	GatewayTokenFileName = "gateway.token"
	DataDirectoryName    = "data"
	stateDirectoryName   = "state"
	archiveDirectoryName = "archive"
	auditDirectoryName   = "audit"
)

// DefaultGatewayListen is the gateway's address unless another is given.
const DefaultGatewayListen = "127.0.0.1:7480"

var roleByKind = map[Kind]pki.Role{
	KindServer: pki.RoleServer, KindRepair: pki.RoleRepair, KindClient: pki.RoleClient, KindGateway: pki.RoleClient, kindAdmin: pki.RoleAdmin,
}

// GetConfigFileName returns the name of the kind's configuration file.
func (k Kind) GetConfigFileName() string { return string(k) + ".toml" }

// GetKeyFileName returns the name of the kind's private key file.
func (k Kind) GetKeyFileName() string { return string(k) + ".key" }

// HasSecrets reports whether the kind's bundle contains the cluster's secrets.
func (k Kind) HasSecrets() bool { return roleByKind[k] == pki.RoleClient }

// Daemon describes a host. A client needs only an ID and a site. An empty MonitorListen disables monitoring.
type Daemon = inventory.Entry

// getListen defaults to Address if that is a loopback address, and otherwise to its port on every interface.
func (b Bundle) getListen() string {
	if b.Listen != "" {
		return b.Listen
	}
	_, port, err := net.SplitHostPort(b.Address)
	if err != nil || isLoopbackAddress(b.Address) {
		return b.Address
	}
	return ":" + port
}

func isLoopbackAddress(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// Bundle describes a directory with everything that one host needs. It can be moved anywhere.
// Only a client's or a gateway's bundle contains the cluster's secrets.
type Bundle struct {
	HasArchive bool // of a repair agent
	Daemon
	Kind Kind
	// RequestPEM is the host's signing request. With it, the bundle has no private key.
	RequestPEM []byte
	Validity   time.Duration // of the certificate; zero means pki.DefaultValidity
}

func (b Bundle) getIdentity() pki.Identity {
	return pki.Identity{ID: b.ID, Site: b.Site, Role: roleByKind[b.Kind]}
}

func (b Bundle) validate() error {
	if err := b.getIdentity().Validate(); err != nil {
		return err
	}
	if b.Kind == KindClient || b.Kind == kindAdmin {
		return nil
	}
	return config.ValidateListeners(b.getListen(), b.MonitorListen)
}

// CreateBundle creates directory, which must not exist, for a host that joins an existing cluster.
// A bundle has no data or state directory, so copying it over a used one changes neither.
func (i *Issuer) CreateBundle(directory string, bundle Bundle) error {
	if _, ok := roleByKind[bundle.Kind]; !ok || bundle.Kind == kindAdmin {
		return fmt.Errorf("bundle kind is %q, expected server, repair, client or gateway", bundle.Kind)
	}
	if err := cmp.Or(bundle.validate(), CheckAbsent(directory), i.checkIdentity(bundle.getIdentity(), true)); err != nil {
		return err
	}
	return i.writeBundle(directory, bundle)
}

func (i *Issuer) writeBundle(directory string, bundle Bundle) error {
	var files fileSet
	if bundle.Kind.HasSecrets() {
		if _, err := i.loadSecrets(); err != nil {
			return err
		}
		secrets, err := os.ReadFile(i.admin.SecretsFile)
		if err != nil {
			return err
		}
		files.addSecret(SecretsFileName, secrets)
	}
	i.addTrustFiles(&files)
	if err := i.addHostFiles(&files, bundle, ""); err != nil {
		return err
	}
	return files.createFiles(directory)
}

func (i *Issuer) addTrustFiles(files *fileSet) {
	files.addPublic(CAFileName, i.authority.CertificatePEM())
	files.addPublic(MapFileName, i.store.Map().Signed())
	if revocations := i.store.Revocations(); revocations != nil {
		files.addPublic(cluster.RevocationsFileName, revocations.Signed())
	}
}

// addHostFiles adds the host's configuration, and its certificate and key in subdirectory.
func (i *Issuer) addHostFiles(files *fileSet, bundle Bundle, subdirectory string) (err error) {
	host := config.Host{
		CAFile:          CAFileName,
		CertificateFile: path.Join(subdirectory, string(bundle.Kind)+certificateExtension),
		KeyFile:         path.Join(subdirectory, bundle.Kind.GetKeyFileName()),
		MapFile:         MapFileName,
		StateDirectory:  path.Join(subdirectory, stateDirectoryName),
	}
	var certificate Certificate
	if validity := cmp.Or(bundle.Validity, pki.DefaultValidity); bundle.RequestPEM != nil {
		certificate, err = i.IssueRequest(bundle.getIdentity(), bundle.RequestPEM, validity)
	} else {
		key := pki.GenerateKey()
		files.addSecret(host.KeyFile, pki.EncodeKey(key))
		certificate, err = i.signCertificate(bundle.getIdentity(), key.Public().(ed25519.PublicKey), validity)
	}
	if err != nil {
		return err
	}
	files.addPublic(host.CertificateFile, certificate.PEM)
	if bundle.Kind == KindGateway {
		files.addSecret(GatewayTokenFileName, []byte(rand.Text()+rand.Text()+"\n"))
	}
	files.addConfig(bundle.Kind.GetConfigFileName(), i.buildConfig(bundle, host, subdirectory))
	return nil
}

func (i *Issuer) buildConfig(bundle Bundle, host config.Host, subdirectory string) any {
	client := config.Client{Host: host, SecretsFile: SecretsFileName, RepairAgents: i.admin.RepairAgents}
	switch bundle.Kind {
	case KindServer:
		return config.Server{Host: host, Listen: bundle.getListen(), MonitorListen: bundle.MonitorListen, DataDirectory: DataDirectoryName}
	case KindRepair:
		repair := config.Repair{Host: host, Listen: bundle.getListen(), MonitorListen: bundle.MonitorListen}
		if bundle.HasArchive {
			repair.ArchiveDirectory = archiveDirectoryName
		}
		return repair
	case KindGateway:
		return config.Gateway{
			Client: client, Listen: bundle.getListen(), MonitorListen: bundle.MonitorListen,
			TokenFile: GatewayTokenFileName, AuditDirectory: path.Join(subdirectory, auditDirectoryName),
		}
	case kindAdmin:
		client.Admin = &config.Admin{AuthorityKeyFile: authorityKeyPath, IssuedDirectory: issuedDirectoryPath}
	}
	return client
}
