package token

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"pickett.example/maskstore/internal/util/atomicfile"
	"pickett.example/maskstore/internal/util/tomlfile"
)

const (
	formatVersion   = 1
	directorySuffix = ".d"
	fileSuffix      = ".toml"

	// The files hold no secret, and the gateway must read them also if root has created them.
	directoryMode = 0o755
	fileMode      = 0o644
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// scopedFile is the stored form of a scoped token. The token's name is that of the file.
type scopedFile struct {
	Format  int       `toml:"format"`
	SHA256  string    `toml:"sha256"`
	Allow   []string  `toml:"allow"`
	Expires time.Time `toml:"expires,omitzero"`
}

// GetDirectory returns the directory of the scoped tokens that belong to tokenFile.
func GetDirectory(tokenFile string) string { return tokenFile + directorySuffix }

// ValidateName checks the name of a scoped token.
func ValidateName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("the token's name is %q, expected a letter or digit and up to 63 letters, digits, '.', '_' or '-'", name)
	}
	return nil
}

// readDirectory returns the tokens of all valid files, and the errors of the others. A missing directory is empty.
// invalidTokens have no scope, and are those whose hash an invalid file contains.
func readDirectory(directory string) (tokens, invalidTokens []Token, err error) {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, nil
	}
	for _, entry := range entries {
		name, hasSuffix := strings.CutSuffix(entry.Name(), fileSuffix)
		if !hasSuffix || ValidateName(name) != nil { // such as an editor's backup, which must not outlive a revocation
			continue
		}
		path := filepath.Join(directory, entry.Name())
		token, fileErr := readScopedFile(path, name)
		if fileErr == nil {
			tokens = append(tokens, token)
		} else if !errors.Is(fileErr, fs.ErrNotExist) {
			invalidTokens = append(invalidTokens, readInvalidFile(path, name)...)
			err = errors.Join(err, fileErr)
		}
	}
	return tokens, invalidTokens, err
}

var digestPattern = regexp.MustCompile(`[0-9A-Fa-f]{64}`)

// readInvalidFile returns a token without a scope for each hash in a file that may not even be TOML.
func readInvalidFile(path, name string) (tokens []Token) {
	content, _ := os.ReadFile(path) // readScopedFile has reported any error
	for _, text := range digestPattern.FindAllString(string(content), -1) {
		hash, _ := hex.DecodeString(text) // digestPattern matches only valid input
		tokens = append(tokens, Token{Name: name, Path: path, digest: digest(hash)})
	}
	return tokens
}

func readScopedFile(path, name string) (Token, error) {
	var stored scopedFile
	if err := tomlfile.Load(path, &stored); err != nil {
		return Token{}, err
	}
	if stored.Format != formatVersion {
		return Token{}, fmt.Errorf("%s: format is %d, expected %d", path, stored.Format, formatVersion)
	}
	hash, err := hex.DecodeString(stored.SHA256)
	if err != nil || len(hash) != len(digest{}) {
		return Token{}, fmt.Errorf("%s: sha256 is invalid, expected %d hexadecimal digits", path, hex.EncodedLen(len(digest{})))
	}
	scope, err := ParseScope(stored.Allow)
	if err != nil {
		return Token{}, fmt.Errorf("%s: allow: %w", path, err)
	}
	return Token{Name: name, Scope: scope, ExpiresAt: stored.Expires, Path: path, digest: digest(hash)}, nil
}

// createScopedFile never replaces a file, so concurrent commands need no lock.
func createScopedFile(directory string, token Token) error {
	if _, err := os.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		if err := atomicfile.CreateDirectory(directory, directoryMode); err != nil {
			return err
		}
		if err := os.Chmod(directory, directoryMode); err != nil { // whatever the umask
			return err
		}
	}
	stored := scopedFile{Format: formatVersion, SHA256: hex.EncodeToString(token.digest[:]), Expires: token.ExpiresAt.UTC()}
	for _, rule := range token.Scope {
		stored.Allow = append(stored.Allow, rule.String())
	}
	destination := &atomicfile.Destination{Path: filepath.Join(directory, token.Name+fileSuffix)}
	return atomicfile.WriteToDestination(destination, fileMode, func(output io.Writer) error {
		return toml.NewEncoder(output).Encode(stored)
	})
}

func removeScopedFile(directory, name string) (wasFound bool, err error) {
	if !namePattern.MatchString(name) { // A name in the token file may be any text.
		return false, nil
	}
	err = os.Remove(filepath.Join(directory, name+fileSuffix))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	return true, atomicfile.SyncDirectory(directory)
}
