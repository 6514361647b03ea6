package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"pickett.example/maskstore/internal/util/tomlfile"
)

// loadWithOverrides returns the scenario file with each "path=value" applied. A path
// has table keys and array indexes, separated by dots. A value that is not TOML is a string.
func loadWithOverrides(filePath string, overrides []string) (*Scenario, error) {
	document, err := loadDocument(filePath, 0)
	if err != nil {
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
	text, err := toml.Marshal(document)
	if err != nil {
		return nil, err
	}
	scenario := &Scenario{}
	if err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(scenario); err != nil {
		if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
			err = fmt.Errorf("unknown key %q", strings.Join(unknown.Errors[0].Key(), "."))
		}
		return nil, fmt.Errorf("overrides %q: %w", overrides, err)
	}
	return scenario, nil
}

// loadDocument returns the top-level settings of a file, and those of its bases that it does not replace.
func loadDocument(filePath string, depth int) (map[string]any, error) {
	const maxDepth = 8
	document := map[string]any{}
	if err := tomlfile.Load(filePath, &document); err != nil {
		return nil, err
	}
	baseName, hasBase := document["base"].(string)
	if !hasBase {
		return document, nil
	}
	if depth == maxDepth {
		return nil, fmt.Errorf("%s: base is %q, expected a chain of at most %d bases", filePath, baseName, maxDepth)
	}
	merged, err := loadDocument(filepath.Join(filepath.Dir(filePath), baseName), depth+1)
	if err == nil {
		maps.Copy(merged, document)
	}
	return merged, err
}

// setValue returns node with the element at path replaced by value. The index after an array's last element appends.
func setValue(node any, path []string, value any) (_ any, err error) {
	if len(path) == 0 {
		return value, nil
	}
	switch container := node.(type) {
	case nil:
		if path[0] == "0" {
			return setValue([]any{}, path, value)
		}
		return setValue(map[string]any{}, path, value)
	case map[string]any:
		container[path[0]], err = setValue(container[path[0]], path[1:], value)
	case []any:
		index, parseErr := strconv.Atoi(path[0])
		if parseErr != nil || index < 0 || index > len(container) {
			return nil, fmt.Errorf("array index is %q, expected 0 to %d", path[0], len(container))
		}
		if index == len(container) {
			container = append(container, nil)
		}
		container[index], err = setValue(container[index], path[1:], value)
		return container, err
	default:
		return nil, fmt.Errorf("the parent of %q is %v, expected a table or an array", path[0], node)
	}
	return node, err
}
