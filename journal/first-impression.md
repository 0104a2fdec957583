# As a new user would

The root was `debootstrap --variant=minbase` of Debian 12 with `git`, `make` and `sudo`, and the user was
an ordinary one. The machine's 32 cores were busy with other work throughout (load 60 to 175), so the
times are not benchmarks.

## The README's commands

| run | commit | result |
|---|---|---|
| `make demo`, built on all cores and run on 2 | f9f1121, with 21cccc4's installer | 104 s to install, 184 s to build; `drain 18.3 s, 1.39x floor, p99 pause 132 ms`, audit passed |
| `make demo` again, on 2 cores | c086dc2 | 1.12x floor, audit passed; 2.6 GB at the peak (PSS, sampled each second) |
| `make demo-qemu`, on 2 cores | c086dc2 | audit passed, but 3 aborts and a p99 pause of 342 ms |
| `make test` | c086dc2 | 620 s; 474 passed, and 10 skipped for want of root or tap devices |
| the unit tests, as root on 2 cores, outside that root | 8f7b0c4 | 227 s; all 274 passed |
| the end-to-end tests, likewise, in two halves | 8f7b0c4 | 531 s and 541 s; 211 passed, and one failed (the last point below) |

No package was missing from `tools/packages.txt`. The largest compiler took 0.6 GB and the largest
clang-tidy 0.8 GB, so Ninja's four jobs on 2 cores fit 8 GiB. A whole build on 2 cores was not timed.

- Nothing kept Debian from starting etcd and Prometheus as services. They now stay stopped and disabled,
  as seen under systemd.
- `make test` stopped at the first part that failed, and gave no total.
- Chromium and pytest left folders in `/tmp` and `~/.config`.
- The one test that runs the lab as `nobody` failed if `GANGWAY_LAB_SCRATCH` was root's own folder.

## docs/operations.md

Followed under systemd in one container, with three control hosts and three hosts for guests, on the
examples' own addresses. One of each kind ran under the package's units.

- **The first `gangway status` after a control host's restart called its member of the store
  unhealthy**, 8 s after it had rejoined: the question went down an idle connection that the old etcd had
  closed. That is the very check that a rolling upgrade waits on. Closed connections are now dropped before use.
- Nothing said to install QEMU, so the first guest was stranded. Installing it and repeating `vm create`
  gave the old reason again, with no hint of `vm reboot`. The guide and the command now say both. No
  guest was moved in this run; `tests/package/check` does that.
- The guide did not say which files go beside `client.toml`, where `guests.toml` is described, or that
  `openssl` has to be installed.

## Again, at the end

A new root, an ordinary user, 2 cores of a busy machine, commit cd7dfc8.

| run | result |
|---|---|
| `make demo` | 10 min 39 s with the installing and the build; 1.10x floor, audit passed. The README shows this run |
| `make test` | 35 min; 541 passed, 11 skipped, 1 failed. Two other cores did most of clang-tidy's files, so it would take about 20 minutes more without them (an estimate) |
| `make package`, and the operations guide | under systemd in another clean root: three control hosts, four hosts, two QEMU guests drained there and back, a rolling restart and a rotated certificate |

- **The failure** was a scenario in `scenarios/` that names images which only its maker had built. 91f5005
  had moved it by then.
- The progress line said "146% of its cap" as a slow drain followed a fast one, and 121% after `set-cap`:
  it divides the last second's traffic by the present cap. A dry run that refused every guest still "meets
  the deadline". `drains pause` aborts the open moves. The guide now says all three; the first two would
  be better mended in the program.

An independent reading of what had changed since d6208a0 found no file over 340 lines, and no repetition
worth a helper but one lookup. It found two words with two meanings ("land" and "rehearse"), one unused
accessor, and comments too terse to state a contract. The architecture lacked patches, the record of
crossings, and the words scan, sweep and seal. "Trial" still means one thing in `rack/admission.h` and
another in `drain/leaver.h`.

## A third time

Two new roots side by side, each on 2 cores of a busy machine, at 6de5ab6.

| run | as root | as an ordinary user with `sudo` |
|---|---|---|
| `make demo`, with the installing and the build | 9 min 23 s; 1.08x floor, audit passed | 8 min 52 s; 1.09x floor, audit passed |
| `make test` | 600 passed, 1 skipped; 37 min, with four other cores doing most of clang-tidy's files | 590 passed, 11 skipped; 47 min unaided, 19 of them in clang-tidy |

`make package` and `tests/package/check` passed. The two guides were followed on three control hosts and four
hosts, each a container under systemd. A Debian guest of 4 GiB, booted from disk, was moved three times and
rebooted after `confirm-off`; the daemons were restarted in turn, and two certificates rotated and revoked.

- The guests' user got whatever id was free on each host, which shared storage cannot bear. The example's
  `cpu_model` does not start under software emulation, and nothing said how to change a definition. The guides now say.
- With clang-tidy on the same four cores, that guest's first move waited 111 s for a calm moment, showing
  "about 33 ms left" throughout. The next two took 1.0 and 1.8 s. The source now logs why it waits.
- `make demo-qemu` on 2 cores passed its audit at 2.57x floor, but one pause lasted 403 ms against a limit of
  300, with no fault. The part of a pause after the root has only an allowance, which is the likely cause. **Not mended.**
- A stranded guest's reason is cut at 500 characters, so QEMU's warnings can crowd out its error. Not mended.
