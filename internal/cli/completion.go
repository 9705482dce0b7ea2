package cli

import "fmt"

// Each script has the shell run this program with the unfinished line in COMP_LINE, and program.run answers that
// from the commands' own declarations. So a script never goes out of date.
var completionScripts = map[string]string{
	"bash": "complete -o default -C tenure tenure",
	"zsh":  "autoload -U +X bashcompinit && bashcompinit\ncomplete -o default -C tenure tenure",
	"fish": "complete -c tenure -f -a '(COMP_LINE=(commandline -cp) tenure | string match -r .+; or __fish_complete_path (commandline -ct))'",
}

type completion struct {
	Shell string `arg:"" enum:"bash,zsh,fish" help:"One of ${enum}."`
}

func (completion) Help() string {
	return "For bash or zsh, put `source <(tenure completion SHELL)` in its start-up file. For fish, `tenure completion fish | source`."
}

func (c *completion) Run(p *program) error {
	_, err := fmt.Fprintln(p.stdout, completionScripts[c.Shell])
	return err
}
