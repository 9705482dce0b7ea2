package choosing

import (
	"slices"

	"tenure/internal/core/succession"
)

// A Flaw is a clause that is taken out, an assumption that is broken, or a promise that is too strong. The rule itself has no switch
// for any: a clause is taken out by lying to the rule, or by overriding what it has done.
type Flaw string

const (
	OffsetsAlone         Flaw = "offsets alone are compared"
	NoCeiling            Flaw = "an epoch may be above the shard's last token"
	AnyOfferWins         Flaw = "any offer may win"
	SpentIsPassedOver    Flaw = "a replica that has had its tries is passed over with no bound"
	OffersRaiseKnown     Flaw = "an offer raises the known position"
	NoKnownPosition      Flaw = "the known position does not bind"
	LagIgnoresEpochs     Flaw = "the lag is measured across epochs"
	AcceptanceDropsKnown Flaw = "an accepted loss drops the known position"
	AcceptanceKeepsKnown Flaw = "an accepted loss keeps the known position"
	PauseNeedsNoSecond   Flaw = "a paused holder that has restarted needs no other answer"

	OneVoteFewer          Flaw = "one vote fewer is enough"
	RestartedMembersCount Flaw = "a member that has restarted counts"
	UnsureVotesByItsLeast Flaw = "a member that is unsure of its offset answers with the least that it may have"
	UnsureWinsByItsMost   Flaw = "a member that is unsure of its offset offers the most that it may have"
	UnsureDeclines        Flaw = "a member that is unsure of its offset does not count"
	NoVoteOfAll           Flaw = "the votes of all members are not enough"
	QuorumWithoutPosition Flaw = "a quorum is logged without a position"
	DatedWhenLogged       Flaw = "a reading is dated when it is logged"
	FinalOutlastsAGrant   Flaw = "a last position stays final after a grant"

	NobodyIsMarked       Flaw = "the highest number wins"
	MarkedComesLast      Flaw = "a marked replica is passed over"
	LevelProves          Flaw = "to be level with the holder is proof"
	AGrantProves         Flaw = "to be granted the shard is proof"
	EpochsCountAtOnce    Flaw = "epochs count as soon as all give them"
	BareNumbersMayReturn Flaw = "a bare number is taken after epochs"

	// What the rule assumes.
	TokenAfterWrites      Flaw = "the token is stored after the first writes"
	TokensRestartOnLoad   Flaw = "a restored Tenure issues tokens again"
	DatabaseWeakensFirst  Flaw = "the database weakens its quorum before Tenure does"
	ConfirmsAfterTheLease Flaw = "a holder confirms writes after its lease"
	SilentRollback        Flaw = "a disk is rolled back, and its node does not restart"
	RestoreAcrossAChange  Flaw = "Tenure is restored from before a change of quorum"
	CopiesFromAFork       Flaw = "a standby with bare numbers goes on copying from a former holder"
	OldForkIsPutBack      Flaw = "a disk from before a rebuild is put back"
	RestoreAcrossAFork    Flaw = "Tenure is restored from before a failover of bare numbers"

	// What it does not promise.
	LedWheneverOneIsSafe Flaw = "led whenever a live replica happens to be safe"
)

// choose asks the rule, and first tells it the setting's lie, if there is one.
func (s *Setting) choose(v *succession.Vacancy) succession.Verdict {
	if s.Flaw == "" {
		return v.Choose()
	}
	record, lie := *v.Record, *v
	lie.Record, lie.Offers = &record, slices.Clone(v.Offers)
	for i := range lie.Offers {
		s.lieOf(&lie.Offers[i], &record)
	}
	switch s.Flaw {
	case AnyOfferWins:
		return succession.Verdict{Winners: 1<<len(v.Offers) - 1}
	case NoCeiling:
		lie.Ceiling = 99
	case NoKnownPosition:
		record.Known = succession.Position{}
	case PauseNeedsNoSecond:
		lie.NeedsSecond = false
	case OneVoteFewer:
		record.Quorum.Copies++
	case NoVoteOfAll:
		record.Quorum = succession.Quorum{Members: append(names[:len(names):len(names)], "nobody"), Copies: record.Quorum.Copies + 1}
	case NobodyIsMarked:
		record.Marks = nil
	case EpochsCountAtOnce:
		record.MarkedAt = 0
	}
	return lie.Choose()
}

func (s *Setting) lieOf(o *succession.Offer, record *succession.Record) {
	switch {
	case s.Flaw == OffsetsAlone:
		o.Kind, o.Epoch, o.Had, record.Kind = succession.Ordered, 0, nil, succession.Ordered
	case s.Flaw == SpentIsPassedOver && o.Role == succession.Spent:
		o.Role = succession.Unfit
	case s.Flaw == OffersRaiseKnown && record.Known.Below(o.Position):
		record.Known = o.Position
	case s.Flaw == LagIgnoresEpochs:
		record.Known.Epoch = min(record.Known.Epoch, o.Epoch)
	case s.Flaw == RestartedMembersCount:
		o.Restarted = false
	case s.Flaw == UnsureVotesByItsLeast:
		o.Unsure = 0
	case s.Flaw == UnsureWinsByItsMost:
		o.Offset, o.Unsure = o.Offset+o.Unsure, 0
	case s.Flaw == UnsureDeclines && o.Unsure > 0:
		o.Node = "nobody"
	case s.Flaw == MarkedComesLast:
		o.Offset = record.Proven(o.Node, o.Reading)
	case s.Flaw == BareNumbersMayReturn && o.Kind == succession.Bare && record.Kind == succession.Paired:
		record.Kind = succession.Bare
	}
}

// granted has the record take a grant, and then overrides what the setting's flaw takes out.
func (s *Setting) granted(record *succession.Record, g succession.Grant) {
	before := *record
	record.Granted(g)
	switch {
	case s.Flaw == AcceptanceDropsKnown && g.Accepted:
		record.Known = succession.Position{}
	case s.Flaw == AcceptanceKeepsKnown && g.Accepted:
		record.Known = before.Known
	case s.Flaw == FinalOutlastsAGrant:
		record.Final = before.Final
	case s.Flaw == AGrantProves:
		record.Prove(g.Winner, g.Token)
	}
}
