# A member votes with old files, and the store loses a committed move
Cause: store. State: fixed.

**Found by.** The independent reviews of `3253054`.
**How it showed.** A backup was copied over a member's files with `cp -a`, without a reboot.
**What caused it.** The supervisor went by the inode and the birth of a folder, which such a copy keeps.
**The fix.** It also goes by times of change, which no tool can set: that of a witness file, and those of the log's segments. A `chown` or `chmod` of
those files therefore makes the member rejoin.
For a rollback of the disk's blocks, see [the seal](disk-rolled-back-by-a-moment-votes.md).
**The test.** `tests/defects/store/old_files_vote_within_one_boot.py`,
`tests/integration/etcd/supervisor_test.cc::DoesNotVoteWithFilesThatWerePutBackInPlace`
