#include "control/places/start_bans.h"

#include "control/state/places.h"

namespace gangway::control {
namespace {

constexpr Duration kBanTimeout = 10s;
constexpr Duration kLiftTimeout = 2s;  // a host that is shutting down must not hold the roll up

Task<std::vector<proto::LibvirtAnswer>> update_bans(ClusterView& cluster, Names hosts,
                                                    Duration timeout) {
  proto::AskLibvirt question;
  question.set_update_start_ban(true);
  question.set_timeout_ms(timeout / 1ms);
  co_return co_await cluster.libvirt.ask(hosts, question);
}

}  // namespace

Names banned_hosts(const Records& records, const std::string& roll) {
  Names hosts;
  for (const std::string& rack : racks_held_by(records, roll)) {
    const Hold& hold = *ledger::hold_of_roll(records.place(rack), roll);
    hosts.merge(hold.state() == Hold::COMMAND_MAY_RUN
                    ? Names(records.hosts_in(rack))
                    : ledger::hosts_going_down(hold.boots(), boots_in(records)));
  }
  return hosts;
}

Task<std::string> ban_starts(ClusterView& cluster, std::string rack) {
  Names open = cluster.records.hosts_in(rack);
  std::erase_if(open, [&](const std::string& host) {
    return !cluster.records.has_libvirt(host) ||
           (!cluster.racks.live(host) && cluster.fencing.stays_off(host));
  });
  for (const proto::LibvirtAnswer& answer : co_await update_bans(cluster, open, kBanTimeout)) {
    if (answer.error().empty()) {
      open.erase(answer.host());
    } else {
      co_return fmt::format("{} cannot keep domains from starting: {}", answer.host(),
                            excerpt(answer.error()));
    }
  }
  co_return open.empty() ? "" : *open.begin() + " has not said that it keeps domains from starting";
}

Task<> lift_start_bans(ClusterView& cluster, std::string roll, Names banned) {
  for (const std::string& host : banned_hosts(cluster.records, roll)) banned.erase(host);
  if (!banned.empty()) co_await update_bans(cluster, banned, kLiftTimeout);
}

}  // namespace gangway::control
