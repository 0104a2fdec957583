#pragma once

#include <functional>

namespace gangway::libvirt {

// Starts `work` on the caller's helper thread, which has the caller's priority and ends with it.
// If that is still busy, as in a call that was given up, the caller gets a new one. `work` must not
// throw. The thread counts as free from when `work` calls `done`.
void start_on_call_thread(std::function<void(const std::function<void()>& done)> work);

}  // namespace gangway::libvirt
