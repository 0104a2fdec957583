#include "control/drain/obstacles.h"

#include "control/controllers/uncommitted_moves.h"
#include "ledger/rules/domains.h"

namespace gangway::control {
namespace {

constexpr size_t kMaxObstacles = 20;

// As in ImageReplicas, once the drain has cordoned its hosts.
bool could_keep_replica(const ClusterView& cluster, const proto::DrainRecord& drain,
                        const proto::GuestRecord& guest, const std::string& host) {
  const Records& records = cluster.records;
  if (!cluster.racks.live(host) || records.covers(drain, host)) return false;
  if (has(guest.image().hosts(), host)) return true;
  const bool follows_owner = records.cordoned(guest.owner()) &&
                             records.rack_of(guest.owner()) == records.rack_of(host) &&
                             !records.may_be_switched_off(host);
  return cluster.has_disk_for(guest.definition(), host) &&
         (!records.cordoned(host) || follows_owner);
}

// For a guest that runs elsewhere, and has a replica of its image in the drain's places.
std::string why_replica_stays(const ClusterView& cluster, const proto::DrainRecord& drain,
                              const proto::GuestRecord& guest) {
  const proto::Image& image = guest.image();
  if (guest.has_move() || guest.has_uncommitted() || !image.restorable()) return "";
  if (std::ranges::none_of(image.hosts(), [&](auto& host) { return cluster.racks.live(host); })) {
    return "no live host has its image, so that cannot be copied away";
  }
  uint32_t keepers = 0;
  for (const auto& [host, stored] : cluster.ledger.hosts.all()) {
    keepers += could_keep_replica(cluster, drain, guest, host);
    if (keepers >= cluster.settings.copies) return "";
  }
  return "no other host can take a replica of its image; uncordon one, or run `gangway image "
         "prune`";
}

}  // namespace

std::string why_held_on_host(const ClusterView& cluster, const std::string& guest,
                             const std::string& host) {
  if (cluster.racks.unreachable(host)) {
    return fmt::format(
        "its host is unreachable; if that has lost power, run `gangway host confirm-off {}`", host);
  }
  if (has(value_at(cluster.ledger.hosts.all(), host).record.unmanaged_guests(), guest)) {
    return fmt::format("Gangway cannot control it on {}; see `gangway status`", host);
  }
  return "";
}

DomainObstacle why_no_host_can_run(const ClusterView& cluster, const proto::GuestDefinition& guest,
                                   const std::vector<std::string>& hosts) {
  using Verdict = LibvirtHosts::Verdict;
  constexpr size_t kMaxReasons = 3;
  if (!guest.has_libvirt()) return {};
  if (std::string reason = ledger::why_it_must_stay(guest); !reason.empty()) return {reason};
  std::map<std::string_view, std::vector<std::string_view>> hosts_by_reason;
  bool may_pass = false;
  for (const std::string& host : hosts) {
    const Verdict verdict = cluster.libvirt.judge(guest, host);
    if (verdict.answer == Verdict::kCan) return {};
    const bool is_unknown = verdict.answer == Verdict::kUnknown;
    may_pass |= is_unknown;
    hosts_by_reason[is_unknown ? "has not said whether it could" : verdict.reason].push_back(host);
  }
  std::vector<std::string> reasons;
  for (const auto& [reason, some] : hosts_by_reason) {
    if (reasons.size() == kMaxReasons) break;
    const std::string others =
        some.size() > 1 ? fmt::format(" (like {} more)", some.size() - 1) : "";
    reasons.push_back(fmt::format("{}{} {}", some[0], others, reason));
  }
  if (reasons.empty()) return {};
  return {fmt::format("no permitted host can run it: {}", fmt::join(reasons, "; ")), may_pass};
}

Names foresee_obstacles(const ClusterView& cluster, const proto::DrainRecord& drain) {
  const Records& records = cluster.records;
  Names obstacles;
  const auto note = [&](const std::string& guest, const std::string& reason) {
    if (!reason.empty() && obstacles.size() < kMaxObstacles)
      obstacles.insert(guest + ": " + reason);
  };
  Names needing;  // the guests that need one of its hosts
  Names groups;   // of those that are to leave
  for (const std::string& host : records.hosts_in(drain)) {
    for (const std::string& name : cluster.ledger.hosts.find(host)->unmanaged_guests())
      note(name, why_held_on_host(cluster, name, host));
    note(host, cluster.libvirt.why_ledger_is_incomplete(host));
    for (const std::string& name : cluster.ledger.guests_of(host)) {
      const proto::GuestRecord& guest = *cluster.ledger.guests.find(name);
      needing.insert(name);
      if (guest.owner() == host) {
        groups.insert(guest.definition().group());
        note(name, why_held_on_host(cluster, name, host));
      } else if (!records.covers(drain, guest.owner())) {
        note(name, why_replica_stays(cluster, drain, guest));
      }
    }
  }
  for (const std::string& name : records.uncommitted()) {
    const proto::GuestRecord& guest = *cluster.ledger.guests.find(name);
    const std::string& group = guest.definition().group();
    const bool is_awaited =
        needing.contains(name) || (groups.contains(group) && !cluster.may_move_more(group));
    if (is_awaited && !can_commit(cluster, guest)) note(name, describe_uncommitted(cluster, guest));
  }
  return obstacles;
}

}  // namespace gangway::control
