# Work that grew with the fleet

[asking-hosts.md](asking-hosts.md) has the largest part. This is the rest. All figures are from a machine of 32 cores with a load of 30 to 200, and are single runs unless they say otherwise. Trust the counts more than the times.

## An idle host of 20 domains

The least is one call to libvirt now and then, to notice a libvirtd that hangs. The aims were 0.5% of a core, and one call a second to each of libvirt and storage. Hashing threads are left out.

| change, each on top of the last | `gangwayd`, % of a core | libvirtd | calls a second: libvirt, storage |
|---|---|---|---|
| before | 0.65 | 0.40 | 14.2, 4.9 |
| one `virConnectGetAllDomainStats` for a list, and no reading of a domain unless somebody asks | 0.54 | 0.05 | 0.48, 0 |
| a list every 4 s in place of 2, and a look for standstills every second in place of four | 0.34; 0.46 at a load of 200 | 0.02; 0.06 | 0.25, 0 |
| the hasher's circle in one job, which wakes the loop once | 0.34, 0.43 | 0.04 | the same |
| no parsing of a status file that has no job | 0.27, 0.29 | 0.03 | the same |

The fourth row's gain is within the noise. What is left is mostly the loop's waking for timers and heartbeats.

Without the reading each minute, a domain's needs may be old. A move reads them again anyway, so they can only cause a wrong refusal. So a drain has a source read its domains again when one of them finds no place.

## Ten drains among 400 racks

With domains in the simulated racks, ten dry runs at once never ended. Each built a problem of 12,800 hosts on the loop, the heartbeat stopped, and the coordinator lost its term.
Its successor fetched 256,000 domains and lost its term too, and each loser's loop stood still while it freed them.

| change | what it gave |
|---|---|
| A shortlist of 40 racks, and plans that take turns on the loop | Ten dry runs in 2.8 s. The drains still lost the term within 4 s |
| The heartbeat no longer waits for the cache; inventories are fetched and freed 64 at a time; the search for a mirror stops at the first good one. These were not measured apart | One term throughout, and 12,800 moves with no abort |
| A gang's check reads one rack's hosts; the reserves are kept for 250 ms; a host outside the shortlist causes no new plan | Not measured. The step that made the reserves had 7% of the loop's time |

Drains break ties between racks by a hash of their own places. Otherwise all ten would survey and fill the same 40.

Started in the same second, the first drains sent domains into the racks of the later ones, and three plans grew from 85 s to 160 s or more. The benchmark now cordons first.

At 150 Gbps the ten drains took 95 to 99 s, where the caps allowed 57: the limit is about 130 moves a second. The loop's time then goes to each drain's forecast, watchdog and rebalancer, which read all its guests in each step, and to four inventories for each move.
A run at 80 Gbps, where the caps allow 107 s, was cut off unfinished after about 135 s, at a load of over 100.

## `vm list` with 25,600 domains

The reply is 11 MB of JSON. It was printed on the loop, which for 256,000 domains would take longer than a term survives. It is now printed in a pool.

Replacing protobuf's JSON parser with nlohmann's gained far less than we had guessed: from about 0.9 s to 0.6 to 1.0 s as text, and nothing as JSON. Building and freeing the trees was the cost.
So entries are now converted one at a time. Three alternate runs, of three lists each:

| | as text, s | as JSON, s |
|---|---|---|
| whole trees | 0.78 to 1.14, median 0.99 | 0.86 to 1.28, median 1.13 |
| one entry at a time | 0.56 to 1.02, median 0.72 | 0.63 to 0.90, median 0.75 |

Sending the command protobuf's own encoding would be faster still. It was not built: the command would no longer use the API as others do.

## Where that ended

### 1,280 domains on one machine

    bench/libvirt/table RESULTS tiny-160@25Gbps tiny-1280@25Gbps

Real domains of 32 MiB leave hosts of 20, so this is the fixed cost of a move. All hosts share one idle machine of 32 cores. One run each at `1611cdcc`, with libvirt 11.3.

| domains, hosts | drain | pause: median, worst | aborts | CPU of all processes for a move | `virsh migrate`, 64 at once |
|---|---|---|---|---|---|
| 160, 16 | 8.1 s | 86, 180 ms | 0 | 1.1 s | 4.0 s |
| 1,280, 128 | 70.8 s | 83, 185 ms | 0 | 1.3 s | 29.7 s |

### 400 racks

    cmake --build build --target all bench-simulated-racks
    bench/control_plane/run.py [--racks 40] [--pods 10] [--cap RATE]
    bench/control_plane/commands.py

Three real control hosts and a real etcd serve simulated racks of 32 hosts, each with 20 domains of 8 GiB. 1% of the hosts that stay are silent.
No page moves, so these figures show only the control plane. Each drain empties two racks, at a cap of 200 Gbps, or 150 for ten at once. Single runs, on 16 cores of a busy machine.

| | 40 racks, one drain | 400 racks, one drain | 400 racks, ten drains |
|---|---|---|---|
| dry run | 0.8 s | 0.9 s | 2.1 to 3.4 s, in four runs |
| hosts asked in the drain; needs put to them | 349; 7,842 | 350; 7,842 | 4,180; 118,641 |
| drain; its plan | 53; 42 s | 45; 42 s | 99; 58 s |
| growth of the store | 8 MiB | 8 MiB | 81 MiB |
| coordinator's memory | 146 MiB | 841 MiB | 1,051 MiB |
| idle coordinator, as a share of a core | 4% | 14% | |

With 25,600 domains, `gangway vm list` takes 0.6 to 1.0 s, and every other list under 0.2 s.

Where only one rack in ten had the storage, the dry run took 2.9 s. At 130 moves a second, the coordinator used one core, and the busiest member of etcd three.
From a coordinator's death until the next ordered moves took 10 s with 400 racks.

## A new coordinator among 400 racks

It planned nothing until it had all 12,800 inventories. Keeping them on the standby hosts would triple the fetches and the memory. So it now fetches those of open drains' racks first, and each drain goes on into the racks that it has entered.

In one run of `bench/control_plane/run.py --steps failover` on a busy machine, no move was opened for 2.7 s, and all domains were known after 12.7 s. The aim is 2.5 s. A drain that has entered no rack still waits for them all.
