#include "control/state/reserves.h"

#include "control/state/control_host_place.h"
#include "control/state/settings.h"
#include "etcd/catch_up.h"
#include "ledger/rules/reserve.h"
#include "net/address.h"

namespace gangway::control {
namespace {

// A control host's traffic is charged up to this part of a second after it has crossed.
constexpr double kControlHostLag = 0.05;
// What one move puts on the uplink of a control host that has the coordinator and the store's
// leader.
constexpr double kStoreBytesOfMove = 100e3;  // measured: 48 kB, with three members
constexpr uint64_t kMegabit = 1'000'000;

uint64_t round_up(uint64_t value, uint64_t step) { return (value + step - 1) / step * step; }

}  // namespace

bool is_same_machine(std::string_view a, std::string_view b) {
  return !a.empty() && !net::is_loopback(a) &&
         a.substr(0, a.rfind(':')) == b.substr(0, b.rfind(':'));
}

std::string rack_of_control_host(const Records& records, const std::string& name) {
  const proto::ControlSettings& control = value_at(records.settings.readable(), name).record;
  if (!records.hosts_in(control.rack()).empty()) return control.rack();
  for (const auto& [rack, hosts] : records.racks()) {
    if (is_control_host_in(records, {}, hosts, name, control.address())) return rack;
  }
  for (const auto& [rack, hosts] : records.racks()) {
    if (is_control_host_in(records, {rack}, {}, name, control.address())) return rack;
  }
  return "";
}

// At most a minority is behind, and all of those may be served by one member.
Reserves::Reserves(const Records& records)
    : records_(records),
      minority_((std::max({records.settings.readable().size(), records.ledger.etcd.members(),
                           size_t{1}}) -
                 1) /
                2),
      catch_up_bytes_(minority_ * etcd::catch_up_room(records.ledger.etcd.database_bytes())) {
  for (const auto& [name, stored] : records.settings.readable())
    ++control_hosts_[rack_of_control_host(records, name)];
}

uint64_t Reserves::needed(const std::string& rack, uint64_t cap) const {
  const uint64_t for_hosts = ledger::reserve_for(records_.hosts_in(rack).size());
  const uint64_t control_hosts = value_at(control_hosts_, rack);
  if (control_hosts == 0) return for_hosts;
  // However many they are, they cannot put more than the cap on the uplink while a charge lags.
  return for_hosts + std::max<uint64_t>(control_hosts * kLeastForControlHost + catch_up_bytes_,
                                        kControlHostLag * cap / 8);
}

// A store may outgrow the cap of a drain that is under way, whose open moves must still end. The
// control hosts' traffic is charged, so there must be something to charge it to.
uint64_t Reserves::largest(const std::string& rack, uint64_t cap) const {
  const uint64_t charged = value_at(control_hosts_, rack) * kLeastForControlHost;
  return cap / 8 - std::min(ledger::kLeastGranted + charged, cap / 8 / 2);
}

uint64_t Reserves::of(const std::string& rack, uint64_t cap) const {
  return control_hosts_.contains(rack) ? std::min(needed(rack, cap), largest(rack, cap))
                                       : needed(rack, cap);
}

std::optional<uint64_t> Reserves::most_catch_up_room(const std::string& rack, uint64_t cap) const {
  if (!control_hosts_.contains(rack) || minority_ == 0) return {};
  const uint64_t others = ledger::reserve_for(records_.hosts_in(rack).size()) +
                          control_hosts_.at(rack) * kLeastForControlHost;
  return (std::max(largest(rack, cap), others) - others) / minority_;
}

uint64_t Reserves::for_leaders(size_t others, uint64_t cap) {
  return std::min(others * ledger::kHandshakeBytes, cap / 8 / 4);
}

bool Reserves::is_outgrown(const std::string& rack, uint64_t cap) const {
  return of(rack, cap) < needed(rack, cap);
}

Names Reserves::spellings_with_hosts(const std::string& rack) const {
  Names names = records_.ledger.spellings_of(rack);
  std::erase_if(names, [&](auto& name) { return name != rack && records_.hosts_in(name).empty(); });
  return names;
}

// Half of any cap that is accepted can be granted.
uint64_t Reserves::lowest_part(const std::string& rack) const {
  return std::max(kMinCap, round_up(2 * (8 * needed(rack, 0)), kMegabit));
}

uint64_t Reserves::lowest_cap(const std::string& rack) const {
  uint64_t sum = 0;
  for (const std::string& name : spellings_with_hosts(rack)) sum += lowest_part(name);
  return sum;
}

uint64_t Reserves::part_of_spelling(const std::string& rack, uint64_t cap) const {
  const uint64_t own = records_.hosts_in(rack).size();
  uint64_t all = 0;
  for (const std::string& name : spellings_with_hosts(rack)) all += records_.hosts_in(name).size();
  if (own == all) return cap;
  const uint64_t lowest = lowest_cap(rack);
  if (cap < lowest) return cap * lowest_part(rack) / lowest;
  return lowest_part(rack) + (cap - lowest) / all * own;
}

void Reserves::check(const std::string& rack, uint64_t cap) const {
  if (cap >= lowest_cap(rack)) return;
  throw Error(Error::kInvalid,
              "a cap of {} is too low to be kept in {}, which has {} hosts{}: the least is {}",
              format_bit_rate(cap), rack, records_.hosts_in(rack).size(),
              control_hosts_.contains(rack) ? " and a control host" : "",
              format_bit_rate(lowest_cap(rack)));
}

void Reserves::check(const proto::DrainRecord& drain) const {
  Names racks(drain.to().begin(), drain.to().end());
  for (const std::string& host : records_.hosts_in(drain)) racks.insert(records_.rack_of(host));
  for (const auto& [rack, hosts] : records_.racks()) {
    if (drain.to().empty() && records_.cordons_of_rack(rack).empty()) racks.insert(rack);
  }
  if (racks.empty()) return;
  check(*std::ranges::max_element(racks, {}, [&](const auto& rack) { return lowest_cap(rack); }),
        drain.cap_bits_per_second());
  for (const std::string& rack : racks) {
    const uint64_t own = records_.own_cap(rack);
    if (own == 0 || own >= lowest_cap(rack)) continue;
    throw Error(Error::kInvalid,
                "{0} has outgrown its own cap of {1}: the least is {2}; see `gangway rack set-cap`",
                rack, format_bit_rate(own), format_bit_rate(lowest_cap(rack)));
  }
}

// Half of what can be granted, so that pages and the hosts' other calls have room too.
double Reserves::moves_a_second(const std::string& rack, uint64_t cap) const {
  const uint64_t control_hosts = value_at(control_hosts_, rack);
  if (control_hosts == 0) return std::numeric_limits<double>::infinity();
  return std::max(1.0, (cap / 8.0 - of(rack, cap)) / 2 / kStoreBytesOfMove / control_hosts);
}

}  // namespace gangway::control
