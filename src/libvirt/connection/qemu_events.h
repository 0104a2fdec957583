#pragma once

#include <vector>

#include "libvirt/connection/connection.h"

namespace gangway::libvirt {

// Hears the events of one domain's QEMU, from its construction on.
//
// libvirt's own state is not enough during a migration. It gives every stop the same reason, and
// notes a panic or a reboot only when the migration's job has ended.
//
// Any thread may call. Every call blocks for a bounded time, and throws Error.
class QemuEvents {
 public:
  struct Event {
    std::string name;     // as in QEMU's monitor protocol
    std::string details;  // JSON
    Time at{};            // by QEMU's own stamp
  };
  struct Seen {
    DomainState state;
    std::vector<Event> events;  // so far, in order; only stops and resumes are ever repeated
  };

  // `names` is a regular expression.
  QemuEvents(const Connection& connection, std::string uuid, std::string names);

  Seen look();
  // It asks nothing, so it has only what the connection has received during other calls.
  std::vector<Event> heard();

 private:
  struct Subscription;

  Connection connection_;
  const std::string uuid_;
  const std::shared_ptr<Subscription> subscription_;
};

}  // namespace gangway::libvirt
