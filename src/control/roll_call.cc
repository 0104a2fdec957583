#include "control/roll_call.h"

namespace gangway::control {
namespace {

constexpr int kMaxTries = 4;  // a host that is only busy answers one of them
constexpr Duration kTimeout = 3s;

}  // namespace

Task<Names> hosts_that_answer(ClusterView& cluster, Names hosts) {
  co_await cluster.term.until([&] { return cluster.racks.all_polled(); }, RackLinks::kTimeout);
  Names answered;
  for (int tries = 0; tries < kMaxTries; ++tries) {
    std::map<std::string, proto::AskLastWork> questions;
    for (const std::string& host : hosts) {
      if (answered.contains(host) || !cluster.racks.live(host)) continue;
      proto::AskLastWork& question = questions[cluster.records.rack_of(host)];
      question.add_hosts(host);
      question.set_name_hosts(true);
    }
    const auto take = [&](const std::string& rack, const proto::LastWork& reply) {
      for (const std::string& host : reply.answered()) {
        if (has(questions[rack].hosts(), host)) answered.insert(host);
      }
    };
    co_await cluster.racks.ask_each<proto::LastWork>("", questions, kTimeout, take);
  }
  co_return answered;
}

}  // namespace gangway::control
