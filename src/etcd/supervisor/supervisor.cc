#include "etcd/supervisor/supervisor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/pool.h"
#include "etcd/supervisor/disk_probe.h"
#include "etcd/supervisor/history.h"
#include "etcd/supervisor/member.h"
#include "etcd/supervisor/membership.h"
#include "etcd/supervisor/peer_relay.h"
#include "etcd/supervisor/quorum_recovery.h"
#include "etcd/supervisor/removal.h"
#include "etcd/supervisor/space.h"
#include "etcd/supervisor/trust_keeper.h"
#include "net/trust.h"

namespace gangway::etcd {
namespace {

constexpr Duration kBusyTick = 50ms;
constexpr Duration kQuietTick = 250ms;
constexpr Duration kComplaintInterval = 10s;
// A backup that is younger than this may pass for the log.
constexpr Duration kHistoryInterval = 2s;
constexpr Duration kComparisonInterval = 10min;
// For which the members that another etcd lists must stay the same, before they are believed.
constexpr Duration kMembersSettled = 1s;
constexpr Duration kMaxWaitForMember = 20s;  // twice this is less than the timeout of an order

// A member that dies this often without recovering has a damaged directory.
constexpr int kMaxRestarts = 3;
// A member that takes longer than this to catch up, while the others serve, rejoins with an empty
// log.
constexpr Duration kMaxCatchUp = 10min;

// A member starts in one of three ways: as it is, if its disk is known to be current; as a new
// member, through a healthy majority; or on the recovery leader's order, when there is no majority.
class Supervisor {
 public:
  explicit Supervisor(SupervisorSettings settings)
      : settings_(std::move(settings)),
        credentials_(settings_.tls),
        network_(credentials_, address_of(settings_.members.at(settings_.name), Port::kSupervisor),
                 settings_.failure_timeout),
        recovery_(settings_, network_),
        member_(settings_, relay_.etcd_address()),
        membership_(settings_, credentials_),
        disk_(settings_.data_dir / "store" / "probe") {}

  Task<> run() {
    net::Router& router = network_.router();
    constexpr auto kControl = net::Allow::kControl;
    router.on<proto::AskSupervisor>(kControl, [this](const auto&, net::Call&) { return state(); });
    router.on<proto::HaltMember>(
        kControl, [this](const auto&, net::Call& call) { return halt(call.caller()); });
    router.on<proto::StartMember>(
        kControl, [this](const auto& order, net::Call&) { return start_member(order); });
    router.on<proto::SummariseDatabase>(kControl, [this](const auto& question, net::Call&) {
      return membership_.summarise_own_member(question.revision());
    });
    router.on<proto::DisconnectMember>(
        kControl, [this](const auto& order, net::Call&) { return disconnect(order); });
    network_.listen();
    relay_.start();
    spawn("saving the store's history", save_history());
    spawn("comparing the store's databases", compare_databases());
    spawn("keeping room in the store", clear_space_alarms(settings_, credentials_));
    trust_.start();
    spawn("timing the store's disk", disk_.run());
    for (;; co_await sleep(serving_ && rejoined_ ? kQuietTick : kBusyTick)) {
      const auto last_error = co_await try_await(reconcile());
      if (serving_ && rejoined_) next_complaint_ = now() + settings_.failure_timeout;
      if (!last_error || now() < next_complaint_) continue;
      spdlog::warn("this member of the store is not serving: {}", last_error->what());
      next_complaint_ = now() + kComplaintInterval;
    }
  }

