# A survey checks the hashes that it samples

**Problem.** Nothing tracks a guest's writes outside a move, and the background hasher needs 68 minutes to go round 8 GiB. Surveys and moves believed its table.
In `domains`, 16 guests of 2 GiB fill their memory just after they are first hashed. The plan said 2 s for a drain of 55, and `--deadline` went by that.
Each move skipped the "zeros", called its first round done, and found them in its check. They then counted both as zero and as sent.

## The survey

Samples are chosen by content, so that equal pages are chosen in every guest. That needs a look at every page that has changed.

| option | why not |
|---|---|
| read a few pages at random, and sample only those | gives the size, but not the sharing: at one page in 256, a page of two guests is seen in both once in 65,536 times |
| choose samples by the first bytes of each page, and read only those bytes | **slower than reading everything.** `process_vm_readv` took 523 ns a page for 64 to 512 bytes of each, and 230 ns for whole runs of huge pages. With small pages, 800 to 1,170 against 1,270 |
| hash faster in the background | by arithmetic, a third of a core for ever on a host of 20 guests that write 5 MB/s, and still wrong after a burst |
| read all memory in each survey | about 50 s of CPU for 20 guests of 8 GiB, even for a repeated dry run |
| **compare one page in 128, and hash the parts that differ** | chosen |

One changed probe marks its 2 MiB. Scattered writes would slip through that, so the parts with exactly one hit estimate what was missed, and if that is over 5% all memory is marked.
The hashing is mostly not extra work, since the move would have to do it.

A host hashes for 0.3 s an answer, and the coordinator asks again. So no timeout had to grow, and a silent host delays nothing more than before.
A guest that is not done has its size from up to 512 pages read afresh, and no samples. Its plan is then too long, and never too short.

Twenty guests of 8 GiB, three quarters in use, with 16 threads on an idle machine; three runs. All twenty read one mapping. None had evidence for a short pause, so each survey also timed twenty full reads.

| since they were hashed | the survey, s | its CPU, s |
|---|---|---|
| nothing changed | 1.1 to 1.3 | 6.5 |
| a tenth, in one piece | 2.0 to 2.3 | 20 |
| every seventh page | 4.0 to 4.2 | 52 |
| everything | 6.9 to 7.3 | 97 |

The first answer gave the size within 1%. But it took up to 1.45 s, and a leader waits 1.5, so that answer now hashes for only 0.1 s.
On a machine with a load of about 80, answers took up to 5 s. Such a host's guests are planned by a guess, and the plan says so.

Three other things were believed in the same way. A destination's guest now lends a sample only if it still has the page. A trial of compression stands only while a fresh sample compresses
to within 20% of what it did then. And a page that was filled once no longer counts towards a guest's rate of writing.

## The move

A move makes the same check with a tolerance of an eighth, and hashes the marked pages as it offers them. A page that was skipped as zero, and is sent later, is taken off the count of zeros.

## Result

`domains` at 2 Gbps with libvirt 11.3, on an idle machine of 32 cores, old and new in turn. The new version also owns a domain only while it moves, so the times and aborts are not this change's alone.

| | the plan, s | the drain, s | aborts | zero pages |
|---|---|---|---|---|
| `872b4a4a` | 2.1, 1.9, 2.2 | 58.0, 50.2, 55.4 | 0, 12, 4 | 94, 90, 92% |
| `fb50f0f3` | 49.3, 48.7 | 51.8, 49.7 | 0, 0 | 19, 19% |

A third run of the new version ended before its drain, because a guest did not boot.

**A miss.** Eight Linux guests of 256 MiB, drained at 25 Mbps 4 s after their boot, are planned at 81 s and take 46. The old plan said 57 for 49.
Their zeros and shared pages are now nearly right. But dry runs show that their rate of writing is still their boot's, and [a young guest's compression](forecasts.md#real-memory) is underrated.
Half a minute later the plan says 67 s.
