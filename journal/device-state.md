# Device states that are large or unusual

Three kinds of domain that `virsh migrate` moves passed the dry run, and then aborted each attempt for two minutes: one with a virtio display and two full-HD buffers, one with virtio-mem under QEMU 8, and one of the machine type `pc-i440fx-2.3`.

## A display's pixels

QEMU saves each buffer of a virtio display with its devices, in the pause. The stream's filter took 16 MiB, and a message 32 MiB.

| option | outcome |
|---|---|
| only raise the limits | One core would compress all of it before the first byte left, and every connection would take larger messages |
| move the pixels ahead, as pages of the annex | Not built. It would save the network's share, but QEMU must still write and read them all in the pause, and the annex has a fixed size |
| **pieces of 1 MiB, 16 at a time, beside the hashing of the root** | Chosen. An ordinary state is still one message |

The limit is now 128 MiB and the guest's memory, up to 1 GiB more.

No command of QEMU's monitor tells the size. So the forecast looks for the records of the buffers in QEMU's heap, and compresses a sample of each, for the time at the cap.
The first guess for the rest was 200 MB/s. Five buffers, 20.5 MB, then took a pause of 293 ms at 4 Gbps, in one run on a busy machine. So the forecast takes 100 MB/s. Three full-HD buffers thus need more than the default limit, and the dry run says so. Where that time goes was not measured.

## virtio-mem

From QEMU 8 on, a section says which blocks are plugged, before the first page. Its length follows from two of its own fields, so the filter keeps it with the header.

## Old machine types

Up to 2.3 the stream has no machine type and no footers. Up to 2.2 it has no description either, by which the filter knows the end, and QEMU waits for our answer before it closes.

| tried | outcome |
|---|---|
| answer as soon as QEMU may save its devices | It passed with small domains. With a disk, 17 of 17 attempts were cut short: QEMU closes both directions when its return path ends |
| leave `return-path` out of the destination's cookie | libvirt 9.0 opens it all the same, and the guest stood for 30 s |
| **answer once QEMU has taken a command** | Chosen. It has its main lock until it has written all |
