# One package for several distributions, and a role that sets up a fleet

**The problem.** An operator's trial put "it runs only on Debian 12" first. The package named eight libraries whose package or
file name belongs to one release, and setting up 40 racks came to about 9,000 manual steps, with private keys made on a laptop.

## Linking

| option | result |
|---|---|
| A build for each distribution | Several core-hours each, and only one of them is tested |
| Ship the shared libraries in a private folder | Not tried. It needs a search path, and the same notices |
| Link everything statically | Not tried. OpenSSL must get the distribution's security fixes, and libvirt's client must match its daemon's sockets |
| **Load only the stable ones, and contain the rest** | Chosen. `gangwayd` loaded 22 libraries, and now loads 10 and the loader. The package has 16 MB |

No compiler flag changed: the archives come first on the linker's line, and `--as-needed` drops the shared libraries. So the tests run the very programs that are packaged.
Debian has no archives of fmt, spdlog and toml++, so `src/built_in.cc`, which [building.md](building.md) once removed, is back. It is one more file to compile.

libstdc++ is stable, but Debian 12's has one symbol that we use (`GLIBCXX_3.4.30`) which GCC 11, that of Enterprise Linux 9, lacks. So it is contained too.
Four more symbols needed glibc 2.36. Three are now system calls by number. The fourth, `arc4random`, comes from unused code in the static libstdc++.
`--gc-sections` removed that code, but mold kept the requirement, so `built_in.cc` defines the function.
With conda-forge's glibc 2.34 and OpenSSL put under the packaged programs, the lab drained libvirt's domains and drained them back.

## The role

- **Keys.** `openssl` makes each on its host. `certs issue --request` takes only the public key from the request, so a host cannot choose its name, role or rack.
- **No state of its own.** Whether a certificate is needed follows from the file: its key, subject, address and expiry.
- **Two accidents that it refuses.** A run with a new `pki` folder would have replaced every host's authority. A renewal would have admitted a revoked host again.
  The authority now [refuses that name](bugs/role-admits-a-revoked-host.md), whichever files the host has deleted.
- **Racks are groups `rack_NAME`**, since Ansible cannot list a group's children.

## What Debian 13 broke

| what | mended by |
|---|---|
| Boost.URL is a library from 1.82 on | linking its archive |
| The guest's image expected uncompressed modules, and `/bin` | always making it from Debian 12's packages |
| black 25 would reformat 97 files | `tools/black`, which runs black 23 |
| Python 3.13 [refused our certificates](bugs/strict-clients-refuse-the-certificates.md) | key identifiers |
| `systemctl restart gangway-store` waited 90 s in the check | a control group for each machine. They shared one, so systemd 257 waited for the other machines' stores. Our first guess, control groups v1, was wrong |

On three cores, `make test` did not fit. What ran there: `make demo`, `make lint`, the quick tests of `tests/{nova,checker,lab}`, and about 90 of the 146 quick end-to-end tests.
The unit tests' sources were only compiled, most for their syntax alone. Two tests of `test_drains.py` failed beside three other labs and a build, with their output lost, and passed when repeated beside one.

**Not tried.** On Debian 13, running the unit tests and the emulated KVM host. Debian unstable: the mirror's index had expired 64 days before, and apt refused it. No distribution with RPMs, and no Grafana, was to be had.
