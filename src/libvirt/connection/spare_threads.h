#pragma once

#include <functional>

namespace gangway::libvirt {

// Starts `work` at once, on a thread that has the caller's priority and does nothing else. It is
// for work that may hang, so unlike a Pool it has no queue and no limit. Threads are used again, so
// `work` must leave its thread as it was. It must not throw. Any thread may call.
void start_on_spare_thread(std::function<void()> work);

}  // namespace gangway::libvirt
