#include "control/fleet/cluster_view.h"

#include "ledger/rules/guests.h"
#include "ledger/rules/huge_pages.h"

namespace gangway::control {
namespace {

constexpr double kTypicalImageShare = 0.3;  // of a guest's memory
constexpr uint64_t kFullDisk = kMiB;  // with less free than this, a host fails as a mirror at once
constexpr Duration kDiskReportDelay = 3s;  // a host looks at its disk every two seconds
// A host makes a new report only when its free space has changed by an eighth.
constexpr double kTrustedShare = 7.0 / 8;

// The key of a guest's record that this host has never been able to read, or empty. That guest may
// be of any group, on any host, and moving.
std::string unknown_guest(const ledger::Ledger& ledger) {
  for (const auto& [name, entry] : ledger.guests.unreadable()) {
    if (!entry.replaced) return ledger.guests.key(name);
  }
  return "";
}

}  // namespace

ClusterView::Reservation ClusterView::reserve(const std::string& host,
                                              const proto::GuestDefinition& guest,
                                              Purpose purpose) {
  const auto add = [this, host, purpose, memory = static_cast<int64_t>(guest.memory_bytes()),
                    vcpus = int64_t{guest.vcpus()}, huge = ledger::huge_pages_of(guest),
                    group = guest.group(), name = guest.name()](int sign) {
    Records::Load& load = reserved_[host];
    GANGWAY_CHECK(sign > 0 || (load.guests > 0 && std::cmp_greater_equal(load.memory, memory)));
    load.memory += sign * memory;
    load.vcpus += sign * vcpus;
    load.huge.add(huge, sign);
    load.guests += sign;
    add_count(load.groups, group, sign);
    if (load.guests == 0) reserved_.erase(host);
    if (purpose == Purpose::kMove) add_count(ordered_in_group_, group, sign);
    std::multiset<std::string>& hosts = reserved_hosts_[name];
    sign > 0 ? hosts.insert(host) : hosts.erase(hosts.find(host));
    if (hosts.empty()) reserved_hosts_.erase(name);
    if (purpose == Purpose::kStart) starts_reserved_ += sign;
  };
  add(+1);
  return {this, [add](void*) { add(-1); }};
}

ClusterView::Reservation ClusterView::reserve_disks(const std::string& host, uint32_t copies,
                                                    double bytes) {
  if (!has_disks_for(host, copies, bytes)) return nullptr;
  std::vector<std::string> hosts = mirrors_of(host, copies);
  hosts.push_back(host);
  for (const std::string& each : hosts) {
    const double left = free_disk(each) - bytes;
    disks_[each].free_bytes = left;
    ++disks_[each].reservations;
  }
  return {this, [this, hosts](void*) {
            for (const std::string& each : hosts) {
              GANGWAY_CHECK(disks_[each].reservations > 0);
              --disks_[each].reservations;
              disks_[each].released = now();
            }
          }};
}

bool ClusterView::has_disks_for(const std::string& host, uint32_t copies, double bytes) const {
  const auto has_room = [&](const std::string& each) { return free_disk(each) >= bytes; };
  return has_room(host) && std::ranges::all_of(mirrors_of(host, copies), has_room);
}

// A host's report of its free disk is late, and does not show what open moves have yet to write.
// So from a host's first reservation on, this counts down from the report of that moment. It
// believes reports again once the host has had no reservation for a while. An estimate that was too
// high is therefore corrected, and can delay a move but not prevent it.
double ClusterView::free_disk(const std::string& host) const {
  const double trusted = kTrustedShare * racks.health(host).disk_free;
  const Disk& disk = value_at(disks_, host);
  if (disk.reservations == 0 && now() >= disk.released + kDiskReportDelay) return trusted;
  return std::clamp(disk.free_bytes, 0.0, trusted);
}

// A vault's writer takes the next hosts by name, and passes over those that fail or are slow.
std::vector<std::string> ClusterView::mirrors_of(const std::string& host, uint32_t copies) const {
  const Names& rack = records.hosts_in(records.rack_of(host));
  const size_t wanted = std::max(copies, 1U) - 1;
  std::array<std::vector<std::string>, 4> by_rank;
  auto next = rack.upper_bound(host);
  for (size_t tried = 1; tried < rack.size() && by_rank[0].size() < wanted; ++tried, ++next) {
    if (next == rack.end()) next = rack.begin();
    if (!takes_guests(*next)) continue;
    by_rank[2 * (racks.health(*next).disk_free < kFullDisk) + racks.is_slow(*next)].push_back(
        *next);
  }
  std::vector<std::string> mirrors;
  for (const auto& some : by_rank) mirrors.insert(mirrors.end(), some.begin(), some.end());
  mirrors.resize(std::min(mirrors.size(), wanted));
  return mirrors;
}

uint64_t ClusterView::free_memory(const std::string& host) const {
  const auto* record = ledger.hosts.find(host);
  if (record == nullptr) return 0;
  const uint64_t taken = records.load(host).memory + value_at(reserved_, host).memory;
  return record->memory_bytes() - std::min(taken, record->memory_bytes());
}

PagePools ClusterView::free_pools(const std::string& host) const {
  PagePools pools = inventory.listing(host).pools;
  for (const Records::Load* load : {&records.load(host), &value_at(reserved_, host)})
    pools.take(load->memory, load->huge);
  return pools;
}

bool ClusterView::fits(const proto::GuestDefinition& guest, const std::string& host) const {
  return inventory.knows(host) && free_memory(host) >= guest.memory_bytes() &&
         free_pools(host).has_room_for(guest.memory_bytes(), ledger::huge_pages_of(guest)) &&
         !(is_exclusive(guest.group()) &&
           (exclusive_groups(host).contains(guest.group()) || !unknown_guest(ledger).empty())) &&
         !racks_closed_to(guest).contains(records.rack_of(host));
}

bool ClusterView::has_disk_for(const proto::GuestDefinition& guest, const std::string& host) const {
  return !has_failed_disk(host) &&
         racks.health(host).disk_free >= kTypicalImageShare * guest.memory_bytes();
}

// The host's own word, from the ledger. Through its leader, that could be a lie to get a replica.
bool ClusterView::has_failed_disk(const std::string& host) const {
  const proto::HostRecord* record = ledger.hosts.find(host);
  return record != nullptr && record->disk_failed();
}

bool ClusterView::takes_guests(const std::string& host) const {
  return racks.live(host) && !records.cordoned(host);
}

std::string ClusterView::why_held_on_host(const std::string& guest, const std::string& host) const {
  if (racks.unreachable(host)) {
    return fmt::format(
        "its host is unreachable; if that has lost power, run `gangway host confirm-off {}`{}",
        host,
        records.may_run_domains(host) ? ", with --stays-off if nobody will switch it on" : "");
  }
  if (has(value_at(ledger.hosts.readable(), host).record.unmanaged_guests(), guest)) {
    return fmt::format("Gangway cannot control it on {}; see `gangway status`", host);
  }
  return "";
}

bool ClusterView::has_yet_to_settle(const std::string& guest, const std::string& host) const {
  return std::ranges::count(records.unsettled_on(host), guest, &proto::MoveRecord::guest) > 0;
}

Names ClusterView::exclusive_groups(const std::string& host) const {
  Names groups;
  for (const auto* load : {&records.load(host), &value_at(reserved_, host)}) {
    for (const auto& [group, guests] : load->groups) {
      if (is_exclusive(group)) groups.insert(group);
    }
  }
  for (const auto& [name, entry] : ledger.guests.unreadable()) {
    if (!entry.replaced || !has(ledger::hosts_named_by(*entry.replaced), host)) continue;
    const std::string& group = entry.replaced->definition().group();
    if (is_exclusive(group)) groups.insert(group);
  }
  return groups;
}

bool ClusterView::is_exclusive(const std::string& group) const {
  const auto* record = records.groups.find(group);
  if (record == nullptr) return records.groups.unreadable().contains(group);
  return record->separate_hosts() || record->separate_racks();
}

bool ClusterView::wants_separate_racks(const std::string& group) const {
  return value_at(records.groups.readable(), group).record.separate_racks();
}

Names ClusterView::racks_closed_to(const proto::GuestDefinition& guest) const {
  if (!wants_separate_racks(guest.group())) return {};
  std::map<std::string, int> others;  // by rack
  for (const auto& [host, count] : records.hosts_of_group(guest.group()))
    others[records.rack_of(host)] += count;
  for (const auto& [host, load] : reserved_)
    others[records.rack_of(host)] += value_at(load.groups, guest.group());
  std::multiset<std::string> own = hosts_reserved_for(guest.name());
  if (const proto::GuestRecord* record = records.guest(guest.name())) {
    own.insert(
        {record->owner(), record->move().destination(), record->uncommitted().move().source()});
  }
  for (const std::string& host : own) --others[records.rack_of(host)];
  Names closed;
  for (const auto& [rack, count] : others) {
    if (count > 0) closed.merge(ledger.spellings_of(rack));
  }
  return closed;
}

std::string ClusterView::what_hides_group(const std::string& group) const {
  if (records.groups.unreadable().contains(group)) return records.groups.key(group);
  const auto* record = records.groups.find(group);
  const bool has_rules = record != nullptr && (is_exclusive(group) || record->max_moving() > 0);
  return has_rules ? unknown_guest(ledger) : "";
}

bool ClusterView::may_move_more(const std::string& group) const {
  if (!what_hides_group(group).empty()) return false;
  const auto* record = records.groups.find(group);
  if (record == nullptr || record->max_moving() == 0) return true;
  uint32_t moving = records.moving_in(group) + value_at(ordered_in_group_, group);
  for (const auto& [name, entry] : ledger.guests.unreadable()) {
    moving += entry.replaced && entry.replaced->definition().group() == group &&
              (entry.replaced->has_move() || entry.replaced->has_uncommitted());
  }
  return moving < record->max_moving();
}

Duration ClusterView::max_pause(const proto::GuestDefinition& guest,
                                const proto::Gang& gang) const {
  const auto* group = records.groups.find(guest.group());
  const bool has_own = group != nullptr && group->has_max_pause_us();
  return std::chrono::microseconds(has_own ? group->max_pause_us() : gang.max_pause_us());
}

std::optional<double> ClusterView::max_slowdown(const proto::GuestDefinition& guest,
                                                const proto::Gang& gang) const {
  const auto* group = records.groups.find(guest.group());
  if (group != nullptr && group->has_max_slowdown()) return group->max_slowdown();
  return gang.has_max_slowdown() ? std::optional(gang.max_slowdown()) : std::nullopt;
}

int64_t ClusterView::rank(const proto::GuestDefinition& guest,
                          const proto::DrainRecord& drain) const {
  const int64_t from_last = drain.first().end() - std::ranges::find(drain.first(), guest.name());
  return from_last > 0 ? INT32_MAX + from_last : priority(guest);
}

int32_t ClusterView::priority(const proto::GuestDefinition& guest) const {
  const auto* group = records.groups.find(guest.group());
  return group != nullptr ? group->priority() : 0;
}

}  // namespace gangway::control