 private:
  Task<> reconcile() {
    std::optional<Error> held_back;
    if (!member_.running() && files_.is_current()) held_back = co_await try_await(restart());
    is_held_back_ = held_back.has_value();
    const uint64_t state_id = state_id_;
    Client::MemberHealth health;
    if (member_.running()) health = co_await membership_.health();
    serving_ = health.voting && state_id == state_id_;
    if (serving_) {
      recovery_.store_serves();
      if (!rejoined_) co_await finish_rejoin();
      if (health.leader && disk_.is_slow()) co_await hand_lead_to_faster_disk();
      co_return;
    }

    const PeerStates peers = co_await poll_peers(network_, settings_.members);
    if (std::ranges::none_of(peers,
                             [](const auto& supervisor) { return supervisor.second.serving(); })) {
      co_return co_await recovery_.consider(peers);
    }
    recovery_.store_serves();
    if (state_id != state_id_) co_return;
    if (!member_.running()) {
      if (held_back) throw Error(*held_back);
      if (!files_.is_current()) co_await rejoin(peers);
    } else if (!files_.is_current() && !rejoined_ && now() > started_ + kMaxCatchUp) {
      member_.stop();
    } else if (health.learner) {
      files_.forget_learner();  // first, since the answer may be lost
      co_await membership_.promote();
    }
  }

  // Every transaction, and so every guest's pause, waits for the leader's disk.
  Task<> hand_lead_to_faster_disk() {
    for (const auto& [name, peer] : co_await poll_peers(network_, settings_.members)) {
      const std::chrono::microseconds sync_time(peer.sync_us());
      if (!peer.serving() || !disk_.is_much_slower_than(sync_time)) continue;
      spdlog::warn("a sync of this disk takes {}, and {} on {}, which is to lead the store now",
                   format_duration(disk_.sync_time()), format_duration(sync_time), name);
      co_return co_await membership_.hand_lead_to(name);
    }
  }

  Task<> restart() {
    const uint64_t state_id = state_id_;
    trust_.note_voters(files_.voters());
    co_await trust_.prepare_start();
    co_await check_no_other_store_runs();
    if (state_id != state_id_) co_return;
    files_.check_room(StoreDirectory::Room::kToRun);  // a full disk is no reason to give a log up
    if (++restarts_ > kMaxRestarts) co_return files_.forget_current();
    spdlog::info("starting etcd again: its disk is as it left it");
    renew_state_id();
    member_.start_from_log();
  }

  // This disk may have been unreachable while a store was founded or restored. The members of both
  // stores have the same ids, so Raft would mix their logs.
  Task<> check_no_other_store_runs() {
    const proto::SeenHistory own = files_.seen_history();
    if (!own.has_history()) co_return;
    for (const auto& [name, peer] : co_await poll_peers(network_, settings_.members)) {
      const bool is_same_store = peer.seen().has_history() ? descends_from(peer.seen(), own) ||
                                                                 descends_from(own, peer.seen())
                                                           : !peer.serving();
      if (!peer.running() || is_same_store) continue;
      throw Error(Error::kConflict,
                  "WRONG STORE: this disk has decisions of store {:016x} that {} lacks, so it is "
                  "left as it is; see docs/store.md",
                  own.history().store(), name);
    }
  }

  Task<> rejoin(const PeerStates& peers) {
    const uint64_t state_id = renew_state_id();
    member_.check_can_start_empty();
    co_await trust_.prepare_start();
    co_await check_log_may_go();
    if (state_id != state_id_) co_return;
    const Membership::Seat seat = co_await membership_.replace(peers);
    if (state_id != state_id_)
      co_return;  // the majority has gone: the recovery leader is in charge
    spdlog::info("this disk may be an old one: rejoining the store as a new member");
    renew_state_id();
    member_.start_empty(seat.members, seat.learner);
  }

  // The majority may serve an empty store or a backup, and this log may be the real one.
  Task<> check_log_may_go() {
    const proto::SeenHistory own = files_.seen_history();
    if (!own.has_history() || descends_from(co_await membership_.history_of_majority(), own)) {
      co_return;
    }
    throw Error(
        Error::kConflict,
        "WRONG STORE: this disk has decisions of store {:016x} that the other members lack, "
        "so it is left as it is; see docs/store.md",
        own.history().store());
  }

