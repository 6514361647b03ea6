package inventory

import (
	"fmt"
	"strings"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
)

// GetStrictSiteKey is like pki.GetSiteKey, but also ignores symbols, modifier letters and Unicode variants
// of a character. It applies only to new names, because existing maps and lists must keep their meaning.
func GetStrictSiteKey(site string) string {
	replaceSeparator := func(character rune) rune {
		if unicode.In(character, unicode.L, unicode.M, unicode.N) && !unicode.In(character, unicode.Lm, unicode.Variation_Selector) {
			return character
		}
		return ' '
	}
	// NFKC would turn an accent that stands for an apostrophe into a combining mark.
	folded := norm.NFKC.String(cases.Fold().String(norm.NFKC.String(strings.Map(replaceSeparator, site))))
	return pki.GetSiteKey(strings.Map(replaceSeparator, folded))
}

// CheckSiteSpellings returns an error for two spellings of one site, which would give that site two votes.
func CheckSiteSpellings(servers []cluster.Server) error {
	siteByKey := map[string]string{}
	for _, server := range servers {
		key := GetStrictSiteKey(server.Site)
		if other, ok := siteByKey[key]; ok && other != server.Site {
			return fmt.Errorf("sites %q and %q differ only in letter case, spaces or punctuation; use one spelling", other, server.Site)
		}
		siteByKey[key] = server.Site
	}
	return nil
}
