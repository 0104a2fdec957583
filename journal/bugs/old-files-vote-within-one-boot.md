# A member votes with old files, and the store loses a committed move
Cause: store. State: fixed.

**How it showed.** A backup was copied over a member's files with `cp -a`, without a reboot.
**What caused it.** The supervisor went by the inode and the birth of a folder, which such a copy keeps.
**The fix.** It also goes by times of change, which no tool can set: that of a witness file, and those of the log's segments. A `chown` or `chmod` of
those files therefore makes the member rejoin.
A rollback of the disk's blocks is seen by a revision that is kept in memory too, unless it goes back by less than 2 s.
**The test.** `tests/defects/store/old_files_vote_within_one_boot.py`,
`tests/integration/etcd/supervisor_test.cc::DoesNotVoteWithFilesThatWerePutBackInPlace`
