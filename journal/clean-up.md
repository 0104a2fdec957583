# The clean-up

## guest/, daemon/, cli/, api/ and ca/

`guest/` now has its interfaces at the top, and four folders: `tracking/` knows which pages have changed, `process/` reaches another
process through the kernel, and `libvirt/` and `emulated/` are the two kinds of guest. `tools/check-layers` lets only `guest/vmm.cc`
name a kind, and only the two kinds use `process/`.

**What went** (last in 452451e). All of it had served the QEMU that Gangway once started itself.

- The key `guests.user` and `PR_SET_NO_NEW_PRIVS`. They confined only emulated guests, whose program is not in the package.
- `VmmProcess`, `ProcessBackedVmm`, `Launch` and the class `Socket`. Each had one user left.

**One path.** Both kinds of guest hold a `ProcessMemory`, the only `Memory` in `src/`. Nothing in `tracking/` or `process/` asks for a
guest's kind, so there was no second path to remove. The simulator shares `tracking/`, and fakes the kernel below it.

**What stayed.**

- `emulated/` and `gangway vm create` serve only the lab. They stay in `src/` because the lab must drive the daemon that users run.
- `emulated/spawn.cc` still clones twice. With `posix_spawn`, a daemon that is killed could leave a guest that no record names.
- `process/socket.cc` is not in `emulated/`, because the socket for QEMU's stream needs it too.
- No command of ours calls `PUT /v1/groups/NAME`, but it is in the documented API.

A search for each declared name, and for each field of `api.proto`, `doctor.proto`, `domains.proto` and `domain_move.proto`, found nothing else
unused. The five folders shrank from 11,037 lines to 10,782, which is 2.3%. The aim was 5%.
