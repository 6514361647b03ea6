package identity

import (
	"slices"
	"strings"

	"pickett.example/maskstore/internal/clinical/fhir"
)

// titleWords are titles, and substitutes for a given name. Twins can share them.
var titleWords = []string{
	"boy", "dr", "female", "frau", "girl", "herr", "jr", "madam", "madame", "male", "master", "miss", "mlle", "mme",
	"monsieur", "mr", "mrs", "ms", "mx", "nfn", "prof", "rev", "sir", "sr", "sra", "srta", "triplet", "twin",
}

// familyNameParticles can begin a family name of several words. Some are also given names.
var familyNameParticles = []string{
	"al", "bin", "da", "de", "del", "della", "den", "der", "di", "dos", "du", "el", "la", "le", "mac", "mc", "o", "st",
	"ten", "ter", "van", "von",
}

// isPersonalName reports whether name is more than a family name, apart from its titles, prefixes and suffixes,
// and from a placeholder as its given name.
func isPersonalName(name fhir.HumanName) bool {
	if slices.Contains(placeholderNames, strings.Join(splitGivenName(name), "")) {
		return false
	}
	ignoredWords := titleWords
	if name.Given == "" {
		ignoredWords = slices.Concat(titleWords, familyNameParticles, splitWords(name.Affixes))
	}
	familyWords := splitWords(name.Family)
	words := slices.DeleteFunc(splitName(name), func(word string) bool {
		return slices.Contains(ignoredWords, word) && !slices.Contains(familyWords, word)
	})
	return len(words) > 0 && min(classifyName(name), classifyWords(words, name)) != kindFamilyName
}
