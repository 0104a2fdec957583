# Making builds and tests quicker

**The problem.** A clean `make build` took 25 CPU minutes. Two thirds of the files include Asio, and each
of them parsed the same 400,000 lines of libraries' headers. `make test` took 47 minutes on 2 cores, 19 of
them in clang-tidy, and there was no quick tier.

| change | effect |
|---|---|
| One precompiled header (`src/base/precompiled.h`), and a second with GoogleMock for the tests | programs and tests together: 35.6 to 22.5 CPU minutes. A clean `make build`: 25 to 16 |
| fmt's formatter is instantiated once, not in every file that logs. `-ftime-trace` showed it | 2 to 3 s less for each such file |
| The daemon links against shared libraries; `daemon/built_in.cc` is gone | 18 s less to compile. The static linking only served a figure for idle memory |
| clang-tidy is `make tidy`, outside `make test`. `.ci/run` runs both | nothing is checked less |
| `make check`: the unit tests that start no etcd, QEMU or cluster, and 50 seeds of the simulator | 14 CPU seconds, once built |

These are single measurements on a machine that had other work, so expect 20% either way.

**A wrong guess.** We expected the precompiled header to halve the build. It removed a third. The rest is
the instantiation and optimisation of coroutines and templates, which each file repeats: 8 to 12 s for a file
of 250 lines. A unity build for each folder should remove that repetition. It has not been tried, because
constants with the same name in several files must first be renamed.

**A trap.** ccache caches nothing that uses a precompiled header unless its `sloppiness` allows it, and clang
must be told to leave the time out of the header. `CMakeLists.txt` sets both.
