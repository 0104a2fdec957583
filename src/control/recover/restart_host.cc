#include "control/recover/restart_host.h"

#include <ranges>

namespace gangway::control {
namespace {

// Whether a restore had better stay in its rack, although that is being drained. The guest then
// runs while its pages cross under the drain's cap. A paused drain gives a restore a higher cap.
bool is_too_slow_to_leave(const Records& records, const proto::DrainRecord& drain,
                          const proto::GuestRecord& guest) {
  constexpr Duration kLongestCopy = 5s;
  const uint64_t cap =
      records.cap_within(records.rack_of(guest.owner()), drain.cap_bits_per_second());
  return drain.state() == proto::DrainRecord::RUNNING && !drain.places().empty() &&
         8.0 * guest.definition().memory_bytes() > cap * to_seconds(kLongestCopy);
}

// Whether a guest that goes from `owner` to `host` enters no place that is cordoned.
bool is_behind_same_cordons(const Records& records, const proto::DrainRecord& drain,
                            const std::string& owner, const std::string& host) {
  const std::string& rack = records.rack_of(host);
  return host == owner || (rack == records.rack_of(owner) && has(drain.places(), rack) &&
                           !records.place(host).cordoned());
}

}  // namespace

std::string choose_host(const ClusterView& cluster, const proto::GuestRecord& guest,
                        ledger::Start start, const HostChoice& choice) {
  const Records& records = cluster.records;
  const auto* drain = records.drain_of(guest.owner());
  // The owner's leader may not have noticed yet that it is off.
  const bool owner_is_off = !cluster.fencing.evidence(guest).empty() &&
                            cluster.ledger.hosts.find(guest.owner())->boot_id() == guest.boot_id();
  bool stays_in_drain = false;
  const auto suits = [&](const std::string& host) {
    const std::string& rack = records.rack_of(host);
    if (rack.empty() || !cluster.racks.live(host) || !cluster.racks.reachable(rack)) return false;
    if (records.may_be_switched_off(host)) return false;
    const bool is_own = host == guest.owner();
    // A cordon keeps new guests out. A host's own may stay, if they have nowhere else to go.
    const bool is_barred =
        (records.cordoned(host) && !(is_own && choice.has_waited)) ||
        (!choice.has_waited && drain != nullptr && !records.may_enter(*drain, host));
    if (stays_in_drain ? !is_behind_same_cordons(records, *drain, guest.owner(), host) : is_barred)
      return false;
    if (start == ledger::Start::kRestore && !has(guest.image().hosts(), host) &&
        !cluster.has_disk_for(guest.definition(), host)) {
      return false;
    }
    // Its room on its owner is still counted as taken.
    return is_own ? !owner_is_off : cluster.fits(guest.definition(), host);
  };

  // Nearest first: no copying at all, then none across the core.
  std::vector<Names> circles;
  if (start == ledger::Start::kRestore) {
    const Names holders(guest.image().hosts().begin(), guest.image().hosts().end());
    if (holders.contains(guest.owner())) circles.push_back({guest.owner()});
    circles.push_back(holders);
    for (const auto& holder : holders) circles.push_back(records.hosts_in(records.rack_of(holder)));
  } else {
    circles.push_back({guest.owner()});
    circles.push_back(records.hosts_in(records.rack_of(guest.owner())));
  }
  const auto& failed = choice.failed;
  const auto is_untried = [&](const std::string& host) {
    return !has(failed, host) && suits(host);
  };
  for (const Names& circle : circles) {
    if (auto host = roomiest(cluster, circle, is_untried); !host.empty()) return host;
  }
  if (start == ledger::Start::kRestore && drain != nullptr &&
      is_too_slow_to_leave(records, *drain, guest)) {
    stays_in_drain = true;
    for (const Names& circle : circles) {
      if (auto host = roomiest(cluster, circle, is_untried); !host.empty()) return host;
    }
    stays_in_drain = false;
  }
  std::string host =
      roomiest(cluster, std::views::keys(cluster.ledger.hosts.readable()), is_untried);
  // If all have failed, they take turns.
  const auto earliest = std::ranges::find_if(failed, suits);
  return host.empty() && earliest != failed.end() ? *earliest : host;
}

}  // namespace gangway::control