  Task<> save_history() {
    int64_t saved_revision = 0;
    uint64_t saved_state_id = 0;  // a member that has rejoined has a new directory
    const auto save = [&]() -> Task<> {
      const uint64_t state_id = state_id_;
      const proto::SeenHistory seen = co_await membership_.history_of_own_member();
      if (state_id != state_id_ ||
          (state_id == saved_state_id && seen.revision() == saved_revision)) {
        co_return;
      }
      co_await blocking().run([&] { files_.save_seen_history(seen); });
      saved_state_id = state_id;
      saved_revision = seen.revision();
    };
    for (;; co_await sleep(kHistoryInterval)) {
      if (serving_ && rejoined_) co_await try_await(save());
      if (serving_ && rejoined_) co_await try_await(note_voters());
      // A late copy of its request may have taken the turn again, which would block all others.
      if (serving_ && rejoined_) co_await try_await(membership_.finish_rejoin());
    }
  }

  Task<> note_voters() {
    const uint64_t state_id = state_id_;
    const std::set<std::string> voters = co_await membership_.voters_of_own_member();
    if (state_id != state_id_) co_return;
    trust_.note_voters(voters);
    files_.note_voters(voters);
  }

  // reconcile() starts etcd again.
  void stop_to_start_again() {
    member_.stop();
    renew_state_id();
    restarts_ = 0;
  }

  // etcd never compares its members' databases, and keeps serving from one that is damaged.
  Task<> compare_databases() {
    uint64_t compared_state_id = 0;
    for (Time due;; co_await sleep(kHistoryInterval)) {
      const uint64_t state_id = state_id_;
      if (!serving_ || !rejoined_ || (state_id == compared_state_id && now() < due)) continue;
      // The store must be able to do without this member.
      const PeerStates peers = co_await poll_peers(network_, settings_.members);
      const size_t serving =
          std::ranges::count_if(peers, [](auto& each) { return each.second.serving(); });
      bool is_wrong = false;
      if (serving < settings_.members.size()) continue;
      const auto error = co_await try_await(membership_.has_wrong_database(network_), is_wrong);
      compared_state_id = state_id;
      due = now() + (error ? kComplaintInterval : kComparisonInterval);
      if (!is_wrong || state_id != state_id_) continue;
      spdlog::error("this member's database is damaged, so it is replaced from the others");
      files_.forget_current();
      member_.stop();
      renew_state_id();
    }
  }

  Task<> finish_rejoin() {
    const uint64_t state_id = state_id_;
    if (const auto backup = files_.restored_backup()) co_await membership_.note_restore(*backup);
    if (owes_note_of_restart_) co_await membership_.note_restart();
    co_await membership_.finish_rejoin();
    co_await try_await(note_voters());
    if (state_id != state_id_) co_return;
    files_.forget_restored_backup();
    owes_note_of_restart_ = false;
    member_.note_caught_up();
    rejoined_ = true;
    restarts_ = 0;
    spdlog::info("this member of the store is up to date, and votes");
  }

  // Cancels every order that was given, and every step that was begun, before now.
  uint64_t renew_state_id() {
    serving_ = rejoined_ = false;
    started_ = now();
    return state_id_ = random_id();
  }

  Task<proto::SupervisorState> state() {
    proto::SupervisorState state;
    // One that is about to start by itself counts, or a recovery would halt the others for it.
    state.set_running(member_.running() || (!is_held_back_ && files_.is_current()));
    state.set_serving(member_.running() && serving_);
    state.set_state_id(state_id_);
    state.mutable_members()->insert(settings_.members.begin(), settings_.members.end());
    state.set_sync_us(to_microseconds(disk_.sync_time()));
    *state.mutable_seen() = files_.seen_history();
    co_return state;
  }

  Task<proto::HaltedMember> halt(net::Identity caller) {
    if (const auto refusal = net::refusal_of(credentials_, caller)) throw Error(*refusal);
    if (caller.name != recovery_.leader()) {
      throw Error(Error::kConflict,
                  "{} takes orders from {}, not {}; give every supervisor the same --abandon",
                  settings_.name, recovery_.leader(), caller.name);
    }
    member_.stop();
    files_.forget_current();  // or it would start by itself, and might vote with a laggard
    proto::HaltedMember halted;
    halted.set_state_id(renew_state_id());
    const LogEnd log = member_.log_end();
    if (log.is_restored()) files_.note_restored_backup(log.latest_record);
    halted.set_last_term(log.term);
    halted.set_last_index(log.index);
    halted.set_damaged(log.damaged);
    halted.set_has_no_vote(log.has_no_vote);
    halted.set_has_records(log.has_records);
    halted.set_keeps_dying(log.keeps_dying);
    halted.set_latest_record(log.latest_record);
    halted.set_has_open_promotion(log.has_open_promotion);
    if (log.has_history()) {
      halted.set_member_id(read_member_id(files_.etcd()));
      for (const uint64_t id : read_unseated(files_.etcd())) halted.add_unseated(id);
    }
    for (const std::string& voter : files_.voters()) halted.add_voters(voter);
    *halted.mutable_seen() = files_.seen_history();
    if (log.damaged)
      spdlog::error("this member's log or database is damaged, so its disk counts as lost");
    co_return halted;
  }

