package strict

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"
	"regexp"

	syntax "go.yaml.in/yaml/v3"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"sigs.k8s.io/yaml"
)

// File decodes a file of JSON or YAML, as JSON does.
func File(text []byte, into any) error {
	text, slip := FileToJSON(text, into)
	if slip != nil && !IsSlip(slip) {
		return slip
	}
	return cmp.Or(JSON(text, into), slip)
}

// FileToJSON turns a file of JSON or YAML, with or without a byte order mark, into JSON for a value like the given one.
// Whatever is text in that value stays as it was typed: YAML alone takes 002320017 for a number, and "no" for false.
func FileToJSON(text []byte, like any) ([]byte, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), text)
	if err != nil || json.Valid(text) { // YAML lacks some of JSON's escapes, such as \/
		return text, err
	}
	var document syntax.Node
	documents := syntax.NewDecoder(bytes.NewReader(text))
	if err := documents.Decode(&document); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	slip := cmp.Or(settleScalars(&document, pointee(reflect.TypeOf(like))), nothingFollows(documents))
	if text, err = syntax.Marshal(&document); err == nil {
		text, err = yaml.YAMLToJSONStrict(text)
	}
	return text, cmp.Or(err, slip)
}

// octal matches the whole numbers that YAML and people read differently. 007 and 09 mean the same to both.
var octal = regexp.MustCompile(`^[-+]?0[0_]*[1-7][0-7_]+$`)

// settleScalars quotes all text, and returns the first number that could be octal.
func settleScalars(node *syntax.Node, into reflect.Type) (slip error) {
	if node.Kind == syntax.ScalarNode {
		switch {
		case node.ShortTag() == "!!null":
			node.Value = "null" // an empty one between braces would be written as text
		case into.Kind() == reflect.String:
			node.Tag, node.Style = "!!str", syntax.DoubleQuotedStyle
		case node.ShortTag() == "!!int" && octal.MatchString(node.Value):
			return &SlipError{fmt.Sprintf("line %d", node.Line), fmt.Sprintf("YAML takes %s for an octal number: leave out its leading zeros", node.Value)}
		}
	}
	for i, child := range node.Content {
		inner := into
		switch {
		case node.Kind == syntax.MappingNode && i%2 == 0:
			continue
		case node.Kind == syntax.MappingNode && node.Content[i-1].Value != "<<":
			inner = memberType(into, node.Content[i-1].Value)
		case node.Kind == syntax.SequenceNode:
			inner = memberType(into, "")
		}
		slip = cmp.Or(slip, settleScalars(child, inner))
	}
	return slip
}

func nothingFollows(documents *syntax.Decoder) error {
	for {
		var content any
		err := documents.Decode(&content)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil || content != nil {
			return &SlipError{Problem: `a line of "---" begins a second YAML document, which would not be read: remove that line`}
		}
	}
}
