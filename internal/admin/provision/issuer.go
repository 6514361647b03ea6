package provision

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"pickett.example/maskstore/internal/admin/issued"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/distribution"
	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/util/atomicfile"
)

const (
	certificateExtension = ".crt"
	issuedIndexFileName  = "issued.index" // in the state directory
)

// Issuer issues and revokes certificates, and keeps a copy of each one. It is safe for concurrent use.
type Issuer struct {
	// AllowsUnlistedSite permits certificates for a site that has no server, such as a clinic with only workstations.
	AllowsUnlistedSite bool

	authority *pki.Authority
	store     *cluster.Store
	admin     config.Client
	issued    issued.Directory
	publisher *distribution.Publisher
}

// Certificate is an issued certificate.
type Certificate struct {
	issued.Certificate
	IsRevoked bool `json:"revoked"`
	IsRenewed bool `json:"renewed"` // a later certificate has the same ID, role and key
}

func (c Certificate) isUsable(now time.Time) bool { return !c.IsRevoked && !now.After(c.NotAfter) }

// OpenIssuer returns the issuer of admin.toml. It does not need the administrator's own
// certificate, so it can renew that certificate after it has expired.
func OpenIssuer(admin config.Client) (*Issuer, error) {
	authority, err := admin.LoadAuthority()
	if err != nil {
		return nil, err
	}
	store, err := cluster.OpenStore(admin.MapFile, admin.StateDirectory, authority.PublicKey())
	if err != nil {
		return nil, err
	}
	if err := store.CheckFiles(); err != nil {
		return nil, fmt.Errorf(`%w; run "maskstore status" to get the servers' copy, or restore it from the latest backup`, err)
	}
	return newIssuer(authority, store, admin), nil
}

func newIssuer(authority *pki.Authority, store *cluster.Store, admin config.Client) *Issuer {
	publisher := &distribution.Publisher{Store: store, Key: authority.Key(), DownloadTimeout: pullTimeout / 2}
	directory := issued.Directory{Path: admin.Admin.IssuedDirectory, Authority: authority}
	if admin.StateDirectory != "" { // CreateCluster has none, and only adds certificates.
		directory = directory.WithIndex(filepath.Join(admin.StateDirectory, issuedIndexFileName))
	}
	return &Issuer{authority: authority, store: store, admin: admin, issued: directory, publisher: publisher}
}

// Map returns the administrator's latest map.
func (i *Issuer) Map() *cluster.Map { return i.store.Map() }

// Issue certifies publicKey for the ID, site and role of identity. It refuses the key of a revoked certificate.
func (i *Issuer) Issue(identity pki.Identity, publicKey ed25519.PublicKey, validity time.Duration) (Certificate, error) {
	if i.store.Revocations() != nil {
		certificates, err := i.findCertificates(func(index *issued.Index) ([]issued.Entry, error) {
			return index.FindByKey(pki.HashPublicKey(publicKey)), nil
		})
		if err != nil {
			return Certificate{}, err
		}
		for _, certificate := range certificates {
			if certificate.IsRevoked && certificate.PublicKey.Equal(publicKey) {
				return Certificate{}, fmt.Errorf("the key is that of revoked certificate %s; create a new key with cert request", certificate.Serial)
			}
		}
	}
	if i.store.Revocations().IsKeyRevoked(pki.HashPublicKey(publicKey)) {
		return Certificate{}, errors.New("the key is revoked; create a new key with cert request")
	}
	return i.signCertificate(identity, publicKey, validity)
}

// IssueRequest is Issue for a PEM signing request, which must ask for exactly the expected ID, site and role.
func (i *Issuer) IssueRequest(expected pki.Identity, requestPEM []byte, validity time.Duration) (Certificate, error) {
	if err := i.checkIdentity(expected, false); err != nil {
		return Certificate{}, err
	}
	requested, publicKey, err := pki.ParseRequest(requestPEM)
	if err != nil {
		return Certificate{}, fmt.Errorf("signing request: %w", err)
	}
	if requested.ID != expected.ID || requested.Role != expected.Role || requested.Site != expected.Site {
		return Certificate{}, fmt.Errorf("signing request is for %s %q at site %q, expected %s %q at site %q",
			requested.Role, requested.ID, requested.Site, expected.Role, expected.ID, expected.Site)
	}
	return i.Issue(expected, publicKey, validity)
}

// Renew issues a certificate with the identity and key of previous, which ListCurrent returned.
func (i *Issuer) Renew(previous Certificate, validity time.Duration) (Certificate, error) {
	if err := i.store.Reload(); err != nil { // Another command may have revoked it meanwhile.
		return Certificate{}, err
	}
	if i.store.IsRevoked(previous.Identity) {
		return Certificate{}, fmt.Errorf("certificate %s of %q is revoked; create a new key with cert request", previous.Serial, previous.ID)
	}
	now := time.Now()
	if now.Before(previous.NotBefore) { // A clock that was ahead has dated it, and no host would accept that date.
		return i.signCertificate(previous.Identity, previous.PublicKey, validity)
	}
	if err := i.checkServerID(previous.Identity); err != nil {
		return Certificate{}, err
	}
	certificatePEM, err := i.authority.Renew(previous.Identity, previous.PublicKey, now, validity)
	if err != nil {
		return Certificate{}, err
	}
	return i.recordCertificate(certificatePEM)
}

