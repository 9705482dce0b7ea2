# PostgreSQL's position comes from its files

## The problem

Model testers showed about twenty faults in [the driver](postgres-driver.md) of 699a9561. Most had one root: it asked the server. The token was a row, the offset was where replay had stopped, and a seal was a wait event. So a dump, a lock, a publication, a slow archive or a server that took no session each gave a wrong answer or none.

## Decisions

| question | chosen | not chosen |
|---|---|---|
| Where is the token? | In the signature of the timeline, which every replica has before any of that reign's WAL. | A replication origin's name is out of a dump's reach too, but needs a session, and says nothing of a promotion by hand. It was not built. |
| What is a standby's offset? | The end of its last whole record. A bookmark spares each look what the last has read. | `pg_last_wal_receive_lsn()` may be within a record, and is lost at a restart. |
| When has it stopped receiving? | When recovery has run a `restore_command` of ours, which it does only with no receiver and after the reload. | Wait events need a session, and one is skipped when the archive is slow. |
| How does the signature survive an archive? | In a promotion, the administrator's command is asked only about unknown timelines. | With no command, two reigns could take one number, and archiving would fail for good. |
| How is that command hidden? | By a later line in `postgresql.auto.conf`. While a standby streams, the line runs the command unless a file exists that backups leave out. | A plain override would be in a standby's backups, and spoil their restore. |
| Who may confirm? | [Whoever has the link's slot.](../bugs/pg-replaced-machine-still-confirms.md) | A password file that only the original can find does nothing under `trust`. It is kept for links with no slot. |

The reader has about 400 lines. It depends on the layout of pages, records and two parts of `pg_control`, which is the same in 15 and 18. The tests pass on both. A sealed standby starts a shell a few times a second.

## Wrong guesses

- **That WAL past the end of a timeline always means a fork.** By its source, `pg_rewind` keeps such a file. So the reading begins on the timeline that the tables have reached.
- **That a standby which has replayed all and refuses a session never takes one.** The postmaster hears a moment later, and a former primary kept its slots in that moment. It now has a second.
- **That the last file asked for shows whether recovery is idle.** A sample can fall in the middle of a round. Each stage now leaves a file of its own.
- **That a first record on the checkpoint's timeline is a reset.** It is that of `initdb`, in a young standby that has just gone on to the next timeline. Our tests' small segments hid that, and a model tester found it. The record must lie in the timeline of the WAL's end.
- **That a restored backup can start sealed.** It may have no WAL but the archive's, so it is sealed once it has read its label.
