// Package issued keeps the administrator's copy of each issued certificate, and finds some without reading the others.
//
// The files are authoritative, and an administrator may add or remove them. The index only says which files
// to read, and is rebuilt when it is missing or damaged. See journal/certificate-index.md.
package issued

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/util/atomicfile"
)

const (
	fileExtension = ".crt"
	fileMode      = 0o644
	// readBatchSize files are read by one goroutine.
	readBatchSize = 256
)

// standardFileName matches the names that Add gives. A certificate that was copied from a host may have any name.
var standardFileName = regexp.MustCompile(fmt.Sprintf(`-[0-9a-f]{%d}\.crt$`, 2*pki.SerialBytes))

// Directory holds one file for each certificate. Several goroutines and processes may use it at once.
type Directory struct {
	Path string
	// IndexPath is outside Path. If it is empty, Query must not be called.
	IndexPath string
	Authority *pki.Authority

	// hasCheckedPages, unless nil, lets further uses skip checkPages once that has passed. It takes time in proportion
	// to the index, and the renewal of a fleet adds a certificate for each host.
	hasCheckedPages *atomic.Bool
}

// WithIndex returns a copy of d with the given IndexPath, for the use of one command.
func (d Directory) WithIndex(path string) Directory {
	d.IndexPath = path
	d.hasCheckedPages = &atomic.Bool{}
	return d
}

// Certificate is one that the directory's authority has signed.
type Certificate struct {
	pki.Identity
	PublicKey ed25519.PublicKey `json:"-"`
	PEM       []byte            `json:"-"`

	unreadFileName string // set only by Index.ListIdentities
}

// Load reads and verifies the file of a result of Index.ListIdentities. It returns any other certificate unchanged.
func (d Directory) Load(listed Certificate) (Certificate, error) {
	if listed.unreadFileName == "" {
		return listed, nil
	}
	certificate, err := d.readFile(listed.unreadFileName)
	if err == nil && certificate.Serial != listed.Serial {
		err = fmt.Errorf("%s has the serial number %s, expected %s", filepath.Join(d.Path, listed.unreadFileName), certificate.Serial, listed.Serial)
	}
	return certificate, err
}

// Parse verifies and decodes a certificate, which may have expired.
func (d Directory) Parse(certificatePEM []byte) (Certificate, error) {
	if err := d.Authority.CheckSignature(certificatePEM); err != nil {
		return Certificate{}, err
	}
	identity, publicKey, err := pki.ParseCertificate(certificatePEM)
	return Certificate{Identity: identity, PublicKey: publicKey, PEM: certificatePEM}, err
}

// Add durably stores certificate.
func (d Directory) Add(certificate Certificate) error {
	fileName := certificate.ID + "-" + certificate.Serial + fileExtension
	return d.indexNewFile(newEntry(fileName, certificate), func() error {
		return atomicfile.Write(filepath.Join(d.Path, fileName), certificate.PEM, fileMode)
	})
}

// ReadAll returns every certificate. It does not use the index.
func (d Directory) ReadAll() ([]Certificate, error) {
	fileNames, err := d.listFiles()
	if err != nil {
		return nil, err
	}
	return d.readFiles(fileNames)
}

// listFiles returns the names of the certificates in ascending order.
func (d Directory) listFiles() ([]string, error) {
	directory, err := os.Open(d.Path)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	names, err := directory.Readdirnames(0)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, fileExtension) }), err
}

// readFiles returns a slice that is parallel to fileNames.
func (d Directory) readFiles(fileNames []string) ([]Certificate, error) {
	certificates := make([]Certificate, len(fileNames))
	var readers errgroup.Group
	readers.SetLimit(runtime.GOMAXPROCS(0))
	for start := 0; start < len(fileNames); start += readBatchSize {
		readers.Go(func() (err error) {
			for index := start; index < min(start+readBatchSize, len(fileNames)) && err == nil; index++ {
				certificates[index], err = d.readFile(fileNames[index])
			}
			return err
		})
	}
	if err := readers.Wait(); err != nil {
		return nil, err
	}
	return certificates, nil
}

func (d Directory) readFile(fileName string) (Certificate, error) {
	path := filepath.Join(d.Path, fileName)
	certificatePEM, err := os.ReadFile(path)
	if err != nil {
		return Certificate{}, err
	}
	certificate, err := d.Parse(certificatePEM)
	if err != nil {
		return Certificate{}, fmt.Errorf("%s: %w", path, err)
	}
	return certificate, nil
}
