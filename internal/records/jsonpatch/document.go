package jsonpatch

import (
	"bytes"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// maxDepth keeps every result within the nesting that parsers accept, since each copy can double it.
const maxDepth = 1000

// NodeBytes is about the memory that one token of a path takes while its patch is applied.
const NodeBytes = 320

var tokenUnescaper = strings.NewReplacer("~1", "/", "~0", "~")

// Document is a JSON value that patches change.
type Document struct {
	root           member // its prefix includes any byte order mark
	maxBytes       int
	maxCopiedBytes int // by the moves and copies of one patch
	visitCount     int // the tokens of all paths since root was parsed; each may have added a node
	notationCount  int // see ChangesNotation
}

// NewDocument returns false unless text is JSON with unique member names. With a repeated name,
// a patch would change one member and most parsers would read the other. The result aliases text.
func NewDocument(text []byte, maxBytes int) (*Document, bool) {
	body := bytes.TrimPrefix(text, byteOrderMark)
	if !jsontext.Value(body).IsValid() {
		return nil, false
	}
	value := parseValue(body)
	root := member{prefix: text[:len(text)-len(body)+value.start], suffix: body[value.getEnd():], value: newNode(value)}
	return &Document{root: root, maxBytes: maxBytes, maxCopiedBytes: maxBytes}, true
}

// SetMaxBytes changes the limits for later patches: that of the result, and that of all values that one patch moves or copies.
func (d *Document) SetMaxBytes(maxBytes, maxCopiedBytes int) {
	d.maxBytes = maxBytes
	d.maxCopiedBytes = maxCopiedBytes
}

// Encode returns the document's text.
func (d *Document) Encode() []byte { return d.root.appendText(make([]byte, 0, d.root.countBytes())) }

// ChangesNotation reports whether an applied operation has replaced a number with another text of the same value.
func (d *Document) ChangesNotation() bool { return d.notationCount > 0 }

// compactNodes replaces the nodes with their text once they take several times its memory.
func (d *Document) compactNodes() {
	const maxSizeRatio = 4
	if d.visitCount*NodeBytes > maxSizeRatio*d.root.countBytes() {
		d.root.value, d.visitCount = newNode(parseValue(d.root.value.encodeText())), 0
	}
}

// location is what a pointer refers to.
type location struct {
	ancestors []*node // from the root to the parent
	name      string  // the pointer's last token
	index     int     // in the parent
	target    *member // nil if the parent has no such item yet
}

// findLocation returns nil if pointer names neither a value nor a position for a new one.
func (d *Document) findLocation(pointer string) *location {
	l := &location{target: &d.root}
	if pointer == "" {
		return l
	}
	for token := range strings.SplitSeq(pointer[1:], "/") {
		if l.target == nil {
			return nil
		}
		d.visitCount++
		parent := l.target.value
		l.ancestors, l.name, l.target = append(l.ancestors, parent), tokenUnescaper.Replace(token), nil
		if l.index = parent.findIndex(l.name); l.index < 0 {
			return nil
		}
		if l.index < parent.entries.count {
			l.target = parent.getMember(l.index)
		}
	}
	return l
}

func (l *location) getParent() *node { return l.ancestors[len(l.ancestors)-1] }

func (l *location) isArrayElement() bool { return len(l.ancestors) > 0 && l.getParent().isArray() }

// listNodes returns the ancestors and the value, which must exist.
func (l *location) listNodes() []*node { return append(l.ancestors, l.target.value) }
