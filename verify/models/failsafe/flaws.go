package failsafe

// A Flaw is a clause that is taken out, or an assumption that is broken.
type Flaw string

const (
	SponsorsAreNames Flaw = "a sponsor is known by its name, and has no berth"

	LeaderChangesSponsors  Flaw = "the leader changes the sponsors unasked"
	ChangeWhileLeaning     Flaw = "the holder asks for sponsors while promises give it time"
	PromisesCountInAChange Flaw = "promises count while a change is unanswered"
	LateChangeCounts       Flaw = "a late copy of a change takes effect"
	ChangeWhileUnrenewable Flaw = "the sponsors of an unrenewable lease may change"

	NoFence                  Flaw = "a sponsor promises after it has retracted"
	NewProcessPromisesAtOnce Flaw = "a new process promises for revisions before its registration"

	OnePromiseFewer      Flaw = "one promise fewer is enough"
	CountsFromThePromise Flaw = "the holder counts from the promise, and not from the ask"
	HolderIgnoresDrift   Flaw = "the holder counts a whole ttl"
	AnyLeaseCounts       Flaw = "a promise counts for a lease that was not renewed at its revision"
	PromisesRevive       Flaw = "promises revive a lease that has lapsed"
	ReleasedLeaseIsKept  Flaw = "a release gives up only the time that Tenure gave"

	RosterBeforeTheSuspicion     Flaw = "a roster is sent before the suspicion is committed"
	NewProcessHasPromisedNothing Flaw = "a new process answers only for its own promises"
	ReadsWithTheRetraction       Flaw = "a position is read with the retraction"
	AnyRoundCounts               Flaw = "a retraction of an earlier round counts"
	AnybodyMayRetract            Flaw = "a retraction counts from a process that is no sponsor"
	RoundOutlastsAClearing       Flaw = "a round outlasts the holder's return"
	PromiseIsNotWaitedOut        Flaw = "a retracted promise is not waited out"
	LeaderIgnoresDrift           Flaw = "the leader waits only a ttl for it"
	NoRetractions                Flaw = "the lease expires at today's deadline"
	RetractionEndsTheLease       Flaw = "today's deadline does not bind"
	WordEndsTheLeaseAtOnce       Flaw = "no ttl follows the word that the holder is stopped"
	EmbargoNeedsNoWord           Flaw = "an embargo lasts only a ttl"

	// What the protocol assumes.
	FalseWord        Flaw = "the operator says that a running holder is stopped"
	SponsorIsPutBack Flaw = "a sponsor is put back to an image of its memory"
	BerthIsCloned    Flaw = "a berth is copied while its node runs"
)
