package cli

import "embed"

// Each script has the shell run this program with the unfinished line in COMP_LINE, and program.run answers that
// from the commands' own declarations. So a script never goes out of date.
//
//go:embed completions
var completions embed.FS

type completion struct {
	Shell string `arg:"" enum:"bash,zsh,fish" help:"One of ${enum}."`
}

func (completion) Help() string {
	return "For bash or zsh, put `source <(tenure completion SHELL)` in its start-up file. For fish, `tenure completion fish | source`."
}

func (c *completion) Run(p *program) error {
	script, err := completions.ReadFile("completions/" + c.Shell)
	if err == nil {
		_, err = p.stdout.Write(script)
	}
	return err
}
