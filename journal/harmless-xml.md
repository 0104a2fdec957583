# XML that passes by default

With default settings, 7 of 28 real definitions stayed behind, and each refusal named one entry at a time. The lists had been made from what `virt-install` writes. They now come from a walk over every element and attribute in the schema of libvirt 12.8, labelled by a model. Whatever they lack is still refused.

A list of what is dangerous was the other option. It fails open at each release of libvirt: 12.8 has `<varstore>` and `<iommufd>`, which 11.3 lacks.

| still needs an entry | because |
|---|---|
| user networking, a console that connects, vsock, an `ethernet` interface | they reach the host's own services |
| `locked`, real-time scheduling, cache allocation, another partition | they take from the host's other work |
| no security label, or a static one; QEMU's command line; scripts | they end the confinement |
| a CD in `/var/lib/libvirt/images` | it may be another guest's seed, with its keys |
| Ceph and other network disks | they lend the host's credentials |

A log, a socket, a tap or a file of variables is the domain's own only if no neighbour has it. A prefix alone would give the domain `web` the log of `web-1`. So the destination compares names with those of its other domains, also where no file exists yet. The same comparison lets the dry run see a fixed port that is taken.
