package cli

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/cli/sidecar"
	"tenure/internal/database"
	"tenure/internal/database/drivers"
	"tenure/internal/process/mailbox"
)

// A shardList has the shards of `tenure hold`, from its arguments or from the last good reading of its --shards-file.
type shardList struct {
	command *holdCommand
	log     *slog.Logger
	certs   string
	shards  atomic.Pointer[[]sidecar.Shard]
	changed mailbox.Bell // It is nil without a file.
}

func (l *shardList) get() []sidecar.Shard { return *l.shards.Load() }

func (l *shardList) load() error {
	c := l.command
	if c.ShardsFile != "" {
		l.changed = mailbox.NewBell()
		return l.readFile()
	}
	var shards []sidecar.Shard
	for _, name := range slices.Compact(slices.Sorted(slices.Values(c.Shards))) {
		if strings.Contains(name, ",") {
			l.log.Warn("this is one shard, with a comma in its name; put spaces between several", "shard", name)
		}
		shards = append(shards, c.shard(name))
	}
	if c.Database != "" {
		if err := c.setDatabase(&shards[0], c.Database); err != nil {
			return fmt.Errorf("--database: %w", err)
		}
	}
	shards, err := l.inspect(shards)
	if err == nil {
		l.shards.Store(&shards)
	}
	return err
}

func (l *shardList) reload() {
	if l.changed == nil {
		return
	}
	if err := l.readFile(); err != nil {
		l.log.Error("keeping the shards in use; a restart would fail", "error", err)
		return
	}
	l.log.Info("the shards file has been read", "file", l.command.ShardsFile, "shards", len(l.get()))
	l.changed.Ring()
}

func (l *shardList) readFile() error {
	file, err := os.Open(l.command.ShardsFile)
	if err != nil {
		return fmt.Errorf("--shards-file: %w", err)
	}
	defer file.Close()
	shards, err := l.command.parseShards(file)
	if err == nil {
		shards, err = l.inspect(shards)
	}
	if err != nil {
		return fmt.Errorf("the shards file %s: %w", l.command.ShardsFile, err)
	}
	l.shards.Store(&shards)
	return nil
}

// shard returns one with the settings of the flags.
func (c *holdCommand) shard(name string) sidecar.Shard {
	return sidecar.Shard{Candidacy: client.Candidacy{Shard: name, Priority: c.Priority, MaxLag: c.MaxLag}}
}

func (c *holdCommand) setDatabase(shard *sidecar.Shard, text string) (err error) {
	if shard.Database, err = drivers.ParseURL(text); err != nil {
		return err
	}
	db, err := c.open(*shard, nil, slog.New(slog.DiscardHandler))
	if err == nil {
		db.Close()
	}
	return err
}

func (c *holdCommand) open(shard sidecar.Shard, guard database.Guard, log *slog.Logger) (database.Database, error) {
	return drivers.Open(database.Config{URL: shard.Database, Node: c.Node, Shard: shard.Shard, Guard: guard, Log: log.With("shard", shard.Shard)})
}

// parseShards refuses a file with no shard, since that is what a reader finds while many editors are saving one.
func (c *holdCommand) parseShards(file io.Reader) (shards []sidecar.Shard, _ error) {
	text, err := io.ReadAll(transform.NewReader(file, unicode.BOMOverride(transform.Nop)))
	if err != nil {
		return nil, err
	}
	lineOf, lineOfServer := map[string]int{}, map[string]int{}
	for i, line := range strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text)), "\n") {
		words := strings.Fields(line)
		if comment := slices.IndexFunc(words, func(word string) bool { return strings.HasPrefix(word, "#") }); comment >= 0 {
			words = words[:comment]
		}
		if len(words) == 0 {
			continue
		}
		shard, err := c.parseShard(words[0], words[1:])
		if first := lineOf[words[0]]; first != 0 {
			err = fmt.Errorf("%s is on line %d too", words[0], first)
		}
		if db := shard.Database; db != nil && err == nil {
			server := drivers.Server(db)
			if first := lineOfServer[server]; first != 0 { // Each shard would promote and demote it without regard to the other.
				err = fmt.Errorf("its database's server is on line %d too; a server fails over whole, so make it one shard", first)
			} else if _, _, lacksPort := net.SplitHostPort(c.Address); lacksPort == nil && len(shards) > 0 {
				err = errors.New("--address has a port, so the standbys of every shard would follow one database; give it none")
			}
			lineOfServer[server] = i + 1
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", i+1, err)
		}
		lineOf[shard.Shard] = i + 1
		shards = append(shards, shard)
	}
	if len(shards) == 0 {
		return nil, errors.New("it names no shard; to give up the last one, stop tenure hold")
	}
	for _, shard := range shards {
		if shard.Database != nil && shard.Quorum.Copies == 0 && !c.NoQuorum {
			return nil, fmt.Errorf("line %d: %w", lineOf[shard.Shard], errNoQuorum)
		}
	}
	return shards, nil
}

