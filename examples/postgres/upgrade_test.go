//go:build linux

package main

import (
	"regexp"
	"testing"

	"tenure/verify/known"
)

// A standby of ea29f3c follows a primary only if this finds the alias in its setting.
var formerAliasForm = regexp.MustCompile(`(?:ANY 1 \(|application_name=)(reign_[1-9]\d*)`)

func TestAStandbyThatHasYetToBeUpgradedFollowsAPrimaryThatHasBeen(t *testing.T) {
	bug := known.Bug(t, "pg-failover-in-an-upgrade")
	if option := newAlias().option(); !formerAliasForm.MatchString(option) {
		bug.Errorf("it takes a primary with %s to have been started by hand", option)
	}
}
