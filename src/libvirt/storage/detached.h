#pragma once

#include <future>
#include <thread>

namespace gangway::libvirt {

// Runs `work` on a thread of its own, since storage that hangs would never let the caller's go.
// `work` must capture only values. Unlike std::async's, the future does not wait when it ends.
auto run_detached(auto work) {
  std::packaged_task task(std::move(work));
  auto result = task.get_future();
  std::thread(std::move(task)).detach();
  return result;
}

}  // namespace gangway::libvirt
