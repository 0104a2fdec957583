// The DomainWatcher's part that keeps the notes of stops true, with or without libvirt's hook.
#include "agent/domains/watcher.h"

namespace gangway::agent {

Task<DomainWatcher::Stops> DomainWatcher::stops_of_guests() {
  Stops stops;
  std::vector<std::string> ended;
  for (const auto& instance : guests_.all()) {
    if (!instance->definition().has_libvirt() || !is_settled(*instance)) continue;
    const std::string& uuid = instance->definition().libvirt().uuid();
    stops[uuid] = std::nullopt;
    if (!instance->vmm().is_alive()) ended.push_back(uuid);
  }
  if (ended.empty()) co_return stops;
  co_await blocking().run([&] {
    for (const std::string& uuid : ended) stops[uuid] = notes_.stopped_at(uuid);
  });
  co_return stops;
}

// A site that is shut down in order may lose its store first. Its stopped domains must stay so.
Task<> DomainWatcher::note_stops(const std::set<std::string>& active, const Stops& before_list) {
  std::map<std::string, bool> stopped;
  std::set<std::string> running;  // one that is starting or arriving may never run
  for (const auto& [uuid, noted] : before_list) {
    const auto instance = guests_.domain(uuid);
    if (!instance || !notes_.find(uuid) || !is_settled(*instance) || instance->vmm().is_alive())
      continue;
    stopped[uuid] = !active.contains(uuid);  // somebody may have started it again
    if (motion_of(uuid) != guest::DomainHost::Listed::kStopsForOtherReason) running.insert(uuid);
  }
  if (stopped.empty()) co_return;
  co_await blocking().run([&, has_hook = is_guarded_] {
    for (const auto& [uuid, is_stopped] : stopped) {
      // The list may be from just before the stop. It proves a later start only if that very stop
      // was noted before it. The hook proves one too, but may have been away.
      const DomainNotes::StopTime noted = before_list.at(uuid);
      const bool is_list_later =
          running.contains(uuid) && noted && noted == notes_.stopped_at(uuid);
      if (is_stopped || is_list_later || !has_hook || notes_.unseen().contains(uuid))
        notes_.set_stopped(uuid, is_stopped);
    }
  });
}

}  // namespace gangway::agent