func (i *Issuer) checkServerID(identity pki.Identity) error {
	m := i.store.Map()
	if index, ok := m.FindServer(identity.ID); ok && (identity.Role != pki.RoleServer || identity.Site != m.Servers[index].Site) {
		return fmt.Errorf("ID %q belongs to a server at site %q, not to a %s at site %q", identity.ID, m.Servers[index].Site, identity.Role, identity.Site)
	}
	return nil
}

// checkNameIsUsable fails if the list would revoke a certificate for the ID and the site of identity that is issued at issuedAt.
func (i *Issuer) checkNameIsUsable(identity pki.Identity, issuedAt time.Time) error {
	for _, name := range []struct {
		field, value string
		cutoff       time.Time
	}{
		{"site", identity.Site, i.store.Revocations().GetCutoff(pki.Identity{Site: identity.Site})},
		{"ID", identity.ID, i.store.Revocations().GetCutoff(pki.Identity{ID: identity.ID})},
	} {
		if name.cutoff.Equal(revocation.PermanentCutoff) {
			return fmt.Errorf("%s %q is revoked permanently; choose a new %[1]s", name.field, name.value)
		}
		if !issuedAt.After(name.cutoff) {
			return fmt.Errorf("%s %q is revoked until %s; choose a new %[1]s", name.field, name.value, name.cutoff.Format(time.RFC3339))
		}
	}
	return nil
}

func (i *Issuer) signCertificate(identity pki.Identity, publicKey ed25519.PublicKey, validity time.Duration) (Certificate, error) {
	issuedAt := time.Now().Truncate(time.Second)
	if err := cmp.Or(i.checkServerID(identity), i.checkNameIsUsable(identity, issuedAt)); err != nil {
		return Certificate{}, err
	}
	identity.PostdatedTo = time.Time{}
	if cutoff := i.store.Revocations().GetClientCutoff(identity.Site); identity.Role != pki.RoleServer && !issuedAt.After(cutoff) {
		identity.PostdatedTo = cutoff.Add(time.Second) // The site was removed a short time ago.
	}
	certificatePEM, err := i.authority.Issue(identity, publicKey, issuedAt, validity)
	if err != nil {
		return Certificate{}, err
	}
	return i.recordCertificate(certificatePEM)
}

// recordCertificate keeps a copy of a certificate that was just signed.
func (i *Issuer) recordCertificate(certificatePEM []byte) (Certificate, error) {
	certificate, err := i.parseCertificate(certificatePEM)
	if err != nil {
		return Certificate{}, err
	}
	return certificate, i.issued.Add(certificate.Certificate)
}

func (i *Issuer) parseCertificate(certificatePEM []byte) (Certificate, error) {
	certificate, err := i.issued.Parse(certificatePEM)
	return Certificate{Certificate: certificate, IsRevoked: i.store.IsRevoked(certificate.Identity)}, err
}

// CreateRequest writes a new private key to keyFile and its signing request to requestFile. It replaces neither.
func CreateRequest(identity pki.Identity, keyFile, requestFile string) error {
	key := pki.GenerateKey()
	requestPEM, err := pki.CreateRequest(identity, key)
	if err = cmp.Or(err, CheckAbsent(keyFile, requestFile)); err != nil {
		return err
	}
	if err := atomicfile.Create(keyFile, pki.EncodeKey(key), secretFileMode); err != nil {
		return err
	}
	if err := atomicfile.Create(requestFile, requestPEM, publicFileMode); err != nil {
		return errors.Join(err, os.Remove(keyFile))
	}
	return atomicfile.SyncDirectory(filepath.Dir(keyFile))
}

// CheckCertificateDestination returns an error unless path is absent or holds a certificate with the
// ID and role of identity. So a mistyped path never destroys a key or another host's certificate.
func CheckCertificateDestination(path string, identity pki.Identity) error {
	existingPEM, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		_, err = os.Stat(filepath.Dir(path))
		return err
	} else if err != nil {
		return err
	}
	if existing, _, err := pki.ParseCertificate(existingPEM); err != nil || existing.ID != identity.ID || existing.Role != identity.Role {
		return fmt.Errorf("%s exists and is not a certificate of %s %q", path, identity.Role, identity.ID)
	}
	return nil
}

// Save atomically writes the certificate to path, if CheckCertificateDestination permits it.
func (c Certificate) Save(path string) error {
	if err := CheckCertificateDestination(path, c.Identity); err != nil {
		return err
	}
	return atomicfile.Write(path, c.PEM, publicFileMode)
}
