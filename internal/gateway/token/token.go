package token

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"
)

// secretPrefix lets a scanner of logs or repositories recognize a token.
const secretPrefix = "maskstore_"

type digest = [sha256.Size]byte

// Token is what a gateway knows about a token. It does not contain the secret that the caller sends.
type Token struct {
	Name      string    `json:"name"`
	Scope     Scope     `json:"allow"`
	ExpiresAt time.Time `json:"expires,omitzero"` // zero for never
	Path      string    `json:"file"`
	digest    digest
}

// IsExpired reports whether a gateway refuses t at the time now.
func (t *Token) IsExpired(now time.Time) bool {
	return !t.ExpiresAt.IsZero() && !now.Before(t.ExpiresAt)
}

// List returns the tokens of tokenFile and of its directory, sorted by name. Beside an error it returns the valid ones.
func List(tokenFile string) ([]Token, error) {
	unscoped, fileErr := readTokenFile(tokenFile)
	tokens, directoryErr := mergeDirectory(unscoped, GetDirectory(tokenFile))
	slices.SortStableFunc(tokens, func(a, b Token) int { return cmp.Compare(a.Name, b.Name) })
	return tokens, errors.Join(fileErr, directoryErr)
}

// mergeDirectory returns unscoped and the tokens of directory. It refuses a secret that has a file and another definition,
// because the removal of one definition, or an error in it, would otherwise give the secret the access of the other.
func mergeDirectory(unscoped []Token, directory string) ([]Token, error) {
	scoped, invalid, err := readDirectory(directory)
	paths, isRefused := map[digest]string{}, map[digest]bool{}
	for _, token := range unscoped {
		paths[token.digest] = token.Path
	}
	for _, token := range slices.Concat(scoped, invalid) {
		if path, isDefined := paths[token.digest]; isDefined && path != token.Path {
			isRefused[token.digest] = true
			err = errors.Join(err, fmt.Errorf("%s and %s define the same token, expected one definition; remove the other", token.Path, path))
		}
		paths[token.digest] = token.Path
	}
	return slices.DeleteFunc(slices.Concat(unscoped, scoped), func(token Token) bool { return isRefused[token.digest] }), err
}

// Add creates a token in the directory of tokenFile, and returns its secret, which is stored nowhere.
func Add(tokenFile, name string, scope Scope, expiresAt time.Time) (secret string, err error) {
	if err := ValidateName(name); err != nil {
		return "", err
	}
	tokens, err := List(tokenFile)
	if err != nil {
		return "", err
	}
	if slices.ContainsFunc(tokens, func(token Token) bool { return token.Name == name }) {
		return "", fmt.Errorf("a token named %q exists; revoke it first, or choose another name", name)
	}
	secret = secretPrefix + rand.Text() + rand.Text()
	token := Token{Name: name, Scope: scope, ExpiresAt: expiresAt, digest: sha256.Sum256([]byte(secret))}
	if err := createScopedFile(GetDirectory(tokenFile), token); err != nil {
		return "", err
	}
	return secret, nil
}

// Revoke removes every token with the name from tokenFile and from its directory, and every other definition of their
// secrets. An invalid file or line does not prevent that.
func Revoke(tokenFile, name string) error {
	directory := GetDirectory(tokenFile)
	unscoped, _ := readTokenFile(tokenFile)        // revokeLines reports an unreadable file
	scoped, invalid, _ := readDirectory(directory) // removeScopedFile reports an unusable directory
	isRevoked := map[digest]bool{}
	for _, token := range slices.Concat(unscoped, scoped, invalid) {
		isRevoked[token.digest] = isRevoked[token.digest] || token.Name == name
	}
	wasUnscoped, err := revokeLines(tokenFile, isRevoked)
	if wasUnscoped && err != nil {
		return err // Without its scoped file, the secret of a remaining line would have full access.
	}
	for _, token := range slices.Concat(scoped, invalid) {
		if isRevoked[token.digest] && token.Name != name {
			_, removalErr := removeScopedFile(directory, token.Name)
			err = errors.Join(err, removalErr)
		}
	}
	wasScoped, removalErr := removeScopedFile(directory, name)
	if err := errors.Join(err, removalErr); err != nil {
		return err
	}
	if !wasScoped && !wasUnscoped {
		return fmt.Errorf("no token is named %q", name)
	}
	return nil
}
