package answer

import (
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestAPanicFailsItsRequestAndIsTold(t *testing.T) {
	told := make(chan string, 1)
	server := httptest.NewServer(Recovering(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/begun" {
			JSON(w, http.StatusOK, "the first part")
			_ = http.NewResponseController(w).Flush()
		}
		Each(3, func(int) { panic("the cause") })
	}, func(cause any, _ []byte) { told <- fmt.Sprint(cause) }))
	defer server.Close()
	for path, status := range map[string]int{"/": http.StatusInternalServerError, "/begun": http.StatusOK} {
		response, err := server.Client().Get(server.URL + path)
		if err != nil {
			t.Fatal(err)
		}
		_, err = io.ReadAll(response.Body)
		_ = response.Body.Close()
		if cause := <-told; response.StatusCode != status || (err != nil) != (status == http.StatusOK) || !strings.Contains(cause, "the cause") {
			t.Errorf("%s: %s, ending in %v, and told %q", path, response.Status, err, cause)
		}
	}
}

func TestAValueThatIsNoJSONIsNoSuccess(t *testing.T) {
	short, long := httptest.NewRecorder(), httptest.NewRecorder()
	JSON(short, http.StatusOK, math.NaN())
	Long(long, httptest.NewRequest(http.MethodGet, "/", nil), func() any { return math.NaN() })
	if short.Code != http.StatusInternalServerError || long.Code != http.StatusInternalServerError {
		t.Errorf("they got %d and %d", short.Code, long.Code)
	}
}
