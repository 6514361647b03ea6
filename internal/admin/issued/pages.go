package issued

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"

	"go.etcd.io/bbolt"
)

// The checksums of the records cannot show that a branch names the former copy of a leaf, and bbolt follows
// a cycle until the stack overflows. It has no access to a branch's children, so this file decodes those.
const (
	metaPageCount      = 2
	pageHeaderBytes    = 16
	branchElementBytes = 16
	// childOffset is the position of the page ID in a branch element.
	childOffset = 8
)

// pageChecker visits the pages of one transaction.
type pageChecker struct {
	transaction *bbolt.Tx
	file        *os.File
	pageBytes   int
	isVisited   []bool // by page ID
}

// checkPages returns an error unless the pages of the index form a tree, and the free list names all the others.
func checkPages(database *bbolt.DB) error {
	file, err := os.Open(database.Path())
	if err != nil {
		return err
	}
	defer file.Close()
	return database.View(func(transaction *bbolt.Tx) error {
		pageBytes := database.Info().PageSize
		c := pageChecker{transaction, file, pageBytes, make([]bool, transaction.Size()/int64(pageBytes))}
		if err := c.checkSubtree(uint64(transaction.Cursor().Bucket().Root())); err != nil {
			return err
		}
		// A small bucket has no page of its own.
		if bucket := transaction.Bucket(bucketName); bucket != nil && bucket.Root() != 0 {
			if err := c.checkSubtree(uint64(bucket.Root())); err != nil {
				return err
			}
		}
		return c.checkFreeList(database.Stats().FreePageN)
	})
}

// checkFreeList follows the trees. A commit allocates the pages that the list names, and frees those that it occupies.
func (c pageChecker) checkFreeList(listedCount int) error {
	freeCount, listCount := 0, 0
	for pageID := metaPageCount; pageID < len(c.isVisited); pageID++ {
		if c.isVisited[pageID] {
			continue
		}
		page, err := c.transaction.Page(pageID)
		switch {
		case err != nil:
			return err
		case page.Type == "free":
			freeCount++
		case page.Type == "freelist":
			listCount++
			if _, _, err := c.visitPage(uint64(pageID)); err != nil {
				return err
			}
		default:
			return fmt.Errorf("page %d has the type %s, but is in no tree", pageID, page.Type)
		}
	}
	if listCount != 1 || freeCount != listedCount {
		return fmt.Errorf("the index has %d free lists and %d free pages, expected 1 and %d", listCount, freeCount, listedCount)
	}
	return nil
}

func (c pageChecker) checkSubtree(pageID uint64) error {
	pageType, elementCount, err := c.visitPage(pageID)
	if err != nil || pageType == "leaf" {
		return err
	}
	if pageType != "branch" {
		return fmt.Errorf("page %d has the type %s, expected a leaf or a branch", pageID, pageType)
	}
	elements := make([]byte, elementCount*branchElementBytes)
	if _, err := c.file.ReadAt(elements, int64(pageID)*int64(c.pageBytes)+pageHeaderBytes); err != nil {
		return err
	}
	for element := range slices.Chunk(elements, branchElementBytes) {
		if err := c.checkSubtree(binary.NativeEndian.Uint64(element[childOffset:])); err != nil {
			return err
		}
	}
	return nil
}

// visitPage marks a page and its overflow pages as visited. The type of a free page is "free".
func (c pageChecker) visitPage(pageID uint64) (pageType string, elementCount int, err error) {
	if pageID >= uint64(len(c.isVisited)) {
		return "", 0, fmt.Errorf("page ID is %d, expected less than %d", pageID, len(c.isVisited))
	}
	page, err := c.transaction.Page(int(pageID))
	if err != nil {
		return "", 0, err
	}
	for id := page.ID; id <= page.ID+page.OverflowCount; id++ {
		if id >= len(c.isVisited) || c.isVisited[id] {
			return "", 0, fmt.Errorf("page %d is used twice, or is beyond the end", id)
		}
		c.isVisited[id] = true
	}
	return page.Type, page.Count, nil
}
