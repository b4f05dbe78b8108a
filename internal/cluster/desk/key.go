package desk

import (
	"errors"
	"fmt"
	"net/http"
	"unicode/utf8"

	"coastpic/internal/cluster/credential"
	"coastpic/internal/sector"
)

const keyHeader = "Idempotency-Key"

// CheckNames says why a write's key, which becomes its act's id, or the id in its path could not be saved and served as it came.
func CheckNames(r *http.Request) error {
	switch key := r.Header.Get(keyHeader); {
	case len(key) > sector.MostActIDBytes:
		return fmt.Errorf("the %s has %d bytes: give at most %d, such as a UUID", keyHeader, len(key), sector.MostActIDBytes)
	case !utf8.ValidString(key):
		return fmt.Errorf("the %s is not UTF-8: give another, such as a UUID", keyHeader)
	case key == absentVersion, key == coastVersion, key == anyVersion:
		return fmt.Errorf("the %s %q has another meaning in If-Match: give another, such as a UUID", keyHeader, key)
	case credential.Redact(key) != key:
		return fmt.Errorf("the %s holds a token, which every viewer would see: give another, such as a UUID", keyHeader)
	case !utf8.ValidString(r.URL.Path):
		return errors.New("the id in the path is not UTF-8")
	}
	return nil
}
