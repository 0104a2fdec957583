# Evidence that maintenance is over

Gangway took a missing sign for proof: a closed pipe, a repeat without `--reboots`, a cancellation, an old drain. Independent reviews killed a guest or got a false "safe" with these.

There is now one rule. A rack is held from the moment at which its command is allowed, until the kernel has reported the end of all its processes, and every boot that must end has ended.
The roll stores those boots. Only the administrator's explicit word replaces that evidence.

| option | why not, or what it costs |
|---|---|
| An inherited pipe | This existed. ssh and Python's `subprocess` close it |
| A process group or a session | `setsid` and daemons leave them |
| A cgroup | The client runs on a laptop, without root |
| **A subreaper for each command** | Chosen. A harmless daemon is awaited too: Ansible's ssh masters for 60 s, and one that never ends until `--host-timeout`. A killed shell now has the status 128 plus its signal |
| **Await new boots by default** | Chosen later. It alone covers a reboot that another service has queued. We first declined it, since a roll that reboots nothing stops after 30 minutes unless it has `--reboots=false`. But that loses time, and the old default lost guests |
| Refuse a roll that does not say whether it reboots | It fails sooner, but also breaks each script whose command reboots and waits |
| Wait some fixed time for a reboot | A guess again |

Unless the roll has `--reboots=false`, a rack's control hosts must now reboot too, and a failed command holds its rack. `--no-reboot` is the way out of both.

`host forget` cannot ask a silent host, and a host that has left the cluster may well stay on. So that case takes the administrator's word, `--has-left`. Scripts that remove such hosts need that option.

## Each rule once

Each of these rules first had two copies that differed, and an independent review killed a guest with one of them.

| rule | where it is now | what that costs |
|---|---|---|
| Which reboots are due | `note_shutdowns()`, at a command's end, after `--ran` or `--rerun`, in the wait for the hosts, and after the check | A shutdown that is seen and then called off needs `--no-reboot` |
| Which control host is in a rack | `is_control_host_in()` | A control host on a host's machine is awaited under its own name, which `--no-reboot` needs too |
| What a guest's home is | `cordon_ended()` | A place's record keeps the ends of its cordons |
| What a silent host may run | No old drain counts, for `host forget` or for `may_hide_domains()` | Under a new coordinator, a drained host that is off closes its rack to `--separate-racks` groups until `confirm-off` |

## What remains

- **A reboot that waits in another service, despite `--reboots=false`.** To the client and to every host, such a command looks just like `true`.
- **[A command that is stopped, and goes on later.](bugs/stopped-command-goes-on-with-a-stale-safe.md)** Gangway gives its rack no guest, but a domain that somebody starts there with `virsh` is not protected.
