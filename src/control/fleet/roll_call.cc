#include "control/fleet/roll_call.h"

namespace gangway::control {
namespace {

constexpr int kMaxTries = 4;  // a host that is only busy answers one of them
constexpr Duration kTimeout = 3s;

}  // namespace

bool RollCall::runs(const proto::GuestRecord& guest) const {
  return value_at(running, guest.owner()).contains(static_cast<uint32_t>(guest.instance()));
}

Task<RollCall> call_roll(ClusterView& cluster, Names hosts) {
  co_await cluster.term.until([&] { return cluster.racks.all_polled(); }, RackLinks::kTimeout);
  RollCall roll;
  for (int tries = 0; tries < kMaxTries; ++tries) {
    std::map<std::string, proto::AskLastWork> questions;
    for (const std::string& host : hosts) {
      if (roll.running.contains(host) || !cluster.racks.live(host)) continue;
      proto::AskLastWork& question = questions[cluster.records.rack_of(host)];
      question.add_hosts(host);
      question.set_list_running(true);
    }
    const auto take = [&](const std::string& rack, const proto::LastWork& reply) {
      for (const proto::LastWork::Running& each : reply.running()) {
        if (!has(questions[rack].hosts(), each.host())) continue;
        roll.running[each.host()] = {each.instances().begin(), each.instances().end()};
        (roll.systems[each.host()] = each).clear_instances();
      }
    };
    co_await cluster.racks.ask_each<proto::LastWork>("", questions, kTimeout, take);
  }
  co_return roll;
}

}  // namespace gangway::control
