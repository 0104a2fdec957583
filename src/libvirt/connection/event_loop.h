// The least of an event loop that libvirt's library needs in order to deliver events. A connection
// receives them during any call, and then asks for a timer. So this loop has no thread, and watches
// no socket: that would turn on libvirtd's keepalives, which end the jobs of a daemon that stalls.
// Any thread may call.
#pragma once

namespace gangway::libvirt::event_loop {

void install();  // once, before any connection is opened
void run_due();

// The socket of the connection that this thread has just opened, or -1. libvirt tells it to nobody
// but the loop.
int take_socket();

}  // namespace gangway::libvirt::event_loop
