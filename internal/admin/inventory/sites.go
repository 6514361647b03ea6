package inventory

import (
	"cmp"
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
	return checkNameSpellings(servers, "sites", func(server cluster.Server) string { return server.Site })
}

// checkSpellings is CheckSiteSpellings for regions and owners too. Two spellings would double a domain's limit.
func checkSpellings(servers []cluster.Server) error {
	return cmp.Or(CheckSiteSpellings(servers),
		checkNameSpellings(servers, "regions", func(server cluster.Server) string { return server.Region }),
		checkNameSpellings(servers, "owners", func(server cluster.Server) string { return server.Owner }))
}

func checkNameSpellings(servers []cluster.Server, pluralNoun string, getName func(cluster.Server) string) error {
	nameByKey := map[string]string{}
	for _, server := range servers {
		name := getName(server)
		key := GetStrictSiteKey(name)
		if other, ok := nameByKey[key]; ok && other != name {
			return fmt.Errorf("%s %q and %q differ only in letter case, spaces or punctuation; use one spelling", pluralNoun, other, name)
		}
		nameByKey[key] = name
	}
	return nil
}
