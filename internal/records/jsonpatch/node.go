package jsonpatch

import (
	"hash/maphash"
	"strconv"
)

var nameHashSeed = maphash.MakeSeed()

// node is a value that a patch has visited. A composite is expanded only when a path leads into it.
type node struct {
	original  span
	byteCount int // of the current text

	entries *entryList // nil until a path leads into the node
	members []*member  // every item that has been visited, also if it is removed by now
}

// member is a visited item. prefix and suffix are its text around value: whitespace, and a name with its colon.
type member struct {
	name           string
	prefix, suffix []byte
	value          *node
}

func newNode(value span) *node { return &node{original: value, byteCount: len(value.getText())} }

func hashName(name string) uint32 { return uint32(maphash.String(nameHashSeed, name)) }

func (n *node) isArray() bool { return n.original.getKind() == '[' }

// findIndex returns the index that name, an unescaped token of a pointer, refers to. That
// is the number of entries for a new member or element, and -1 if name can refer to nothing.
func (n *node) findIndex(name string) int {
	if !n.original.isComposite() {
		return -1
	}
	if n.entries == nil {
		n.entries = newEntryList(n.original)
	}
	if n.isArray() {
		return parseIndex(name, n.entries.count)
	}
	nameHash := hashName(name)
	for index, candidate := range n.entries.listEntries {
		if candidate.nameHash == nameHash && n.getMember(index).name == name {
			return index
		}
	}
	return n.entries.count
}

// parseIndex accepts only the syntax of RFC 6901, section 4, which has no sign and no leading zero.
func parseIndex(token string, elementCount int) int {
	if token == "-" {
		return elementCount
	}
	index, err := strconv.Atoi(token)
	if err != nil || index < 0 || index > elementCount || strconv.Itoa(index) != token {
		return -1
	}
	return index
}

func (n *node) getMember(index int) *member {
	found := n.entries.getEntry(index)
	if start := found.reference; start >= 0 {
		item, text := n.original.readItem(int(start)), n.original.source.text
		visited := &member{prefix: text[item.start:item.value.start], suffix: text[item.value.getEnd():item.end], value: newNode(item.value)}
		if !n.isArray() {
			visited.name = item.name.decodeString()
		}
		*found = n.registerMember(visited)
	}
	return n.members[^found.reference]
}

func (n *node) registerMember(visited *member) entry {
	n.members = append(n.members, visited)
	return entry{^int32(len(n.members) - 1), hashName(visited.name)}
}

func (n *node) appendText(output []byte) []byte {
	if n.entries == nil {
		return append(output, n.original.getText()...)
	}
	output = append(output, byte(n.original.getKind()))
	for index, next := range n.entries.listEntries {
		if index > 0 {
			output = append(output, ',')
		}
		if start := int(next.reference); start >= 0 {
			output = append(output, n.original.source.text[start:n.original.readItem(start).end]...)
		} else {
			output = n.members[^start].appendText(output)
		}
	}
	return append(output, n.original.getClosingText()...)
}

func (n *node) encodeText() []byte { return n.appendText(make([]byte, 0, n.byteCount)) }

func (m *member) countBytes() int { return len(m.prefix) + m.value.byteCount + len(m.suffix) }

func (m *member) appendText(output []byte) []byte {
	return append(m.value.appendText(append(output, m.prefix...)), m.suffix...)
}
