package cli

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tenure/client"
	"tenure/internal/process/mailbox"
	"tenure/internal/process/plainfile"
)

// keepFile fails only if the file cannot be written or the cluster refuses. Through an outage it leaves the last holders in place.
func (c *leaseWatch) keepFile(ctx context.Context, p *program, conn *client.Conn) error {
	group, ctx := errgroup.WithContext(ctx)
	changed := mailbox.NewBell()
	group.Go(func() error {
		c.runOnChange(ctx, p, changed)
		return nil
	})
	holders := map[string]client.Route{}
	var written []byte
	var dirty bool
	group.Go(func() error {
		return conn.Follow(ctx, c.Prefix, func(u *client.Update) error {
			if u.Anew {
				clear(holders)
				dirty = true
			}
			err := u.Each(func(shard string, r client.Route) {
				delete(holders, shard)
				dirty = true
				if r.Token != 0 {
					holders[strings.Clone(shard)] = client.Route{Node: strings.Clone(r.Node), Address: strings.Clone(r.Address), Token: r.Token}
				}
			})
			if err != nil || !dirty || u.Revision == 0 {
				return err
			}
			dirty = false
			if text := holdersText(holders); written == nil || !bytes.Equal(text, written) {
				if err := plainfile.Write(c.File, text, 0o644); err != nil {
					return fmt.Errorf("--file: %w", err)
				}
				written = text
				changed.Ring()
			}
			return nil
		})
	})
	return group.Wait()
}

// holdersText has the address last, since only that can have a space in it. It is never nil.
func holdersText(holders map[string]client.Route) []byte {
	text := []byte{}
	for _, shard := range slices.Sorted(maps.Keys(holders)) {
		r := holders[shard]
		text = fmt.Appendln(text, shard, r.Node, r.Token, cmp.Or(r.Address, "-"))
	}
	return text
}

// runOnChange has one run at a time, beside the writing of the file, and tries one that fails again.
func (c *leaseWatch) runOnChange(ctx context.Context, p *program, changed mailbox.Bell) {
	trouble := narrator{program: p}
	for c.OnChange != "" {
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
		if err := p.shell(ctx, c.OnChange).Run(); err != nil && ctx.Err() == nil {
			trouble.update("--on-change has failed, and is run again: ", err.Error())
			time.AfterFunc(publishEvery, changed.Ring)
		}
	}
}
