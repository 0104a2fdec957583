// Keeps proof that nobody has used an arriving domain, in case this daemon and its QEMU both die.
//
// libvirt ends Finish without its caller, and others may resume the domain from then on. But QEMU
// reports a resume before the guest runs, and libvirtd sends its events in order. So the recorder
// subscribes on a connection that nobody reads. If this daemon dies, a shell copies that connection
// into a file. Any thread may call.
#pragma once

#include "guest/process/process.h"
#include "libvirt/connection/connection.h"

namespace gangway::libvirt {

class EventRecorder {
 public:
  // For a domain that waits for Finish. After this daemon's death it writes `file`, until QEMU has
  // ended or `while_exists` has gone. It throws Error.
  EventRecorder(const std::string& uri, const std::string& uuid, const guest::Process& qemu,
                const Path& file, const Path& while_exists);
  EventRecorder(const EventRecorder&) = delete;
  ~EventRecorder();

 private:
  struct Subscription;

  Connection connection_;
  const std::shared_ptr<Subscription> subscription_;
  File lifeline_;
};

// Whether such a file shows that QEMU crashed, and that before then nobody had resumed the guest,
// copied it elsewhere or begun a job on its disks. A file that ends early shows nothing.
bool shows_unused_crash(std::string_view recorded);

}  // namespace gangway::libvirt
