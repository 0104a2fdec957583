#include "control/controllers/twins.h"

namespace gangway::control {
namespace {

using proto::GuestRecord;

// At the end of a migration both records exist for a moment, and so do both copies.
constexpr Duration kDoubledAfter = 5s;

}  // namespace

void Twins::step() {
  const Names& shared = cluster_.records.shared_uuids();
  std::erase_if(cases_, [&](const auto& entry) { return !shared.contains(entry.first); });
  troubles_.clear();
  for (const std::string& uuid : shared) {
    std::vector<const GuestRecord*> copies;
    for (const std::string& name : cluster_.records.running_as(uuid)) {
      if (const GuestRecord* guest = cluster_.ledger.guests.find(name)) copies.push_back(guest);
    }
    if (copies.size() < 2) continue;
    Case& known = cases_[uuid];
    const bool is_new = !known.is_confirmed;
    if (is_new && !confirm(copies, known.since + kDoubledAfter)) continue;
    known.is_confirmed = true;
    for (const GuestRecord* copy : copies) {
      const GuestRecord* other = copies[copy == copies[0] ? 1 : 0];
      const std::string& name = copy->definition().name();
      troubles_[name] = fmt::format(
          "it runs on {}, and with the same UUID as {} on {}; stop one copy with `virsh destroy`",
          copy->owner(), other->definition().name(), other->owner());
      if (is_new)
        cluster_.term.announce({.kind = "doubled", .subject = name, .text = troubles_[name]});
    }
  }
}

// A record may be out of date, so two of the owners must say that they run the domain.
bool Twins::confirm(const std::vector<const GuestRecord*>& copies, Time since) {
  Names owners;
  for (const GuestRecord* copy : copies) {
    if (cluster_.racks.live(copy->owner())) owners.insert(copy->owner());
  }
  if (owners.size() < 2 || now() < since) return false;
  const DomainSearch::Result* found = search_.find(*copies[0], since);
  const auto runs_it = [&](const std::string& host) { return found->running.contains(host); };
  return found != nullptr && std::ranges::count_if(owners, runs_it) >= 2;
}

}  // namespace gangway::control
