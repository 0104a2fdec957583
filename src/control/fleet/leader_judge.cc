#include "control/fleet/leader_judge.h"

#include <spdlog/spdlog.h>

namespace gangway::control {
namespace {

// These handshakes cross the uplink without a grant. At this pace they fit the hosts' reserve.
constexpr Duration kDialInterval = 250ms;
constexpr Duration kHostTimeout = 2s;

}  // namespace

void LeaderJudge::note_stall(Duration stalled_for, const Names& racks) {
  longest_stall_ = std::max(longest_stall_, stalled_for);
  for (const std::string& rack : racks)
    stalled_orders_[rack] = std::max(stalled_orders_[rack], stalled_for);
}

void LeaderJudge::step(bool has_work) {
  const Names repairing = std::exchange(repairing_, {});
  const Duration longest = std::exchange(longest_stall_, {});
  const auto stalled_orders = std::exchange(stalled_orders_, {});
  const auto is_missing = [&](const std::string& host) { return !cluster_.racks.live(host); };
  for (const auto& [name, leader] : cluster_.ledger.leaders.readable()) {
    Rack& rack = racks_[name];
    rack.facts.note_leader(leader.record.host(), leader.revision, now());
    const bool is_lost = rack.facts.has_lost_leader(
        cluster_.racks.reachable(name), cluster_.ledger.takeover_notices.revision(name), now());
    const proto::BarredLeader* barred = cluster_.ledger.bars.find(name);
    const bool is_repairing = repairing.contains(name);
    // A repair never gives up, so it must not depose one leader after another.
    if (!is_repairing || barred != nullptr) rack.repaired_at = now();
    const Duration stalled = std::max(longest, is_repairing ? now() - rack.repaired_at : 0s);
    // The barred host may be the only one that can take over.
    if (barred != nullptr &&
        ((!has_work && !is_repairing) || (is_lost && barred->host() != leader.record.host()) ||
         (rack.deposing.is_due() && cluster_.racks.silent().contains(name)))) {
      if (!rack.lifting.is_due()) continue;
      cluster_.term.start("lifting the bar in rack " + name,
                          rack.lifting.run(0s, [this, name] { return lift_bar(name); }));
    } else if (stalled > 0s && rack.deposing.is_due()) {
      const LeaderCase::Stall stall{
          stalled, value_at(stalled_orders, name),
          std::ranges::any_of(cluster_.records.hosts_in(name), is_missing)};
      const auto charge = rack.facts.judge(stall, now());
      if (!charge) continue;
      const auto act = [this, name, charge] { return depose(name, *charge); };
      cluster_.term.start("judging the leader of rack " + name,
                          rack.deposing.run(RackLinks::kTimeout, act));
    }
  }
}

Task<> LeaderJudge::depose(std::string rack, LeaderCase::Charge charge) {
  Names missing, listed;
  for (const std::string& host : cluster_.records.hosts_in(rack)) {
    if (host != charge.host) (cluster_.racks.live(host) ? listed : missing).insert(host);
  }
  std::vector<net::ConnectionPtr> neighbours = co_await dial(missing);
  if (charge.needs_witness && !neighbours.empty()) {
    // A host that has only just come back is about to be listed.
    co_await sleep(kHostTimeout);
  }
  const auto is_hidden = [&](const net::ConnectionPtr& host) {
    return !cluster_.racks.live(host->peer().name);
  };
  std::optional<Error> failure;
  if (!charge.needs_witness || std::ranges::any_of(neighbours, is_hidden)) {
    for (net::ConnectionPtr& host : co_await dial(listed)) neighbours.push_back(std::move(host));
    if (!neighbours.empty()) failure = co_await try_await(bar(rack, charge.host, neighbours));
  }
  for (const net::ConnectionPtr& host : neighbours) host->close("it is no longer needed");
  if (failure) spdlog::warn("deposing {}: {}", charge.host, failure->what());
}

// Returns those that answer.
Task<std::vector<net::ConnectionPtr>> LeaderJudge::dial(Names hosts) {
  std::vector<net::ConnectionPtr> connections;
  TaskGroup dials;
  for (const std::string& name : hosts) {
    const proto::HostRecord* host = cluster_.ledger.hosts.find(name);
    if (host == nullptr || cluster_.term.over()) continue;
    dials.start([&, address = host->address()]() -> Task<> {
      net::ConnectionPtr connection;
      if (!co_await try_await(cluster_.network.dial(name, address, kHostTimeout), connection))
        connections.push_back(connection);
    });
    co_await sleep(kDialInterval);
  }
  co_await dials.join();
  co_return connections;
}

// The neighbours are told, because a leader that keeps their connections open would keep them too.
Task<> LeaderJudge::bar(std::string rack, std::string host,
                        std::vector<net::ConnectionPtr> neighbours) {
  proto::BarredLeader barred;
  barred.set_host(host);
  etcd::Transaction transaction;
  cluster_.ledger.bars.renew(transaction, rack, barred);
  const Event event{
      .kind = "deposed",
      .subject = host,
      .text = fmt::format("work has stalled while it led rack {}, so another host leads", rack)};
  if (!co_await cluster_.term.write(std::move(transaction), event)) co_return;

  proto::LeaveLeader order;
  order.set_host(host);
  const auto& leader = value_at(cluster_.ledger.leaders.readable(), rack);
  if (leader.record.host() == host) order.set_term(leader.revision);
  TaskGroup calls;
  for (const net::ConnectionPtr& neighbour : neighbours) {
    calls.start([&]() -> Task<> { co_await neighbour->call<proto::Done>(order, kHostTimeout); });
  }
  co_await calls.join();
}

Task<> LeaderJudge::lift_bar(std::string rack) {
  etcd::Transaction transaction;
  cluster_.ledger.bars.erase(transaction, rack, cluster_.ledger.bars.revision(rack));
  co_await try_await(cluster_.term.write(std::move(transaction)));  // a later step tries again
}

}  // namespace gangway::control
