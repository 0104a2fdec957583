#include "sim/unreadable.h"

#include <spdlog/spdlog.h>

#include "sim/fakes/store.h"

namespace gangway::sim {
namespace {

auto& first_damaged_at = *new std::map<std::string, Time>;

}  // namespace

bool was_unreadable_before(const std::string& key, Time time) {
  const auto found = first_damaged_at.find(key);
  return found != first_damaged_at.end() && found->second < time;
}

// A kind is drawn first, since events and moves far outnumber the rest.
void damage_records_now_and_then(const std::function<bool()>& goes_on) {
  if (!goes_on()) return;
  std::map<std::string, std::vector<std::string>> by_kind;
  for (const auto& [key, entry] : the_store().entries) {
    const std::string kind = key.substr(0, key.rfind('/'));
    // These two go by the revisions of their keys, which a repair would not put back.
    if (kind != "/gangway" && kind != "/gangway/eras") by_kind[kind].push_back(key);
  }
  const auto again = [=] { damage_records_now_and_then(goes_on); };
  if (by_kind.empty()) {  // no daemon has written yet
    world().after(10ms, nullptr, again);
    return;
  }
  const auto& [kind, keys] = *std::next(by_kind.begin(), world().below(by_kind.size()));
  const std::string key = keys[world().below(keys.size())];
  spdlog::info("FAULT: {} is unreadable", key);
  note("fault: an unreadable record in " + kind);
  the_store().damage(key);
  first_damaged_at.try_emplace(key, now());
  world().after(world().between(100ms, 15s), nullptr, [key] { the_store().repair(key); });
  world().after(world().between(0s, 2s), nullptr, again);
}

}  // namespace gangway::sim
