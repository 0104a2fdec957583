#include "control/fleet/store_quorum.h"

#include "control/state/control_host_place.h"
#include "control/state/places.h"
#include "control/state/reserves.h"
#include "proto/rack.pb.h"

namespace gangway::control {
namespace {

constexpr Duration kPingTimeout = 3s;

struct Pings {
  Names answered;
  size_t open = 0;
  CondVar ended;
};

Task<> ping(net::Network& network, std::string name, std::string address,
            std::shared_ptr<Pings> pings) {
  if (co_await answers_ping(network, name, address)) pings->answered.insert(name);
  --pings->open;
  pings->ended.notify();
}

// The cordoned racks and hosts that have been forgotten.
Names cordons_without_hosts(const Records& records) {
  Names names;
  for (const auto& [name, stored] : records.ledger.places.readable()) {
    if (stored.record.cordoned()) names.insert(name);
  }
  for (const auto& [name, entry] : records.ledger.places.unreadable()) names.insert(name);
  std::erase_if(names, [&](const std::string& name) { return !records.hosts_at(name).empty(); });
  return names;
}

}  // namespace

Task<bool> answers_ping(net::Network& network, std::string name, std::string address) {
  net::ConnectionPtr connection;
  if (co_await try_await(network.dial(name, address), connection)) co_return false;
  const auto error = co_await try_await(connection->call<proto::Done>(proto::Ping()));
  connection->close("the ping has ended");
  co_return !error;
}

StoreQuorum::Places StoreQuorum::places_of(const proto::DrainRecord& drain) const {
  Places places{.hosts = records_.hosts_in(drain)};
  for (const std::string& place : drain.places()) {
    if (!records_.hosts_in(place).empty()) places.racks.insert(place);
  }
  return places;
}

StoreQuorum::Places StoreQuorum::leaving() const {
  const Names going_down = places_going_down(records_);
  const auto is_leaving = [&](const std::string& host) {
    return going_down.contains(records_.rack_of(host)) || records_.drain_of(host) != nullptr ||
           records_.may_be_switched_off(host);
  };
  Places places;
  for (const auto& [rack, hosts] : records_.racks()) {
    std::ranges::copy_if(hosts, std::inserter(places.hosts, places.hosts.end()), is_leaving);
    if (!records_.cordons_of_rack(rack).empty() && std::ranges::all_of(hosts, is_leaving)) {
      places.racks.insert(rack);
    }
  }
  // A rack keeps its cordon and its control hosts when its last host for guests is forgotten.
  // So does the machine of a host that is forgotten.
  for (const std::string& name : cordons_without_hosts(records_)) {
    if (!daemons_in({.racks = {name}}).empty()) places.racks.insert(name);
    places.hosts.insert(name);
  }
  return places;
}

// A record that another machine of that name has written does not say where the member is.
bool StoreQuorum::is_of_another_machine(const std::string& name) const {
  const std::string& writer = value_at(records_.settings.readable(), name).record.member_address();
  return !writer.empty() && members_.contains(name) && members_.at(name) != writer;
}

bool StoreQuorum::is_in(const Places& places, const std::string& name,
                        const std::string& address) const {
  return is_control_host_in(records_, places.racks, places.hosts, name, address);
}

// A member of an operator's own etcd may have any name, and is then known by its address.
Names StoreQuorum::control_hosts_of(const std::string& member) const {
  Names found{member};
  for (const auto& [name, control] : records_.settings.readable()) {
    if (is_same_machine(members_.at(member), control.record.address())) found.insert(name);
  }
  return found;
}

Names StoreQuorum::members_in(const Places& places) const {
  Names found;
  for (const auto& [member, address] : members_) {
    for (const std::string& name : control_hosts_of(member)) {
      if (is_in(places, name, address)) found.insert(member);
    }
  }
  return found;
}

Names StoreQuorum::daemons_in(const Places& places) const {
  Names found;
  for (const auto& [name, control] : records_.settings.readable()) {
    if (is_in(places, name, control.record.address())) found.insert(name);
  }
  return found;
}

// The control hosts that name no known rack and are no hosts for guests, and those whose record is
// another machine's. All may be in any one rack.
Names StoreQuorum::unplaced_hosts() const {
  Names unplaced;
  for (const auto& [name, control] : records_.settings.readable()) {
    if (!is_known_place(records_, control.record.rack())) unplaced.insert(name);
  }
  // A member's control daemon may not have run yet. An operator's own etcd has no such daemons.
  const bool is_own_store = members_.contains(network_.identity().name);
  for (const auto& [member, address] : members_) {
    const bool is_unheard = is_own_store && !records_.settings.readable().contains(member);
    if (is_unheard || records_.settings.unreadable().contains(member)) unplaced.insert(member);
  }
  Names replaced;
  for (const auto& [member, address] : members_) {
    if (is_of_another_machine(member)) replaced.insert(member);
  }
  if (unplaced.empty()) return replaced;
  Places all;
  for (const auto& [host, stored] : records_.ledger.hosts.readable()) all.hosts.insert(host);
  for (const std::string& name : members_in(all)) unplaced.erase(name);
  for (const std::string& name : daemons_in(all)) unplaced.erase(name);
  unplaced.merge(replaced);
  return unplaced;
}

bool StoreQuorum::may_take_any(const Places& places) const {
  return !members_in(places).empty() || !daemons_in(places).empty() ||
         (!places.racks.empty() && !unplaced_hosts().empty());
}

Task<> StoreQuorum::refresh_for(proto::DrainRecord drain, Time since) {
  if (asked_ >= since || !may_take_any(places_of(drain))) co_return;
  const Time asked = now();
  const auto pings = std::make_shared<Pings>();
  for (const auto& [name, control] : records_.settings.readable()) {
    ++pings->open;
    spawn("pinging " + name, ping(network_, name, control.record.address(), pings));
  }
  auto roll = co_await records_.ledger.etcd.roll_call();
  co_await pings->ended.until([&] { return pings->open == 0; }, asked + kPingTimeout);
  if (asked_ > asked) co_return;
  asked_ = asked;
  roll_ = std::move(roll);
  serving_ = pings->answered;
}

std::string StoreQuorum::why_needed(const proto::DrainRecord& drain, Time since) const {
  const Places own = places_of(drain);
  if (!may_take_any(own)) return "";
  if (asked_ < since) return "the control hosts have not been asked whether they can be spared";
  const Places drained = leaving();
  std::string reason = why_members_are_needed(own, drained);
  if (reason.empty()) reason = why_daemons_are_needed(own, drained);
  if (reason.empty()) return "";
  // No list shows these cordons.
  for (const std::string& name : cordons_without_hosts(records_)) {
    const Places forgotten{.racks = {name}, .hosts = {name}};
    Names there = members_in(forgotten);
    there.merge(daemons_in(forgotten));
    if (there.empty()) continue;
    reason += fmt::format(
        "; {0} has been forgotten but is still cordoned, so {1} counts as switched off until you "
        "run `gangway uncordon {0}`",
        name, listed(there));
  }
  return reason;
}

std::string StoreQuorum::why_members_are_needed(const Places& own, const Places& drained) const {
  const Names own_members = members_in(own);
  const Names drained_members = members_in(drained);
  const Names hosts = unplaced_hosts();
  Names unplaced;
  for (const auto& [member, address] : members_) {
    for (const std::string& name : control_hosts_of(member)) {
      if (hosts.contains(name) && !own_members.contains(member)) unplaced.insert(member);
    }
  }
  if (own_members.empty() && (own.racks.empty() || unplaced.empty())) return "";

  std::string others;
  size_t lost = own_members.size();
  for (const auto& member : roll_) {
    if (own_members.contains(member.name)) continue;
    if (member.voting && !drained_members.contains(member.name)) continue;
    ++lost;
    unplaced.erase(member.name);
    others += fmt::format("{} {} is {}", others.empty() ? " while" : " and", member.name,
                          member.voting ? "drained and not yet uncordoned" : "down");
  }
  if (2 * lost >= roll_.size() && !own_members.empty()) {
    return fmt::format("the store has no majority without {}{}", listed(own_members), others);
  }
  Names racks = drained.racks;
  racks.insert(own.racks.begin(), own.racks.end());
  if (2 * (lost + (racks.empty() ? 0 : unplaced.size())) < roll_.size()) return "";
  return fmt::format("the store may have no majority without {}{}; {}", listed(racks), others,
                     how_to_place(unplaced_hosts()));
}

std::string StoreQuorum::how_to_place(const Names& unplaced) const {
  for (const std::string& name : unplaced) {
    if (!is_of_another_machine(name)) continue;
    return fmt::format(
        "the settings of {} are not those of the machine at {}: start the control daemon of the "
        "new machine, stop that of the old one, and give all the same store.members",
        name, members_.at(name));
  }
  return fmt::format(
      "set `rack` in the configuration of {} to a name from `gangway rack list`, or to \"{}\" if "
      "its rack has no host for guests",
      listed(unplaced), kOutside);
}

std::string StoreQuorum::why_daemons_are_needed(const Places& own, const Places& drained) const {
  const Names own_daemons = daemons_in(own);
  const Names drained_daemons = daemons_in(drained);
  const Names unplaced = own.racks.empty() && drained.racks.empty() ? Names() : unplaced_hosts();
  const auto stays = [&](const std::string& name) {
    return !own_daemons.contains(name) && !drained_daemons.contains(name) &&
           !unplaced.contains(name);
  };
  if (own_daemons.empty() && (own.racks.empty() || unplaced.empty())) return "";
  if (std::ranges::any_of(serving_, stays)) return "";
  if (!unplaced.empty()) {
    return "no control daemon is known to answer outside it; " + how_to_place(unplaced);
  }
  return fmt::format("no control daemon answers outside it, so {} is needed", listed(own_daemons));
}

}  // namespace gangway::control
