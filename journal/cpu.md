# Winning back the CPU that reading from outside cost

**The problem.** The daemons' CPU on `standard` rose by 14% when guests' memory began to be [read from outside](tracking-from-outside.md).
CPU may not get worse, and no check of bytes may get weaker.

## Where it went

A sixth of `standard` (20 guests, one host into four), sampled 499 times a second on a busy machine with AVX-512. Each column is one run.
The last run had the machine more to itself, which the row of zstd shows, since that work is the same in all.

| samples | `bc75d3f` | `c405c1f` | with TLS and the allocator mended |
|---|---|---|---|
| all | 34,100 | 41,400 | 29,600 |
| zstd | 10,000 | 9,900 | 8,100 |
| `process_vm_readv` and `writev`, and the C library's copies | 2,400 | 4,600 | 4,000 |
| joining huge pages | 0 | 700 | 640 |
| libcrypto, nearly all for TLS | 2,500 | 2,900 | 950 |
| jemalloc and its thread | 1,500 | 1,800 | 900 |

The new cost is one more copy of every byte that is read, and the joining. **Neither could be removed.**

- No call maps another process's private memory, so a sweep must copy. Its three sweeps each back a promise.
- A pull reads its pages anyway, so the source's sweep could leave those out, but only after a second quiet stop at the start. That would save 1 to 2%.
- A destination's huge pages are split by the pages that arrive after its check has begun. To begin later would add the whole check to a large guest's move.

So the time was won elsewhere. These figures are for one core of that machine, with the data in its cache. "AVX2" forces libipsec-mb's code for such processors.

| | before | after |
|---|---|---|
| a tag, with AVX2 | 6 GB/s | 26 GB/s |
| a tag, with AVX-512 | 23 GB/s | 22 GB/s |
| a record of TLS, with AVX2 | 4.3 GB/s | 4.7 GB/s |
| a record of TLS, with AVX-512 | 2.5 GB/s (the core was shared) | 10 GB/s |

- **Tags.** Each byte of a guest is tagged about six times, and without AVX-512 that was 13% of all CPU. A page is now shortened to 32 bytes by NH, and only those go
  through GHASH. Adiantum does the same before Poly1305. Two pages still have one tag with a chance under 2^-120, and NH's share of that is 2^-128.
  Carry-less NH was as fast, but needs instructions that older processors lack.
- **TLS.** OpenSSL 3.0 does not use the vector forms of the AES instructions, and every stored byte passes through TLS four times. A small provider hands it libipsec-mb's
  cipher, which the vault already used. The bytes on the wire are the same. **Delete `net/gcm_provider.cc` when the distribution's OpenSSL is as fast.**
- **The allocator** gave freed memory back after a second, and the kernel then had to provide it again. With jemalloc's own ten seconds, a third of the faults' and the allocator's
  time went away. The largest daemon grew by about 25 MiB.
- The first hashing of a guest tagged each page twice, and copied most pages once more to close the gaps that pages of zeros left.

**A wrong guess:** we took TLS and the allocator to be enough, from a profile on a machine with AVX-512. On an idle machine without it, `standard` then still took 427 and 405 s of CPU,
against 379 and 369 s at `bc75d3f`. The tags came after that.
