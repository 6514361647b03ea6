package fhirapi

import (
	"cmp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

const (
	// noIndex is the previous index of a new element.
	noIndex = -1
	// maxComparedPairCount bounds the time of alignElements. Further edited elements are paired in their order.
	maxComparedPairCount = 1024
)

// alignElements returns, for each of items, the index of the element of previousItems that it keeps or replaces, or noIndex.
// The elements of a FHIR array have no identity, so it pairs the equal ones first, and then the most similar ones.
func alignElements(previousItems, items []jsontext.Value) (previousIndexes []int) {
	previousTexts, texts := canonicalizeValues(previousItems), canonicalizeValues(items)
	unpairedByText := map[string][]int{}
	for index, text := range previousTexts {
		unpairedByText[text] = append(unpairedByText[text], index)
	}
	previousIndexes = slices.Repeat([]int{noIndex}, len(items))
	var editedIndexes, removedIndexes []int
	for index, text := range texts {
		if unpaired := unpairedByText[text]; len(unpaired) > 0 {
			previousIndexes[index] = unpaired[0]
			unpairedByText[text] = unpaired[1:]
		} else {
			editedIndexes = append(editedIndexes, index)
		}
	}
	for _, unpaired := range unpairedByText {
		removedIndexes = append(removedIndexes, unpaired...)
	}
	slices.Sort(removedIndexes)

	isPaired := map[int]bool{}
	for _, pair := range rankPairs(previousTexts, texts, removedIndexes, editedIndexes) {
		if previousIndexes[pair.index] == noIndex && !isPaired[pair.previousIndex] {
			previousIndexes[pair.index] = pair.previousIndex
			isPaired[pair.previousIndex] = true
		}
	}
	sortEqualElements(previousTexts, previousIndexes)
	return previousIndexes
}

// getElement returns nil for noIndex.
func getElement(items []jsontext.Value, index int) jsontext.Value {
	if index == noIndex {
		return nil
	}
	return items[index]
}

func canonicalizeValues(values []jsontext.Value) (texts []string) {
	for _, value := range values {
		texts = append(texts, canonicalizeValue(value))
	}
	return texts
}

type elementPair struct{ previousIndex, index, commonLeafCount int }

// rankPairs returns the pairs of one of previousIndexes and one of indexes, with the most similar first.
func rankPairs(previousTexts, texts []string, previousIndexes, indexes []int) (pairs []elementPair) {
	if pairCount := len(previousIndexes) * len(indexes); pairCount <= 1 || pairCount > maxComparedPairCount {
		for rank := range min(len(previousIndexes), len(indexes)) {
			pairs = append(pairs, elementPair{previousIndex: previousIndexes[rank], index: indexes[rank]})
		}
		return pairs
	}
	previousLeaves := make([]map[string]bool, len(previousIndexes))
	for rank, previousIndex := range previousIndexes {
		previousLeaves[rank] = listLeaves(previousTexts[previousIndex])
	}
	for _, index := range indexes {
		leaves := listLeaves(texts[index])
		for rank, previousIndex := range previousIndexes {
			pairs = append(pairs, elementPair{previousIndex, index, countCommonLeaves(previousLeaves[rank], leaves)})
		}
	}
	slices.SortStableFunc(pairs, func(a, b elementPair) int { return cmp.Compare(b.commonLeafCount, a.commonLeafCount) })
	return pairs
}

// listLeaves returns each primitive value in text, after the last member name that precedes it.
func listLeaves(text string) map[string]bool {
	leaves := map[string]bool{}
	decoder := jsontext.NewDecoder(strings.NewReader(text))
	memberName := ""
	for {
		token, err := decoder.ReadToken()
		if err != nil { // the end of text
			return leaves
		}
		if strings.ContainsRune("{}[]", rune(token.Kind())) {
			continue
		}
		if kind, tokenCount := decoder.StackIndex(decoder.StackDepth()); kind == '{' && tokenCount%2 == 1 {
			memberName = token.String()
		} else {
			leaves[memberName+" "+token.String()] = true
		}
	}
}

func countCommonLeaves(a, b map[string]bool) (count int) {
	if len(b) < len(a) {
		a, b = b, a
	}
	for leaf := range a {
		if b[leaf] {
			count++
		}
	}
	return count
}

// sortEqualElements keeps equal previous elements in their order. They can be stored differently, as are two
// references to different versions of one resource.
func sortEqualElements(previousTexts []string, previousIndexes []int) {
	pairedByText := map[string][]int{}
	for _, previousIndex := range slices.Sorted(slices.Values(previousIndexes)) {
		if previousIndex != noIndex {
			text := previousTexts[previousIndex]
			pairedByText[text] = append(pairedByText[text], previousIndex)
		}
	}
	for index, previousIndex := range previousIndexes {
		if previousIndex != noIndex {
			text := previousTexts[previousIndex]
			previousIndexes[index] = pairedByText[text][0]
			pairedByText[text] = pairedByText[text][1:]
		}
	}
}
