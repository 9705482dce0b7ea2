//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// A charter says which database a shard belongs to, and which three nodes keep it. Any two of three overlap only
// if they are always the same three, and a position means something only within one database.
//
// Tenure has it, so that a stranger neither stands nor follows. Each node has it, so that the others can tell it
// from a stranger, and so that it cannot be taken into another three by a change of flags. Only adopt replaces it.
type charter struct {
	Shard    string   `json:"shard"`
	Database uint64   `json:"database,string"` // PostgreSQL's system identifier. Zero on a node that has no data.
	Members  []string `json:"members"`         // Their addresses, in order.
	// Adopted is when adopt made this charter, which is later than for any that it replaced.
	Adopted time.Time `json:"adopted,omitzero"`
	// Base is added to each of Tenure's tokens. A Tenure that is founded anew issues them from the beginning.
	Base uint64 `json:"base,omitzero"`
}

var errStranger = errors.New("this node is a stranger")

// admit is the rule of membership. A node of an earlier charter is admitted whatever it has, and then counts
// for nothing until it has caught up.
func (c charter) admit(node charter) error {
	switch {
	case node.Shard != c.Shard:
		return fmt.Errorf("%w: it belongs to shard %s, not %s", errStranger, c.Shard, node.Shard)
	case node.replaces(c):
		return fmt.Errorf("%w: it was adopted later, at %v", errStranger, node.Adopted)
	case node.hasOtherData(c) && !c.replaces(node):
		return fmt.Errorf("%w: it has database %d, and shard %s belongs to database %d. Give each database its own --shard",
			errStranger, node.Database, c.Shard, c.Database)
	case !slices.Equal(node.Members, c.Members):
		return fmt.Errorf("%w: --address and --peers are %s, and the members of shard %s are %s",
			errStranger, strings.Join(node.Members, ","), c.Shard, strings.Join(c.Members, ","))
	}
	return nil
}

func (c charter) replaces(d charter) bool     { return c.Adopted.After(d.Adopted) }
func (c charter) hasOtherData(d charter) bool { return c.Database != 0 && c.Database != d.Database }

func (c charter) equal(d charter) bool {
	return c.Database == d.Database && c.Adopted.Equal(d.Adopted) && c.admit(d) == nil
}

// claimedCharter is what the flags and the data say.
func (n *node) claimedCharter(shard string) (ours charter, err error) {
	ours.Shard = shard
	if ours.Members, err = n.members(); err != nil {
		return ours, err
	}
	if n.Name == "" {
		return ours, errors.New("give the node's name as --node")
	}
	ours.Database, err = systemIdentifier()
	return ours, err
}

// signedCharter is the one that binds the node, if any does. Its flags can be corrected until it has made a promise.
func signedCharter() (signed charter, bound bool, err error) {
	if !exists(promiseFile) || !exists(charterFile) {
		return signed, false, nil
	}
	err = load(charterFile, &signed)
	return signed, true, err
}

func systemIdentifier() (id uint64, err error) {
	if !exists(dataDir) {
		return 0, nil
	}
	control, err := readControl()
	if err != nil {
		return 0, fmt.Errorf("%s is not PostgreSQL's, and must be removed if the node is to be cloned: %w", dataDir, err)
	}
	return control.SystemIdentifier, nil
}

// sign makes the charter this node's. Whom it followed under another, it follows no more.
func (c charter) sign() error {
	var signed charter
	if load(charterFile, &signed) == nil && c.equal(signed) && exists(roleFile) {
		return nil
	}
	if err := sealed.save(); err != nil {
		return err
	}
	return save(charterFile, c)
}

// An application is a node's request to be admitted.
type application struct {
	charter         // What its flags and its data say, as of the adoption that it last signed.
	signed  charter // What binds it, or else the same.
	bound   bool
}

// apply is done before the node's server starts, which shows its peers the charter that it has signed.
func (n *node) apply(shard string) (a application, err error) {
	if a.charter, err = n.claimedCharter(shard); err != nil {
		return a, err
	}
	if a.signed, a.bound, err = signedCharter(); err != nil {
		return a, err
	}
	if !a.bound {
		a.signed = a.charter
	}
	a.Adopted = a.signed.Adopted
	if a.signed.Shard != shard {
		return a, a.signed.admit(a.charter)
	}
	return a, a.signed.sign()
}

// seekAdmission returns once Tenure has a charter for the shard, and fails if that does not admit the node.
func (n *node) seekAdmission(ctx context.Context, a application) (recorded charter, err error) {
	began := time.Now()
	err = until(ctx, func() (bool, error) {
		var why error
		if recorded, why = n.recordedCharter(ctx, a); why != nil && time.Since(began) > answerTime {
			n.vitals.complain(ctx, fmt.Errorf("waiting to be admitted: %w", why))
		}
		return why == nil, nil
	})
	if err != nil {
		return recorded, err
	}
	if err := recorded.admit(a.charter); err != nil {
		return recorded, err
	}
	if recorded.replaces(a.signed) {
		return recorded, exclusively(ctx, func() error { return n.submit(ctx, recorded, a.charter) })
	}
	if err := recorded.admit(a.signed); err != nil {
		return recorded, err
	}
	return recorded, recorded.sign()
}

// recordedCharter is Tenure's. If it has none, and the node is new, ours is put there.
func (n *node) recordedCharter(ctx context.Context, a application) (charter, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	l, err := n.tenure.ledger(ctx)
	switch {
	case errors.Is(err, errNoCharter) && a.bound:
		return l.charter, fmt.Errorf("%w. If Tenure has been founded anew, run tenure-postgres adopt on the node that is furthest ahead", err)
	case errors.Is(err, errNoCharter):
		if why := errors.Join(n.tenure.checkName(ctx), n.seconded(ctx)); why != nil {
			return l.charter, fmt.Errorf("%w. Run tenure-postgres adopt on the node that has the data, or start a copy of this one: %w", err, why)
		}
		return a.charter, n.tenure.record(ctx, func(uint64) ledger { return ledger{charter: a.charter} })
	case err == nil && a.replaces(l.charter): // It goes on serving reads meanwhile, and status can show how far it has got.
		return l.charter, errors.New("the last adoption is not in Tenure, which may have been restored. Run tenure-postgres adopt on the node that is furthest ahead")
	case err != nil || l.admit(a.charter) != nil:
		return l.charter, err
	}
	return l.charter, n.tenure.checkName(ctx)
}

// seconded fails unless a peer has our charter, which should not be one node's slip.
func (n *node) seconded(ctx context.Context) (why error) {
	for _, peer := range n.Peers {
		err := ask(ctx, peer, "select")
		if err == nil {
			return nil
		}
		why = errors.Join(why, err)
	}
	return why
}

// submit takes the node into a charter that another node's adoption has made. Its promises were about a past
// that has been given up, and its data may be the only copy of that past.
func (n *node) submit(ctx context.Context, adopted, ours charter) error {
	if err := n.halt(ctx, killed); err != nil {
		return err
	}
	if exists(dataDir) {
		if err := doubt("another node has been adopted"); err != nil {
			return err
		}
		if _, err := knownHistory(); err != nil || ours.hasOtherData(adopted) {
			if err := setAside(); err != nil {
				return err
			}
		}
	}
	if err := remove(promiseFile, ledgerFile, soleFile); err != nil {
		return err
	}
	if err := save(promiseFile, promise{}); err != nil { // So that the charter binds it.
		return err
	}
	return adopted.sign()
}
