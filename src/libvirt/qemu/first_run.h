#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "base/units.h"
#include "guest/process/process.h"

namespace gangway::libvirt {

// Sees when a paused guest begins to run, which may be long before libvirtd answers the resume.
//
// QEMU's event RESUME is too early, since the devices start after it. So a thread looks whether
// Linux has run one of the guest's processors, for as long as this object lives. Any thread may
// call, and no call waits.
class FirstRun {
 public:
  explicit FirstRun(const guest::Process& qemu);
  FirstRun(const FirstRun&) = delete;

  std::optional<Time> seen_at() const;  // it may miss an idle guest

 private:
  const std::shared_ptr<std::atomic<Time>> seen_at_ = std::make_shared<std::atomic<Time>>();
};

}  // namespace gangway::libvirt
