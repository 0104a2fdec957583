# A large domain in huge pages is refused at the default limit
Cause: answers. State: open.

**Found by.** A benchmark of inputs that nobody had tuned to.
**How it showed.** A domain of 12 GiB in hugetlbfs was refused on 32 cores: "its pause of about 355 ms needs a limit of at least 469 ms". Release 0.2.0 refuses it too, with 330 and 431 ms. `virsh migrate` moved it with a pause of 58 ms, since it trusts QEMU's dirty log.
**What caused it.** Promise 1 lets a pause skip a page only on the kernel's evidence, and [hugetlbfs gives none](../tracking-from-outside.md#why-memfd-and-hugetlbfs-are-not-covered). So the pause reads all memory, and grows with it. QEMU allocates all of it at the start, so unused memory counts too.
**Why it stays.**

| option | why not |
|---|---|
| read faster | The sample ran at about 50 GB/s, on all cores. The forecast adds a quarter for split pages, which hugetlbfs does not have, but without that it would still need 375 ms |
| track a private mapping of hugetlbfs | A scan of it can deadlock the kernels before 6.12.101, which are those of Debian 12 and of most of 13. One write makes the pause read 2 MiB, or 1 GiB. As we remember the kernel's source, a discarded page also keeps its protection, so its new zeros would not be reported; that was not tried |
| trust QEMU's dirty log | That is what promise 1 rules out |

The dry run names such a domain and the `--max-pause` that would do.
**The test.** `tests/defects/answers/large_domain_in_huge_pages_is_refused.py`
