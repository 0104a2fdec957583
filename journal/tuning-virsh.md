# The best settings for `virsh migrate`

A comparison is fair only against virsh at its best. It had been tuned for one scenario, and never without compression.

A setting below is: migrations at once / channels / zstd level. No channels is one plain stream, and level 0 is no compression. All have TLS, on libvirt 11.3 and 32 cores.
Each figure is one run, in seconds. Most are from `compare --tune`, which moves one lab's domains to and fro, and those in brackets are of freshly booted domains.
A star marks trials during which the machine's hypervisor took several cores. Time limits ended all searches but that of `tiny-160` early.

| row | best | others |
|---|---|---|
| `domains`, 20 Gbps | **16/4/1** (8.4, 9.1, 9.6, 9.7) | 16/2/1 (9.3, 10.0, 12.0\*); 8/4/1 (13.3\*, 14.4\*). All starred: 16/2/1 18.5; 16/2/0 37.1; 16/2/2 19.8; 8/2/1 13.5; 4/2/1 27.1; 8/1/1 26.2; 8/4/1 13.7 |
| `domains`, 2 Gbps | **8/2/2** 56.9 | 16/2/2 57.8; 16/2/1 58.6; 16/2/3 57.5 |
| `domains-alike`, 1 Gbps | **8/2/3** (94.3) | 16/2/3 (98.5\*); 16/2/7 (109.9\*) |
| `fleet`, 2 Gbps | **32/2/1** 5.83, which is all 24 | 16/2/2 6.20; 16/2/1 6.14; 16/2/0 12.8; 8/2/1 6.83; 32/1/1 5.90; 32/4/1 5.78 |
| `fleet`, 500 Mbps | **8/2/5** 18.2 | 8/2/3 18.4; 8/2/7 18.3; 4/2/5 21.9; 16/2/5 18.3; 8/1/5 18.6; 8/4/5 19.1 |
| `large-domain`, 20 Gbps | **1/32/1** 7.53 | 1/24/1 7.95; 1/16/1 8.58; 1/12/1 10.07; 1/16/0 10.07, with a pause of 495 ms. On another day: 1/32/1 6.52, 6.32; 1/48/1 6.37; 1/64/1 6.90 |
| `one-host`, 25 Gbps | **32/16/1** 10.38, which is all 20 | 8/16/1 10.86; 16/8/1 13.27; 20/4/1 16.39; 20/8/0 18.35. Only the moves away from the one host count |
| `crowded`, 2 Gbps | **32/2/1** 41.4 | 16/2/2 41.6; 32/2/3 47.1 |
| `local-disks`, 2 Gbps, `--copy-storage-inc` | **16/2/2** (68.5) | 4/2/3 (69.2). Both fill the cap. 4/0/0 was stopped after 170 s, set-up included |
| `writer`, 20 Gbps | **1/16/1** (2.03), with a pause of 64 ms | 1/8/1 (2.22, 2.56); 1/16/0 (1.99), with a pause of 153 ms |
| `tiny-160` | **64/0/0** 4.04 (3.94, 3.96) | 16/1/0 10.1; 32/1/0 5.47; 32/1/1 5.51; 64/1/0 4.24; 128/1/0 4.23 |
| `tiny-1280` | **64/0/0** (29.7) | 32/1/0 (43.5); 128/0/0 (31.9\*) |

- Compression pays even at 20 Gbps: without it `domains` sends 31.4 GB, for which that cap alone needs 12.6 s. So it was not left out at the lowest caps.
- Where the cap is the limit, virsh fills it, and higher levels save about 1% of the bytes.
- Large domains want many channels, since zstd on each is the limit. The first guesses, 1/16/1 and 16/8/1, cost virsh 14% and 28%, and so flattered Gangway. The search had stopped at 16 channels.
- Tiny domains want many migrations at once, since each mostly waits.
- The disturbed search at 20 Gbps chose eight at once, and that was wrong. A line of `bench/libvirt/table` now says when cores were stolen.

`compare` has these as defaults, but for `crowded`, where its guess of 16/2/2 is as good.
