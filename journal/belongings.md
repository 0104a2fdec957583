# What a domain owns and needs

## The problem

Reviews of `67402373` showed twenty ways in which a move lost or exchanged variables, a TPM, a definition or a disk of the next boot (`tests/defects/belongings/`).
The live move, the move of a definition, `vm settle`, the check of neighbours and the kept copy each worked out a domain's files for themselves. Each missed something else.

## The design

`libvirt/storage/belongings.h` is the one list. It reads an XML, what libvirt implies, and the images' headers. An active domain has two XMLs, and both count.

| an item that no QEMU has open | what happens to it |
|---|---|
| local variables or a TPM, of a shut-off domain | it is sent |
| the same, of a running domain | the domain stays |
| a disk that it writes, or anything on shared storage | the destination must have that very file |
| a local medium, or a local base image of a running domain | both hosts read all of it |
| a local kernel | it is compared by its size and a sample, which has its first 4 MiB |
| a key | it is compared by 24 bits of scrypt |

## The alternatives

None of these was built, so they have no numbers.

- **Send the next boot's state with a live move.** That needs a second transfer, and a second clean-up after an abort, for a case as rare as a rescue boot. The refusal names its remedy.
- **Leave a destination's own definition in place until the commit.** The arriving QEMU writes to the same variables and TPM, and the new definition must be synced before the handover. So a copy has to be put back either way.
- **Keep the groups of shut-off domains in the inventory.** Every host would read every definition's XML for each list. Only `--move-definitions` needs them, so it asks.
- **Send a whole digest of a key.** Any host sees a need. A short, slow fingerprint tells it less, and misses one wrong key in 16 million.

## What it costs

None of it is in the pause. We have not timed it.

- A copied image of the next boot is read once in full on both hosts. A shut-off domain stays if that takes over about 90 s, and the next drain finds the result.
- A domain's checkpoints are defined twice.
- More domains are refused: those with state for the next boot alone, with another kernel, key or huge pages there, or with autostart and a next boot that does not fit. A shut-off domain needs free memory.
- `~/domains/` has longer keys. The old ones are still read.
