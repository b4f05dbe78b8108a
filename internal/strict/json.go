// Package strict reads what people type: coast files, settings and the bodies of requests.
//
// The usual decoders pass over slips that change the meaning. They keep the last of two equal keys, fit any list into
// an array, take a missing number for zero and 010 for eight. This package refuses each, and names its place.
package strict

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"strings"
)

// SlipError is a mistake that the usual decoders pass over. With it, the value is still filled in as they would fill it.
type SlipError struct{ Place, Problem string }

func (e *SlipError) Error() string {
	if e.Place == "" {
		return e.Problem
	}
	return fmt.Sprintf("at %.200s: %s", e.Place, e.Problem)
}

// IsSlip reports whether an error is only a SlipError.
func IsSlip(err error) bool { return errors.As(err, new(*SlipError)) }

// JSON decodes one value. It refuses a field that into lacks, and the absence of one that is tagged `strict:"required"`.
func JSON(text []byte, into any) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		return err
	}
	if rest := bytes.TrimSpace(text[decoder.InputOffset():]); len(rest) > 0 {
		return &SlipError{Problem: fmt.Sprintf("%.20q follows the end of the JSON: give one value", rest)}
	}
	tokens := json.NewDecoder(bytes.NewReader(text))
	tokens.UseNumber()
	_, err := (&walk{tokens: tokens}).value(reflect.TypeOf(into))
	return err
}

// walk goes through JSON that has been decoded once, and so is sound, beside the type that took it.
type walk struct {
	tokens *json.Decoder
	path   []string
}

func (w *walk) slip(format string, arguments ...any) error {
	return &SlipError{strings.Join(w.path, ", "), fmt.Sprintf(format, arguments...)}
}

// value reads a whole value, and returns its first token, which is nil for null.
func (w *walk) value(into reflect.Type) (json.Token, error) {
	first, err := w.tokens.Token()
	switch first {
	case json.Delim('{'):
		err = w.object(pointee(into))
	case json.Delim('['):
		err = w.list(pointee(into))
	default:
		return first, err
	}
	if err == nil {
		_, err = w.tokens.Token()
	}
	return first, err
}

func (w *walk) member(place string, into reflect.Type) (json.Token, error) {
	w.path = append(w.path, place)
	defer func() { w.path = w.path[:len(w.path)-1] }()
	return w.value(into)
}

func (w *walk) object(into reflect.Type) error {
	given := map[string]bool{} // in lower case, since the decoder matches fields in any case
	for w.tokens.More() {
		token, err := w.tokens.Token()
		if err != nil {
			return err
		}
		key := strings.ToLower(fmt.Sprint(token))
		if _, repeated := given[key]; repeated {
			return w.slip("%.40q is given twice: keep one", token)
		}
		value, err := w.member(fmt.Sprintf("%.40q", token), memberType(into, key))
		if err != nil {
			return err
		}
		given[key] = value != nil
		if id, isText := value.(string); isText && key == "id" && len(w.path) > 0 {
			w.path[len(w.path)-1] += fmt.Sprintf(" (%.40q)", id)
		}
	}
	for _, field := range fieldsOf(into) {
		if field.Tag.Get("strict") == "required" && !given[strings.ToLower(keyOf(field))] {
			return w.slip("%q is missing", keyOf(field))
		}
	}
	return nil
}

func (w *walk) list(into reflect.Type) error {
	count := 0
	for ; w.tokens.More(); count++ {
		value, err := w.member(fmt.Sprintf("item %d", count+1), memberType(into, ""))
		if err != nil {
			return err
		}
		if value == nil {
			return w.slip("item %d is empty", count+1)
		}
	}
	if into.Kind() == reflect.Array && count != into.Len() {
		return w.slip("it must have %d numbers, and has %d: write decimals with a point, and put a comma between numbers", into.Len(), count)
	}
	return nil
}

func pointee(t reflect.Type) reflect.Type {
	for t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	return t
}

func fieldsOf(t reflect.Type) []reflect.StructField {
	if t.Kind() != reflect.Struct {
		return nil
	}
	return reflect.VisibleFields(t)
}

func keyOf(field reflect.StructField) string {
	key, _, _ := strings.Cut(field.Tag.Get("json"), ",")
	return cmp.Or(key, field.Name)
}

// memberType is the type that takes what lies under a key, or in a list.
func memberType(t reflect.Type, key string) reflect.Type {
	if kind := t.Kind(); kind == reflect.Slice || kind == reflect.Array || kind == reflect.Map {
		return pointee(t.Elem())
	}
	for _, field := range fieldsOf(t) {
		if strings.EqualFold(keyOf(field), key) {
			return pointee(field.Type)
		}
	}
	return reflect.TypeFor[any]()
}