  // reconcile() starts etcd again.
  Task<proto::Done> disconnect(proto::DisconnectMember order) {
    co_await check_is_refused(credentials_, order);
    spdlog::info("stopping etcd, to end the connections of {}", order.name());
    member_.stop();
    renew_state_id();
    co_return proto::Done();
  }

  Task<proto::Done> start_member(proto::StartMember order) {
    co_await trust_.prepare_start();
    Members cluster;
    if (order.how() == proto::StartMember::EMPTY)
      cluster = co_await await_members(order.state_id());
    if (order.state_id() != state_id_) throw Error(Error::kConflict, "that order is out of date");
    const uint64_t state_id = renew_state_id();
    owes_note_of_restart_ = order.how() != proto::StartMember::BOOTSTRAP;
    if (order.how() == proto::StartMember::BOOTSTRAP) {
      member_.start_bootstrap();
    } else if (order.how() == proto::StartMember::EMPTY) {
      member_.start_empty(cluster, /*learner=*/std::nullopt);
      // Two empty members that start together each wait for the other's answer, for ever.
      while (state_id == state_id_ && member_.running() && now() < started_ + kMaxWaitForMember &&
             co_await try_await(membership_.as_seen_by(settings_.name))) {
        co_await sleep(kBusyTick);
      }
    } else {
      member_.start_from_log(order.how());
    }
    co_return proto::Done();
  }

  // An empty etcd asks the others who it is. It gives up if they are not there yet, and while one
  // replays its log, it names the members of the past.
  Task<Members> await_members(uint64_t state_id) {
    Membership::Listing last;
    const Time deadline = now() + kMaxWaitForMember;
    for (Time same_since = now(); state_id == state_id_; co_await sleep(kBusyTick)) {
      Membership::Listing listing;
      const auto failure = co_await try_await(membership_.as_seen_by_others(), listing);
      if (failure || listing != last) same_since = now();
      if (now() >= same_since + kMembersSettled) break;
      if (now() > deadline)
        throw failure.value_or(Error(Error::kUnknown, "the members keep changing"));
      last = listing;
    }
    co_return last.members;
  }

  const SupervisorSettings settings_;
  net::Credentials credentials_;
  net::Network network_;
  QuorumRecovery recovery_;
  PeerRelay relay_{settings_, credentials_};
  Member member_;
  StoreDirectory& files_ = member_.files();
  Membership membership_;
  TrustKeeper trust_{settings_,
                     network_,
                     member_,
                     membership_,
                     {.is_up_to_date = [this] { return serving_ && rejoined_; },
                      .stop_etcd = [this] { stop_to_start_again(); }}};
  DiskProbe disk_;

  uint64_t state_id_ = random_id();
  Time started_ = now();
  bool serving_ = false;
  bool rejoined_ = false;              // it has been up to date since it was started
  bool is_held_back_ = false;          // its disk is current, but its last start has failed
  bool owes_note_of_restart_ = false;  // the recovery leader has started it
  int restarts_ = 0;
  Time next_complaint_ = now() + settings_.failure_timeout;
};

}  // namespace

Task<> supervise(SupervisorSettings settings) {
  if (!settings.members.contains(settings.name)) {
    throw Error(Error::kInvalid, "store.members does not name this host, {}", settings.name);
  }
  Supervisor supervisor(std::move(settings));
  co_await supervisor.run();
}

}  // namespace gangway::etcd
