//go:build linux

package main

import (
	"context"
	_ "embed"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
)

// hooksEngine is Redis with no driver. It shows what `tenure hold` itself does for any database.
type hooksEngine struct{ redisEngine }

//go:embed hooks.sh
var referenceHooks []byte

const hooksSettings = "pidfile pid\nmasteruser hooks\nmasterauth " + redisPassword + "\nuser hooks on >" + redisPassword + " ~* &* +@all\n" +
	"user default on >" + redisPassword + " ~* &* +@all -@write\n"

func (hooksEngine) url(*replica) string { return "" }
func (hooksEngine) rival(*site) manager { return nil }

func (hooksEngine) holdFlags(m *machine) (flags []string) {
	for _, hook := range []string{"position", "promote", "demote", "stop", "pids", "check", "follow"} {
		flags = append(flags, "--"+hook, "exec "+filepath.Join(m.site.dir, "hooks")+" "+hook)
	}
	return flags
}

func (e hooksEngine) create(ctx context.Context, s *shard) error {
	err := os.WriteFile(filepath.Join(s.site.dir, "hooks"), referenceHooks, 0o755)
	for _, r := range s.replicas {
		err = errors.Join(err, e.rebuild(ctx, r))
	}
	return err
}

func (e hooksEngine) rebuild(ctx context.Context, r *replica) error {
	if err := e.redisEngine.rebuild(ctx, r); err != nil {
		return err
	}
	config, err := os.OpenFile(filepath.Join(r.dir, "redis.conf"), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = config.WriteString(hooksSettings)
	return errors.Join(err, config.Close())
}

// administration leaves out the verbs that only a driver guards against. With hooks, the data, the settings and who may confirm are up to their author.
func (e hooksEngine) administration() administration {
	scripts := e.redisEngine.administration().verbs
	maps.DeleteFunc(scripts, func(name string, _ script) bool {
		return !slices.Contains([]string{"fill-disk", "damage-log", "promote-by-hand", "hold-lock", "busy-session", "fill-connections", "cancel-commit", "stop-receiving"}, name)
	})
	return administration{redisClient("hooks"), scripts}
}
