#include "etcd/supervisor/restart_turn.h"

#include "etcd/supervisor/quorum_recovery.h"
#include "etcd/supervisor/recovery_plan.h"

namespace gangway::etcd {
namespace {

const char* const kTurnKey = "/gangway/store/restarting";
constexpr Duration kTurnLapses = 20s;  // its holder may have changed its mind, or cannot serve

std::string ticket_of(const std::string& name, const proto::SupervisorState& state) {
  return fmt::format("{} {:016x}", name, state.state_id());
}

}  // namespace

RestartTurn::RestartTurn(const SupervisorSettings& settings, net::Network& network)
    : settings_(settings), network_(network), etcd_(network.credentials(), settings.members) {}

Task<bool> RestartTurn::try_take(Needs needs) {
  const Entry turn = (co_await etcd_.transact({.expect = {{kTurnKey, 0}}})).found[kTurnKey];
  if (std::exchange(seen_, turn.revision) != turn.revision) seen_since_ = now();
  const PeerStates peers = co_await poll_peers(network_, settings_.members);
  if (!peers.contains(settings_.name)) co_return false;

  size_t others = 0;  // that serve, and are not about to restart
  for (const auto& [name, peer] : peers) {
    if (name == settings_.name) continue;
    const bool is_restarting = turn.value == ticket_of(name, peer) ||
                               (turn.value.starts_with(name + " ") && !peer.serving());
    if (is_restarting && now() < seen_since_ + kTurnLapses) co_return false;
    others += peer.serving();
  }
  const size_t members = settings_.members.size();
  if (needs == Needs::kASpareVote && others < std::min(majority_of(members), members - 1))
    co_return false;

  const std::string ticket = ticket_of(settings_.name, peers.at(settings_.name));
  Outcome outcome = co_await etcd_.transact(
      {.expect = {{kTurnKey, turn.revision}}, .writes = {{kTurnKey, ticket}}});
  // A second copy of the request finds what the first has written.
  co_return outcome.succeeded || outcome.found[kTurnKey].value == ticket;
}

}  // namespace gangway::etcd
