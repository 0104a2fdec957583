#include "control/recover/image_replicas.h"
#include "control/state/reserves.h"

namespace gangway::control {
namespace {

// A cap that is too low for a rack leaves it nothing to grant, and with a control host there it
// slows every drain. Such a rack is left out if the copy's other end keeps the cap.
Names racks_to_cap(const Records& records, const Names& from, const Names& to, uint64_t cap) {
  const Reserves reserves(records);
  const auto can_keep = [&](const std::string& rack) { return cap >= reserves.lowest_cap(rack); };
  Names racks = from;
  racks.insert(to.begin(), to.end());
  if ((!from.empty() && std::ranges::all_of(from, can_keep)) ||
      (!to.empty() && std::ranges::all_of(to, can_keep))) {
    std::erase_if(racks, std::not_fn(can_keep));
  }
  return racks;
}

}  // namespace

// A copy that a drain needs may cross uplinks that none of its moves uses. This asks for the
// drain's cap on them, and says whether their leaders have it.
bool ImageReplicas::is_under_cap(const proto::GuestRecord& guest,
                                 const std::vector<std::string>& replicas) {
  const auto is_whole = [&](const auto& host) { return has(guest.image().hosts(), host); };
  Names racks;
  Names from;
  Names to;
  for (const std::string& host : replicas) {
    if (!cluster_.racks.live(host)) continue;
    racks.insert(cluster_.records.rack_of(host));
    (is_whole(host) ? from : to).insert(cluster_.records.rack_of(host));
  }
  if (racks.size() < 2 || std::ranges::all_of(replicas, is_whole)) return true;
  bool is_capped = true;
  for (const std::string& holder : guest.image().hosts()) {
    if (!is_leaving(guest, holder)) continue;
    const proto::DrainRecord& drain = *cluster_.records.drain_of(holder);
    const uint64_t cap = drain.cap_bits_per_second();
    for (const std::string& rack : racks_to_cap(cluster_.records, from, to, cap)) {
      cluster_.replica_racks[drain.gang().id()].insert(rack);
      is_capped &= cluster_.racks.expects(rack, drain.gang().id(), cap);
    }
  }
  return is_capped;
}

}  // namespace gangway::control
