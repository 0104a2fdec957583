# Making builds and tests quicker

**The problem.** A clean `make build` took 25 CPU minutes. Two thirds of the files include Asio, and each
of them parsed the same 400,000 lines of libraries' headers. `make test` took 47 minutes on 2 cores, 19 of
them in clang-tidy, and there was no quick tier.

| change | effect |
|---|---|
| One precompiled header (`src/base/precompiled.h`), and a second with GoogleMock for the tests | programs and tests together: 35.6 to 22.5 CPU minutes. A clean `make build`: 25 to 16 |
| fmt's formatter is instantiated once, not in every file that logs. `-ftime-trace` showed it | 2 to 3 s less for each such file |
| The daemon links against shared libraries; `daemon/built_in.cc` is gone | 18 s less to compile. The static linking only served a figure for idle memory |
| clang-tidy is `make tidy`, outside `make test`. `.ci/run` runs it too | nothing is checked less |
| `make check`: the unit tests that start no etcd, QEMU or cluster, and 50 seeds of the simulator | 14 CPU seconds, once built |

These are single measurements on a machine that had other work, so expect 20% either way.

**A wrong guess.** We expected the precompiled header to halve the build. It removed a third. The rest is
the instantiation and optimisation of coroutines and templates, which each file repeats: 8 to 12 s for a file
of 250 lines. A unity build for each folder should remove that repetition. It has not been tried, because
constants with the same name in several files must first be renamed.

**A trap.** ccache caches nothing that uses a precompiled header unless its `sloppiness` allows it, and clang
must be told to leave the time out of the header. `CMakeLists.txt` sets both.

## `make test` in 30 minutes on 2 cores

**The problem.** With libvirt and KVM, the end-to-end tests alone came to about 45 minutes, one after another.

**The choice.** `make test` keeps each promise and feature at least once. `make test-long` has the rest: 128 end-to-end tests, 18 slow
unit and integration tests, the simulator's long runs, the fuzzers and two models. `make test` does not build the fuzzers or the models. `.ci/run` runs both sets.
The tests that leave are the marked ones, so a new test, or a renamed one, is in `make test` until somebody decides otherwise.

Each figure is from one run on two cores of a machine whose other 30 were busy. The compiler's cache was empty, and Debian's packages were installed.

| | the first split (`5af1108`), from a fresh clone | now |
|---|---|---|
| build | 984 s | 1,665 CPU seconds on six other cores, so about 840 s |
| lint, and fetching the emulated KVM host | 25 s | 27 s |
| unit and integration tests | 374 s; one hung for 90 s | 223 s |
| end-to-end tests | 665 s, of which KVM took 270 | 614 s, of which KVM took 217 |
| in all | **34 min 8 s: a miss** | the tests took 14 min 24 s, and none failed; with the build, about 28 minutes |

The last figure is a sum of two runs, and leaves little to spare. A slower machine will miss the aim. Three changes came between the columns:

- ccache ran the preprocessor before each compilation that it did not have. Twelve files took 34.0 CPU seconds without ccache, 39.8 with it, and 33.9 in its depend mode.
- ctest runs one more test than there are cores. The agents' tests took 362 s and only 53 s of CPU, since they mostly wait.
- Three more end-to-end cases left.

**Not done.** Two labs at once would overlap more waiting, but the emulated KVM host has six busy threads, and would starve the other lab.
`-O1` for the tests' own files saved a tenth of their compilation, which is under a minute.

**A test that could not pass on 2 cores.** `ManyHosts.ClaimTheSamePagesAtTheSameMoment` made six moves wait for each other on threads of the compute pool,
which has one thread for each core. It hung every time on 2 or 5 cores, and passed on 6. The moves now wait one step earlier, in the pool for blocking calls.
With `grant-a-claim-twice.patch` the test still fails, 4 times of 4. `make test-long` has not been run on 2 cores.

## CI in 20 minutes on 32 cores

**The problem.** CI took 30 minutes. Its phases ran one after another, and each left cores idle. These figures are from a machine that had other work, at load averages of 30 to 100.

| phase | what limits it |
|---|---|
| the long end-to-end tests | 10,300 s of labs, eight at a time. A lab uses 0.8 to 0.95 cores, so three quarters of the machine were idle |
| clang-tidy | 19 CPU seconds for each of 375 files, by a sample of 12. No check has more than 8% of that: all of them walk the libraries' headers |
| `make test` | the emulated KVM host, which takes 377 s. The next longest test takes 51 s |
| the long unit tests | one exploration of 132 s on one core |

| change | effect |
|---|---|
| One build of everything. Sixteen long labs at once, beside `make test` | the long labs took 729 s, and every test had ended after 1,085 s. clang-tidy, which began at 872 s, had then done under half of its files |
| clang-tidy 22, which skips system headers. It has to parse them, since it cannot read clang 19's precompiled header | all files: 3,500 CPU seconds, from about 7,100. Five checks that 19 did not have are off |
| clang-tidy starts after the build, at the lowest priority. The known issues follow `make test` | a whole run took 955 s, with a warm compiler cache, and beside other work |

**A wrong guess.** We took labs to be mostly waiting, and planned for more of them. Their guests and the tests' polling use nearly a core each.
We also tried clang-tidy without the precompiled header's source, which took one file from 23 s to 4. But several files rely on its includes.

**Not done.** The simulator's long runs still have the machine before any lab starts. Each takes every core, and would starve a lab.
Starting the longest labs first would save at most 85 s, and needs a list of times that somebody keeps current.
