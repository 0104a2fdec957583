// The DomainWatcher's part that keeps the notes of stops true, with or without libvirt's hook.
#include "agent/domains/watcher.h"

namespace gangway::agent {

// A site that is shut down in order may lose its store first. Its stopped domains must stay so.
Task<> DomainWatcher::note_stops(const std::set<std::string>& active,
                                 const std::set<std::string>& running_before) {
  std::map<std::string, bool> stopped;
  for (const std::string& uuid : running_before) {
    const auto instance = guests_.domain(uuid);
    if (!instance || !notes_.find(uuid) || !is_settled(*instance) || instance->vmm().is_alive())
      continue;
    stopped[uuid] = !active.contains(uuid);  // somebody may have started it again
  }
  if (stopped.empty()) co_return;
  co_await blocking().run([&, has_hook = is_guarded_] {
    for (const auto& [uuid, is_stopped] : stopped) {
      // The list may be from just before the stop. Only the hook proves a later start.
      if (is_stopped || !has_hook || notes_.unseen().contains(uuid))
        notes_.set_stopped(uuid, is_stopped);
    }
  });
}

}  // namespace gangway::agent
