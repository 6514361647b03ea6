package pki

import (
	"strings"
	"unicode"
)

// GetSiteKey returns a string that is equal for spellings of a site that differ only in letter
// case, spaces or punctuation. Separators after a digit count, so "1-11" and "11-1" stay distinct.
func GetSiteKey(site string) string {
	var key strings.Builder
	var followsDigit, isSeparated bool
	for _, character := range site {
		if unicode.IsSpace(character) || unicode.IsPunct(character) {
			isSeparated = true
			continue
		}
		if followsDigit && isSeparated && unicode.IsDigit(character) {
			key.WriteByte('-')
		}
		key.WriteRune(unicode.ToLower(character))
		followsDigit, isSeparated = unicode.IsDigit(character), false
	}
	return key.String()
}
