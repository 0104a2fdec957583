#pragma once

#include <future>
#include <thread>

#include "libvirt/connection/spare_threads.h"

namespace gangway::libvirt {

// Runs `work` on a thread of its own, since storage that hangs would never let the caller's go.
// `work` must capture only values. Unlike std::async's, the future does not wait when it ends.
auto run_detached(auto work) {
  const auto task = std::make_shared<std::packaged_task<decltype(work())()>>(std::move(work));
  auto result = task->get_future();
  start_on_spare_thread([task] { (*task)(); });
  return result;
}

}  // namespace gangway::libvirt
