package lookup

import (
	"bytes"
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"slices"
	"sync"
)

// Load takes as earlier answers what Save has written, in this process's predecessor or its parent. A file that is missing or
// damaged is passed over, since the name servers can say it all again.
func (r *Resolver) Load(path string) {
	var answers map[string][]string
	if text, err := os.ReadFile(path); err != nil || json.Unmarshal(text, &answers) != nil {
		return
	}
	for host, ips := range answers {
		r.hosts.about(host).suppose(slices.DeleteFunc(ips, isName))
	}
}

// Save keeps the last answer for each host in a file, until it is stopped. A Resolver can be saved to one file at a time.
func (r *Resolver) Save(path string, log *slog.Logger) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var saving sync.WaitGroup
	saving.Go(func() { r.save(ctx, path, log) })
	return func() { cancel(); saving.Wait() }
}

func (r *Resolver) save(ctx context.Context, path string, log *slog.Logger) {
	var saved []byte
	var failing bool
	for {
		select {
		case <-r.learned:
		case <-ctx.Done():
			return
		}
		answers := r.hosts.answers()
		for _, ips := range answers {
			slices.Sort(ips) // Name servers shuffle them.
		}
		text, _ := json.Marshal(answers) // It has only strings.
		if failing || !bytes.Equal(text, saved) {
			err := replace(path, text)
			if err != nil && !failing {
				log.Warn("cannot save the addresses that names lead to", "error", err)
			}
			saved = text
			failing = err != nil
		}
	}
}

func replace(path string, text []byte) error {
	if err := os.WriteFile(path+"~", text, 0o644); err != nil {
		return err
	}
	return os.Rename(path+"~", path)
}
