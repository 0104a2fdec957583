// Keeps QEMU's migration waiting where that does no harm.
//
// QEMU writes pages inside an RCU read section. While such a write blocks, QEMU frees nothing that
// waits for RCU, and a guest can make 550 MiB of that in a second. A parked QEMU writes only empty
// sections, and writes them outside RCU. So nobody needs to read them.
//
// The calls are for the thread that reads the stream. They block for a bounded time, and throw
// Error. libvirt restores QEMU's parameters at the end of the job.
#pragma once

#include <future>

#include "libvirt/migration/phases.h"
#include "libvirt/qemu/stream.h"
#include "libvirt/qemu/stream_socket.h"

namespace gangway::libvirt {

inline constexpr Duration kDowntimeLimit = 1ms;  // the least that libvirt takes

class Parking {
 public:
  Parking(SourceJob& job, StreamSocket& socket, StreamFilter& filter, bool waits_for_our_stop)
      : job_(job), socket_(socket), filter_(filter), waits_for_our_stop_(waits_for_our_stop) {}

  // Returns false if this QEMU cannot be parked, or has gone on to its save.
  bool park();
  void unpark();  // if it is parked
  // After that: whether an empty section may only mean that QEMU has yet to look for written pages.
  bool may_be_idling() const;

 private:
  void set(const char* parameter, uint64_t value);
  void read();
  void read_what_is_written();

  SourceJob& job_;
  StreamSocket& socket_;
  StreamFilter& filter_;
  const bool waits_for_our_stop_;
  std::optional<uint64_t> pages_when_parked_;
  Time idles_until_{};
  std::future<void> lifting_;  // the last, since its destructor waits
};

}  // namespace gangway::libvirt