func (c *holdCommand) parseShard(name string, settings []string) (sidecar.Shard, error) {
	shard := c.shard(name)
	if strings.Contains(name, "://") {
		return shard, errors.New("begin the line with the shard's name, and then give database=URL")
	}
	if refusal := pb.ValidName("shard", name); refusal != nil {
		return shard, errors.New(refusal.Message)
	}
	// A mistaken name would be a shard of its own, and the database would be promoted for it beside the holder of the real one.
	if strings.ContainsAny(name, `=,;"'“”‘’`) || strings.HasSuffix(name, ":") || strings.HasPrefix(name, "-") {
		return shard, fmt.Errorf("%q would be the name of a shard; begin each line with one name, with no quotes or punctuation", name)
	}
	seen := map[string]bool{}
	for _, setting := range settings {
		key, value, _ := strings.Cut(setting, "=")
		key = strings.ReplaceAll(key, "_", "-")
		if seen[key] {
			return shard, fmt.Errorf("%s is given twice", key)
		}
		seen[key] = true
		if err := c.setOn(&shard, key, value); err != nil {
			if seen["database"] || strings.ContainsAny(setting, "@/") || strings.Contains(strings.ToLower(key), "pass") { // It may be a password, or a part of one.
				return shard, fmt.Errorf("setting %d: %w", len(seen), err)
			}
			return shard, fmt.Errorf("%q: %w", setting, err)
		}
	}
	switch q, driven := shard.Quorum, c.hooks().Driven; {
	case driven != seen["database"]:
		return shard, errors.New("give either database=URL on every line, or else --promote, --demote and --stop")
	case c.Position == "" && !driven && (shard.MaxLag != nil || seen["copies"]):
		return shard, errors.New("max-lag and copies need --position")
	case seen["copies"] != seen["members"]:
		return shard, errors.New("a quorum needs both copies=K and members=A,B,C")
	case seen["copies"]:
		quorum := &pb.QuorumRequest_Shard{Shard: name, Quorum: &pb.Quorum{Members: q.Members, Copies: uint32(q.Copies)}}
		if refusal := pb.CallOf(&pb.QuorumRequest{Shards: []*pb.QuorumRequest_Shard{quorum}, IfNoneSince: new(uint64(1))}).Validate(); refusal != nil {
			return shard, errors.New(refusal.Message)
		}
	}
	return shard, nil
}

func (c *holdCommand) setOn(shard *sidecar.Shard, key, value string) (err error) {
	var number int64
	switch key {
	case "database":
		return c.setDatabase(shard, value)
	case "priority":
		number, err = strconv.ParseInt(value, 10, 32)
		shard.Priority = int32(number)
	case "copies":
		number, err = strconv.ParseInt(value, 10, 32)
		shard.Quorum.Copies = int(max(number, 0))
	case "max-lag":
		shard.MaxLag = new(uint64)
		*shard.MaxLag, err = strconv.ParseUint(value, 10, 64)
	case "members":
		shard.Quorum.Members = strings.Split(value, ",")
	case "address":
		return errors.New("a node has one address for all of its shards; give it as --address, with no port, and have all of a shard's replicas listen on the same one")
	default:
		return errors.New("a line has one shard, and then any of database=URL, priority=N, max-lag=N, copies=K and members=A,B,C, with no spaces inside them")
	}
	if err != nil {
		return fmt.Errorf("%s must be a whole number in its range, as in %[1]s=2", key)
	}
	return nil
}
