# An independent review of tags, TLS, the check of XML and changed fault tests

The reviewer had written none of these changes. Unless a row says that something was run, it was only read.

| change | outcome |
|---|---|
| the check of another host's XML | **Broken twice, and mended** ([hostile-hosts.md](hostile-hosts.md#a-domains-xml-was-root-on-the-next-host)). Both attacks were run against libvirt 9.0 |
| NH before GHASH | Holds; see below |
| libipsec-mb's AES-GCM in TLS | Holds. A record needs a nonce of its own and a tag that matches, and only TLS 1.3 reaches the provider |
| one tag when a page is first hashed | Holds. The table gets the same entries as before |
| macvtap and vhost-vsock are harmless | Holds. Both write through the page tables, as a tap does |
| a destination that may pin pages reads after loading | Holds. It only adds reads |
| a restarted guest's room is released when its record changes | Holds. The write has then either happened or can no longer happen |
| turns for full reads | Holds. They decide when a pause begins, and never what it reads |

## The chance that two pages have one tag

A guest chooses its pages, but learns nothing of the keys, since no tag leaves the process. Take the last pair of words in which two pages differ.
Each of NH's four sums uses a pair of key words there that no earlier sum has used for a difference, so each agrees with a chance of at most 2^-32.
GHASH over two blocks adds 2 × 2^-128. That makes **3 × 2^-128**, where GHASH over 256 blocks gave 2^-120.
A page is taken for zeros if its tag is 0. A product is 0 if either factor is, so that chance is at most 2^-124 + 2^-127.

## Fault tests

Most changed tests had raced with the system, or asked for something impossible. Three had lost a check, and have it back:

- The test of stalls replaced the report from the drain's end with a later one. It now also requires that the first one's outcomes stand.
- The tests under KVM took a missing count of wrongly unread pages for 0.
- The year of maintenance had come to allow half as many threads again, to compare minimums in place of medians, and to shorten the kernel's keepalives.
  That would hide a call on a dead connection, which is a defect that it had just found. It now leaves the kernel alone, and does not count half-open connections.
  The limit on threads is back, and so are the medians, except for times and threads. Only runs of ten drains were made afterwards, which are too short to judge growth.

Another limit was raised after a failure: the echo client waits 600 s, not 120 s, in four stalls. In three the test itself has stopped the guest's QEMU.
In the fourth it has stopped the libvirtd that alone can resume the guest, which [libvirt.md](../docs/libvirt.md) lists as a limit.

## Not mended

- A destination may refuse a definition after the handover, for example because a file that it names has just gone from shared storage.
  If the domain stops before that is put right, no host has its definition any more. This was read, and not reproduced.
- The check of XML lists elements, and not their attributes. Only libvirt 9.0 was attacked.
- A daemon keeps its idle connections to a host that has lost power for two hours, and the first call on each fails.
- A suspended domain whose disks take no file locks, such as Ceph's, looks as if it had never run since it arrived. It is refused until it runs. This too was only read.
