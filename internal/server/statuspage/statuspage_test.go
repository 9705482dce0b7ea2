package statuspage

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestEachRelayedReadShowsTheCertificateAfresh(t *testing.T) {
	leader := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.Close) }))
	defer leader.Close()
	answer := httptest.NewRecorder()
	Handler(Options{Leader: leader.Listener.Addr().String}).ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/leader/metrics", nil))
	if answer.Body.String() != "true" {
		t.Errorf("the connection is kept, with the certificate that it was made with: %d %s", answer.Code, answer.Body)
	}
}
