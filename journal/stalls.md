# Every drain ends

An independent review found three drains that were still open after 170 s, with nothing happening:

- an uncommitted move that could not be saved held its group's only slot;
- a source rejected every order before it opened a move, and the drain did not even say that it was waiting;
- no host could take a replica from the drained host, although the dry run had exited with 0.

Drains had two timeouts, each for one cause: a guest without a destination, and a commit without disk space. Both are now gone.
One watchdog (`control/drain/watchdog.h`) ends a drain that has made no progress for 2 minutes. The hard part is to say what progress is.

| progress is | why not |
|---|---|
| a change in the ledger | one guest of 36 MiB takes 150 s at the lowest cap, and the ledger shows nothing meanwhile |
| an open move, or a replica that is wanted | a host whose disk hangs still answers, so both can last for ever |
| bytes on the uplinks | moves and copies inside a rack use none, and heartbeats always use some |
| a move's share of pages left | it stands still in the later rounds, in a sweep, and while an image is saved or copied |
| a counter in every rack's report | it would cost every drain bytes under the cap, for a question that few ever ask |
| **the ledger and that share, and failing those the hosts' own word** | chosen |

After 4 s without a sign, the coordinator asks when the hosts that should be at work last wrote to a vault, swept a guest or got further
in a repair. The question goes through the racks' leaders. Dialling each host would have been less code, but a handshake needs no grant, and
a drain that is slow because its uplink is full is just the one that asks.

**Failed attempts.** An attempt that sends pages and is then aborted looks like progress each time. Counting only a guest's best attempt would
end the second attempt of a large guest, which may need as long as the first. So the time between attempts is added up instead, and only progress
that lasts clears the sum. A move that is getting further is never ended, however long the drain has waited before it.

That was not enough. In 1 of 1,000 seeds of the simulator no destination could load a guest, and the drain was still open after 271 s. Seven guests
took turns to fail, so there was little time between attempts, and each refusal counted as progress. A full rack would have made 50 attempts for
each of its 640 guests. Refusals no longer count, and from a guest's third attempt on, the attempt's own time is added too. When the sum reaches the
limit, no retry is started, and the drain gives up as soon as the open moves have failed.

**Giving up** is a state in the drain's record, so the ledger refuses new moves, and the next coordinator finishes the job.

**The price.** A drain used to wait for ever for an unreachable source, and go on when it came back. Now the command must be repeated.
A guest without a destination is refused 2 minutes after the drain's last progress, and not 2 minutes after it first lacked one.

**What is left.** The 2 minutes are the old timeouts' value, and not a measurement.

**Checked** with the simulator's `--stalls`. Two bugs, planted by hand, show that it can fail: one drain that never gives up, and one that does not
ask the hosts, and so ends a slow copy.
