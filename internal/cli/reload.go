package cli

import (
	"context"
	"encoding/json"
	"log/slog"
	"maps"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"
	"golang.org/x/sys/unix"

	"tenure/internal/network/certs"
)

// reloadAtSIGHUP is called by every command that runs for long. From then on SIGHUP does not end the process. It reads the
// certificates and the configuration file again, and then calls each of the command's own reloads, which log what they did.
// All of that is on one goroutine, until ctx ends.
//
// The context that is returned also ends when the terminal that has the command's output is closed. It is for commands
// that nobody needs once nobody can see them. A server and a node ignore it.
func (p *program) reloadAtSIGHUP(ctx context.Context, log *slog.Logger, reloads ...func()) context.Context {
	signal.Notify(p.hangups, syscall.SIGHUP) // It is never stopped, or a signal could kill a command that is stopping in good order.
	if p.credentials == nil && p.Certs != "" {
		// A client's store follows the same files by the same rules. If they are bad, the client says so.
		p.credentials, _ = certs.Load(p.Certs)
	}
	attended, leave := context.WithCancel(ctx)
	hadTerminal := isTerminal(os.Stdout)
	go func() {
		defer leave()
		for {
			select {
			case <-ctx.Done():
				return
			case <-p.hangups:
			}
			if hadTerminal && !isTerminal(os.Stdout) {
				leave()
			}
			log.Info("reloading at SIGHUP")
			if p.credentials != nil {
				p.credentials.Reload(log)
			}
			if p.Config != "" {
				p.reloadSettings(log)
			}
			for _, reload := range reloads {
				reload()
			}
		}
	}()
	return attended
}

// reloadLog is the log of a command that has no other.
func (p *program) reloadLog() *slog.Logger { return p.logger(p.JSON, slog.LevelInfo) }

// isTerminal is false of a terminal that has hung up.
func isTerminal(f *os.File) bool {
	_, err := unix.IoctlGetWinsize(int(f.Fd()), unix.TIOCGWINSZ)
	return err == nil
}

// reloadSettings takes up a server's log level, and names every other flag that the configuration file has changed since the start.
func (p *program) reloadSettings(log *slog.Logger) {
	fresh := &program{stdout: p.stdout, stderr: p.stderr}
	parsed, err := fresh.parser().Parse(p.args)
	if err != nil {
		log.Warn("keeping the settings in use; a restart would fail", "error", err)
		return
	}
	changed := flagValues(parsed)
	maps.DeleteFunc(changed, func(flag, value string) bool { return flag == "--log-level" || p.started[flag] == value })
	p.logLevel.Set(fresh.Serve.LogLevel)
	if len(changed) > 0 {
		log.Warn("these settings have changed, and take effect only at a restart", "file", p.Config, "flags", strings.Join(slices.Sorted(maps.Keys(changed)), " "))
		return
	}
	log.Info("the settings in use are those of the configuration file", "file", p.Config)
}

// flagValues returns the value of each flag, as text that can be compared.
func flagValues(parsed *kong.Context) map[string]string {
	values := map[string]string{}
	for _, flag := range parsed.Flags() {
		text, _ := json.Marshal(flag.Target.Interface())
		values["--"+flag.Name] = string(text)
	}
	return values
}
