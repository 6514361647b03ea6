package scenario

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// applyOverrides returns the TOML document text with each "path=value" applied. A path
// has table keys and array indexes, separated by dots. A value that is not TOML is a string.
func applyOverrides(text []byte, overrides []string) ([]byte, error) {
	if len(overrides) == 0 {
		return text, nil
	}
	document := map[string]any{}
	if err := toml.Unmarshal(text, &document); err != nil {
		return nil, err
	}
	for _, override := range overrides {
		path, valueText, ok := strings.Cut(override, "=")
		if !ok {
			return nil, fmt.Errorf("override is %q, expected path=value", override)
		}
		var parsed struct{ Value any }
		if toml.Unmarshal([]byte("Value = "+valueText), &parsed) != nil {
			parsed.Value = strings.TrimSpace(valueText)
		}
		if _, err := setValue(document, strings.Split(strings.TrimSpace(path), "."), parsed.Value); err != nil {
			return nil, fmt.Errorf("override %q: %w", override, err)
		}
	}
	return toml.Marshal(document)
}

// setValue returns node with the element at path replaced by value.
func setValue(node any, path []string, value any) (_ any, err error) {
	if len(path) == 0 {
		return value, nil
	}
	switch container := node.(type) {
	case nil:
		return setValue(map[string]any{}, path, value)
	case map[string]any:
		container[path[0]], err = setValue(container[path[0]], path[1:], value)
	case []any:
		index, parseErr := strconv.Atoi(path[0])
		if parseErr != nil || index < 0 || index >= len(container) {
			return nil, fmt.Errorf("array index is %q, expected 0 to %d", path[0], len(container)-1)
		}
		container[index], err = setValue(container[index], path[1:], value)
	default:
		return nil, fmt.Errorf("the parent of %q is %v, expected a table or an array", path[0], node)
	}
	return node, err
}
