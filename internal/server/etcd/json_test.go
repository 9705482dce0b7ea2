package etcd

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

type freeReader struct{}

func (freeReader) ReadBody(_ context.Context, body io.Reader) ([]byte, func(), error) {
	text, err := io.ReadAll(body)
	return text, func() {}, err
}

func (freeReader) Decode(_ context.Context, text []byte, into proto.Message) error {
	return protojson.Unmarshal(text, into)
}

func TestAServerWithNoLeaderHangsUpOnPatroniAlone(t *testing.T) {
	d := openOn(t, &refuser{spare: true}, 4)
	server := httptest.NewUnstartedServer(d.JSON(freeReader{}))
	server.Config.ConnContext = func(context.Context, net.Conn) context.Context { return calling(t, d) }
	server.Start()
	defer server.Close()
	for _, path := range []string{"/v3/lease/timetolive", "/v3/lease/keepalive"} {
		for agent, want := range map[string]int{"Patroni/3.0.2 Python/3.11.2 Linux": 0, "curl/8": http.StatusServiceUnavailable} {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL+path, strings.NewReader(`{"ID": 1}`))
			if err != nil {
				t.Fatal(err)
			}
			request.Header.Set("User-Agent", agent)
			got := 0
			if response, err := server.Client().Do(request); err == nil {
				got = response.StatusCode
				response.Body.Close()
			}
			if got != want {
				t.Errorf("%s gives %s the status %d, want %d", path, agent, got, want)
			}
		}
	}
}
