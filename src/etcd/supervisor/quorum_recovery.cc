#include "etcd/supervisor/quorum_recovery.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "etcd/gateway.h"
#include "etcd/supervisor/member.h"
#include "etcd/supervisor/recovery_plan.h"
#include "net/trust.h"

namespace gangway::etcd {
namespace {

// For a majority that is running to elect a leader. It grows, as a large store is slow to load.
constexpr Duration kElectionTimeout = 5s;
// To halt them all is the last resort, since none can then start again without every other.
constexpr Duration kElectionTimeoutOfAll = 30s;
constexpr Duration kRetryDelay = 500ms;
constexpr size_t kRoundsBeforeAdvice = 5;

Task<net::ConnectionPtr> dial(net::Network& network, const Members& members,
                              const std::string& name) {
  return network.shared(name, address_of(members.at(name), Port::kSupervisor));
}

Task<> ask(net::Network& network, const Members& members, std::string name, PeerStates& peers) {
  const net::ConnectionPtr supervisor = co_await dial(network, members, name);
  const auto state = co_await supervisor->call<proto::SupervisorState>(proto::AskSupervisor());
  // That connection is about to be closed, and a recovery that began with it could never end.
  if (!net::refusal_of(network.credentials(), supervisor->peer())) peers[name] = state;
}

// How long the running members get to elect a leader, by the seats that `witness` knows of. etcd
// has fewer voters than `store.members` has names while a store grows, or after an --abandon.
Task<Duration> time_to_elect(net::Credentials& credentials, const Members& members,
                             const PeerStates& peers, std::string witness) {
  Gateway member(credentials, witness, address_of(members.at(witness), Port::kPeers));
  size_t voters = 0;
  size_t running = 0;
  for (const Json& seat : co_await member.call("/members", "", now() + 1s)) {
    if (seat.value("isLearner", false)) continue;
    ++voters;
    running += std::ranges::any_of(peers, [&](const auto& peer) {
      return peer.second.running() && seat.at("peerURLs").at(0) == peer_url(members.at(peer.first));
    });
  }
  if (running < majority_of(voters)) co_return 0s;
  co_return running == voters ? kElectionTimeoutOfAll : kElectionTimeout;
}

}  // namespace

Task<PeerStates> poll_peers(net::Network& network, const Members& members) {
  PeerStates peers;
  TaskGroup asking;
  for (const auto& [name, address] : members) asking.start(ask(network, members, name, peers));
  co_await try_await(asking.join());
  co_return peers;
}

QuorumRecovery::QuorumRecovery(const SupervisorSettings& settings, net::Network& network)
    : settings_(settings),
      network_(network),
      abandoned_(settings.abandon.begin(), settings.abandon.end()),
      needed_(majority_of(settings.members.size())) {
  for (const std::string& name : abandoned_) {
    if (settings.members.contains(name)) continue;
    throw Error(Error::kInvalid, "cannot abandon {}: store.members does not name it", name);
  }
  if (abandoned_.size() == settings.members.size()) {
    throw Error(Error::kInvalid, "cannot abandon every member of the store");
  }
}

const std::string& QuorumRecovery::leader() const {
  return std::ranges::find_if(
             settings_.members,
             [&](const auto& member) { return !abandoned_.contains(member.first); })
      ->first;
}

void QuorumRecovery::store_serves() {
  abandoned_.clear();
  rounds_ = 0;
  lacks_seats_ = false;
  needed_ = majority_of(settings_.members.size());
  waiting_since_.reset();
}

Task<net::ConnectionPtr> QuorumRecovery::supervisor(const std::string& name) {
  return dial(network_, settings_.members, name);
}

Task<> QuorumRecovery::consider(const PeerStates& peers) {
  if (!waiting_since_) waiting_since_ = now();
  for (const auto& [name, address] : settings_.members) {
    if (peers.contains(name) || abandoned_.contains(name)) continue;
    if (rounds_ == 0) waiting_since_.reset();  // the election may need that member
    throw Error(Error::kConflict,
                "{} does not answer, and may hold decisions that no other member has; if it will "
                "not come back, see --abandon in docs/store.md",
                name);
  }
  if (leader() != settings_.name) co_return;
  // Supervisors obey by name. With other machines that were replaced, this one could start a second
  // store.
  for (const auto& [name, peer] : peers) {
    const auto listed = peer.members().find(settings_.name);
    if (listed == peer.members().end() || listed->second == settings_.members.at(settings_.name))
      continue;
    throw Error(Error::kConflict,
                "{0} has {1} at {2}, so this machine does not start the store. If this "
                "one was replaced, stop its daemons; otherwise correct store.members on {0}",
                name, settings_.name, listed->second);
  }
  const size_t running = std::ranges::count_if(
      peers, [](const auto& supervisor) { return supervisor.second.running(); });
  const Duration waited = now() - *waiting_since_;
  const Duration timeout = running == peers.size() ? kElectionTimeoutOfAll : kElectionTimeout;
  if (running >= needed_ && waited < timeout * static_cast<int>(rounds_ + 1)) co_return;
  const auto witness =
      std::ranges::find_if(peers, [](const auto& each) { return each.second.running(); });
  if (rounds_ == 0 && witness != peers.end()) {
    Duration allowed = kElectionTimeout;  // if it does not answer, it may be starting or stalled
    co_await try_await(
        time_to_elect(network_.credentials(), settings_.members, peers, witness->first), allowed);
    if (waited < allowed) co_return;
  }
  if (rounds_ >= kRoundsBeforeAdvice && rounds_ % kRoundsBeforeAdvice == 0 &&
      waited >= kRetryDelay) {
    spdlog::error(
        "the store has not come up in {} tries; if the lines above show that one member "
        "is the cause, see --abandon in docs/store.md",
        rounds_);
  }
  if (rounds_ > 0 && waited < kRetryDelay) co_return;
  const auto failure = co_await try_await(recover(peers));
  waiting_since_ = now();
  if (!failure) co_return;
  co_await sleep(kRetryDelay);
  throw Error(*failure);
}

Task<> QuorumRecovery::recover(const PeerStates& peers) {
  std::map<std::string, uint64_t> state_ids;
  std::map<std::string, LogEnd> logs;
  std::map<std::string, proto::SeenHistory> histories;
  KnownVoters voters;
  std::map<std::string, Seats> seats;
  // Those that run come last, so that a member with a broken disk fails before they are halted.
  const auto keys = std::views::keys(peers);
  std::vector<std::string> names(keys.begin(), keys.end());
  std::ranges::sort(names, {}, [&](const auto& name) { return peers.at(name).running(); });
  for (const std::string& name : names) {
    const auto halted =
        co_await (co_await supervisor(name))->call<proto::HaltedMember>(proto::HaltMember());
    state_ids[name] = halted.state_id();
    logs[name] = {halted.last_term(),     halted.last_index(),        halted.damaged(),
                  halted.has_no_vote(),   halted.has_records(),       halted.keeps_dying(),
                  halted.latest_record(), halted.has_open_promotion()};
    seats[name] = {halted.member_id(), {halted.unseated().begin(), halted.unseated().end()}};
    if (!abandoned_.contains(name)) histories[name] = halted.seen();
    for (const std::string& voter : halted.voters()) voters[name].insert(voter);
  }
  // The logs may be compared only if there was one moment at which all were halted.
  PeerStates again = co_await poll_peers(network_, settings_.members);
  for (const auto& [name, state_id] : state_ids) {
    if (again[name].state_id() != state_id)
      throw Error(Error::kUnknown, "{} did not stay halted", name);
  }

  check_one_store(histories);
  mark_unseated(settings_.members.size(), logs, seats, abandoned_);
  const auto plan =
      plan_recovery(settings_.members.size(), logs, abandoned_, rounds_, lacks_seats_, voters);
  ++rounds_;
  needed_ = std::min(plan.size(), majority_of(settings_.members.size()));
  for (const auto& [name, log] : logs) {
    spdlog::info("{} has a log up to term {}, index {}, and {}", name, log.term, log.index,
                 plan.contains(name) ? "starts" : "is to rejoin as a new member");
  }
  const auto start = [&](std::string name) -> Task<> {
    proto::StartMember order;
    order.set_state_id(state_ids.at(name));
    order.set_how(plan.at(name));
    co_await (co_await supervisor(name))->call<proto::Done>(order);
  };
  TaskGroup starting;
  for (const auto& [name, how] : plan) {
    if (how != proto::StartMember::EMPTY) starting.start(start(name));
    // While it bootstraps, etcd waits a second for each peer that is listening but not yet
    // answering.
    if (how == proto::StartMember::BOOTSTRAP) co_await sleep(100ms);
  }
  co_await starting.join();
  for (const auto& [name, how] : plan) {
    if (how != proto::StartMember::EMPTY) continue;
    const auto failure = co_await try_await(start(name));  // one at a time
    if (!failure) continue;
    lacks_seats_ |= failure->kind() == Error::kNotFound;
    throw Error(*failure);
  }
}

}  // namespace gangway::etcd
