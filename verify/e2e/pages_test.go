//go:build linux && acceptance

package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// retrying is a reader's patience: it runs a command until its output matches a pattern.
const retrying = `expect() {
	for ((deadline = SECONDS + 60; SECONDS < deadline; )); do
		printed=$(eval "$1" 2>&1 | tr -d '"\r' | tr -s ' \t\n' ' ')
		[[ $printed =~ $2 ]] && return
		sleep 0.1
	done
	tail -n 20 ./*log ./*/*log >&2
	echo "$1 has printed: $printed" >&2
	exit 1
}
`

// followPage types a page's commands into one shell, in a checkout that has only what they need, and namespaces of its own.
// Each command that shows its output must come to print that, but for the numbers that stand alone.
func followPage(t *testing.T, page string) {
	script := "set -e\nip link set lo up\n" + retrying
	quote := func(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }
	text := string(must(os.ReadFile(filepath.Join(root, page))))
	for _, block := range regexp.MustCompile("(?s)```(sh|console)\n(.*?)```").FindAllStringSubmatch(text, -1) {
		switch {
		case strings.Contains(block[2], "apt-get"): // `make acceptance` has done that.
		case block[1] == "sh":
			script += block[2]
		default:
			for _, step := range strings.Split("\n"+block[2], "\n$ ")[1:] {
				command, shown, _ := strings.Cut(step, "\n")
				words := strings.Fields(strings.ReplaceAll(shown, `"`, ""))
				for i, word := range words {
					words[i] = regexp.MustCompile(`^[1-9]\d*$`).ReplaceAllString(regexp.QuoteMeta(word), "[1-9][0-9]*")
				}
				script += fmt.Sprintf("expect %s %s\n", quote(command), quote("(^| )"+strings.Join(words, " ")+" $"))
			}
		}
	}
	checkout := t.TempDir()
	check(t, os.Mkdir(filepath.Join(checkout, "bin"), 0o755))
	check(t, os.Symlink(must(os.Executable()), filepath.Join(checkout, "bin/tenure")))
	check(t, os.Symlink(filepath.Join(root, "deploy"), filepath.Join(checkout, "deploy")))
	cmd := exec.Command("unshare", "--net", "--ipc", "--pid", "--fork", "--kill-child", "--mount-proc", "bash", "-c", script)
	cmd.Dir, cmd.Env = checkout, []string{"PATH=" + os.Getenv("PATH"), "HOME=" + checkout, "TMPDIR=" + checkout, asTenure + "=1"}
	if !start(t, cmd).Wait().Success() {
		t.Errorf("%s does not work as it is written", page)
	}
}

func TestAcceptanceRedisPage(t *testing.T) {
	t.Parallel()
	followPage(t, "docs/use/redis.md")
}
