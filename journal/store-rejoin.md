# Letting a member of the store vote again

**The problem.** etcd 3.4 loses an acknowledged write, silently, if a member comes back on an old or
empty directory beside one that lags. Nothing on the disk tells an old copy from a loss of power.
`LostWrite` in `tests/unit/store/keeper_test.cc` is that sequence, for each member and both kinds of disk.

**With a healthy majority** the known remedy works: remove, add as a learner, start empty, promote. It
is done after every reboot, which is affordable: 0.25 to 0.30 s for a small store, 2.4 s with 256,000
guests (one run), on loopback. etcd's `--strict-reconfig-check` is off, since it refuses changes until
peers have been connected for five seconds. Keepers take turns through a key instead.

A keeper that is merely restarted keeps its identity, if the boot id and the inode of the log's
directory are unchanged. Without that, killing one keeper while another control host was down would
have needed an administrator.

**Without a majority** there were two candidates. Only the second was built.

1. Restart the best log with `--force-new-cluster`, and have the others rejoin. As we understand etcd,
   that drops entries past the member's *recorded* commit index, which is not synced with each write,
   so it could drop the very write that we are protecting. It also serves for a while from one disk.
2. Stop all, read the end of each write-ahead log, and start the best together with a minority of the
   rest. That minority cannot elect one of its own, and etcd's ordinary election does the rest.
   From power on to the first write took 0.14 to 0.56 s in ten runs, and 2.4 s with 256,000 guests.

Two keepers that each made such a plan could start different laggards, which together are a majority.
So only the first by name plans, and its orders carry tickets that any later halt or start voids.

**Wrong guesses.**
- `--client-cert-allowed-hostname` looked like the way to admit only control hosts. It breaks etcd's
  own JSON gateway in 3.4.23, whose connection to its own server fails the check. Control hosts'
  certificates come from an intermediate authority instead, the only one that etcd trusts.
- Starting all founders at once was slower: often 2.2 to 2.5 s, against 0.35 s when they start 100 ms
  apart. A founder seems to wait a second for each peer whose port is open but not served yet.
- A keeper that tried to promote its member whenever that had no leader sat out a 3 s timeout just
  when it should have been comparing logs. It now promotes only a learner.
