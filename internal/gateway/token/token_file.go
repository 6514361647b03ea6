package token

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
)

const (
	minSecretBytes = 16
	defaultName    = "default"
	byteOrderMark  = "\uFEFF"
	revokedComment = "# revoked:" // at most minSecretBytes
)

// line is "TOKEN" or "TOKEN CLIENT-NAME" in a token file.
type line struct {
	number       int
	secret, name string
	secretOffset int // in the file
}

// readLines skips blank lines, and lines that start with #. A missing file has no line, because its deletion is a revocation.
func readLines(path string) ([]line, error) {
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("token_file: %w", err)
	}
	text := strings.TrimPrefix(string(content), byteOrderMark)
	offset := len(content) - len(text)
	var lines []line
	for index, lineText := range strings.SplitAfter(text, "\n") {
		if fields := strings.Fields(lineText); len(fields) > 0 && !strings.HasPrefix(fields[0], "#") {
			lines = append(lines, line{
				number:       index + 1,
				secret:       fields[0],
				name:         cmp.Or(strings.ToValidUTF8(strings.Join(fields[1:], " "), "\uFFFD"), defaultName),
				secretOffset: offset + strings.Index(lineText, fields[0]),
			})
		}
		offset += len(lineText)
	}
	return lines, nil
}

// readTokenFile returns the tokens of all valid lines, and the error of the first invalid one.
func readTokenFile(path string) (tokens []Token, err error) {
	lines, err := readLines(path)
	for _, l := range lines {
		if len(l.secret) < minSecretBytes {
			err = cmp.Or(err, fmt.Errorf("token_file %s: line %d: the token has %d bytes, expected at least %d; "+
				"a line is TOKEN or TOKEN CLIENT-NAME", path, l.number, len(l.secret), minSecretBytes))
			continue
		}
		tokens = append(tokens, Token{Name: l.name, Scope: fullScope, Path: path, digest: sha256.Sum256([]byte(l.secret))})
	}
	return tokens, err
}

// revokeLines overwrites the secret of each line whose hash is in isRevoked with a comment. Replacing the file instead
// would give it to the account of the command, such as root, and a gateway that cannot read it keeps its tokens.
func revokeLines(path string, isRevoked map[digest]bool) (wasFound bool, err error) {
	lines, err := readLines(path)
	lines = slices.DeleteFunc(lines, func(l line) bool {
		return !isRevoked[sha256.Sum256([]byte(l.secret))] || len(l.secret) < minSecretBytes
	})
	if len(lines) == 0 {
		return false, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return true, err
	}
	for _, l := range lines {
		comment := revokedComment + strings.Repeat(" ", len(l.secret)-len(revokedComment))
		_, writeErr := file.WriteAt([]byte(comment), int64(l.secretOffset))
		err = errors.Join(err, writeErr)
	}
	return true, errors.Join(err, file.Sync(), file.Close())
}
