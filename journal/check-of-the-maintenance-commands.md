# An independent check of the maintenance commands

`roll`, `vm move`, `uncordon --return` and the options around them had only their author's tests. This check listed what the documents promise, without reading the
author's journal, and then gave the commands as an operator would. The lab had three racks of two hosts and tiny domains, on a very busy machine. Nothing here is a timing.

## What broke

| promise | what was sent, and what came back | now |
|---|---|---|
| `--run` starts only if the rack is safe at that moment | The client was stopped while the reply was on its way, a domain was started, and the client was continued. **The command ran, with a guest on the rack** | A reply that took over 1 s is asked for again |
| No guest is left paused | `vm move` into a rack, and a roll of that rack while QEMU was stopping the guest. **It stayed paused** until we freed it after 6 minutes: QEMU 7.2 hung in `cancelling` | "Abort no migration while QEMU is stopping its guest" |
| `--until` starts no rack that would end later | After a failed command, a repeat with `--until 1ms` drained the rack and ran the command. So did a roll whose window ended during the drain | The window is checked before each drain and each command |
| the same | `--until 12:28` at 12:30 meant tomorrow, without a word. That is what "repeat the command" leads to at 06:05 | Refused for an open roll whose window has ended. Each roll prints the date of its end |
| A repeat's options may change | A repeat with `--cap 100Mbps --verify full` was accepted, and its open drain went on at 500 Mbps | Refused, as `drain` does |
| `--reboots` keeps guests from hosts that are about to go down | By the code, `uncordon` was refused only while the command ran | Refused until the hosts are back, or the roll has stopped for them |
| `--return` exits with 3 if a running guest stays away | With a dead daemon on the guests' host and a new coordinator, it called two running guests gone, and exited with 0 | Refused, with the host's name |
| Status 0 of `drains watch` means "safe" | Found in review: without an id it took the latest `vm move` or return | It and `drains report` take those only by id |
| The dry run foretells `--shut-down` | For a suspended domain it exited with 0. The drain then waited for a guest that could not see its button | It is spared, and both exit with 3 |
| the same | For a transient domain it exits with 0, and the drain with 3 | **Open**, with a test that is expected to fail. The inventory needs a field for it |

The limit of 1 s doubles each time that it is missed. A fixed limit would stop a roll for good where "safe" takes longer to find, as with a host that is off. The coordinator
could report its own share of the time instead, which would be exact; that was not built. A client that is stopped in the microseconds between the comparison and
the start of the shell is not covered, nor is a command that is itself stopped.

A time of day that is over 18 hours ahead is not refused everywhere, because `--until 06:00` at 10:00 is a fair request for a new roll.

## What held

- **Two commands at once.** Two returns joined one drain. Of two moves of one guest, one was refused. Of two moves of a `--separate-racks` group into one rack, one stayed.
- **Faults in a roll.** After Ctrl-C the repeat went on. When a source lost power in a pause, the roll stopped with 3 and ran nothing, also under a new coordinator and with `--stays-off`, until the domain was settled.
- **A guest that really shuts down**, in a roll with the power cut and `--return`. It came back by its autostart. A boot sector that heeds the button is now in the tests.
- **Untidy values.** About 50 mistyped command lines, 15 requests to the API, 16 values and 24 variants of the shared configuration. None was misread. Some refusals could say more:
  that of `--until 6am` does not show `06:00`, and that of a rate with a no-break space does not name it. A `--run` of one blank is run. A roll that is refused or interrupted leaves an empty `--report` file.
- **Other definitions** were tried beside `virsh migrate`: in the styles of Terraform, Windows, CoreOS, a hoster and an import from VMware; with hot-plugged processors, memory and devices;
  after a block commit; and, on 11.3, with 256 MiB of video memory and with six displays. They had no operating system, so no large device state. Gangway moved 7 of virsh's 8 on libvirt 9.0, and 8 of its 9 on 11.3.
  The other needed an entry for an interface of type `ethernet` or `user`, which it named. It also refused the two that virsh refuses.
- **`vm settle --disk`** refused a relative, a missing and a forbidden path and a wrong disk, and took the right one.

Not tried: the web page in a browser (its own test passes), huge pages, Ceph, and a control host inside a rolled rack.
