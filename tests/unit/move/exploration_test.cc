// Every interleaving of one guest's handovers between two or three hosts, on the shipping Handover,
// may_run() and ledger rules. Only the agent's glue between them is modelled; tests/sim runs the
// real one.
//
// A request, once made, may take effect at any later time and any number of times. Its answer may
// be any of those, and arrive at any time or never. Either end may give up at any moment.
// So a store that is without power for a while needs no step of its own. A mirror without power is
// a destination's sync that ends without it.
//
// With three hosts a source may also redirect its move at any moment. It does so here even after it
// has sent its root, which the real one does not.
//
// A domain can never go back to an older copy. Its destination may fail to resume it, and libvirt
// ends an arriving copy whose daemon dies.
#include <absl/container/flat_hash_map.h>
#include <gtest/gtest.h>

#include <bitset>

#include "base/error.h"
#include "ledger/rules/handover.h"
#include "ledger/rules/restarts.h"
#include "ledger/rules/uncommitted.h"

namespace gangway::ledger {
namespace {

using proto::ChangeGuest;
using proto::GuestRecord;
using proto::MoveRecord;

constexpr uint64_t kFirstInstance = 10;  // moves' ids are 1, 2, ...
constexpr int kNone = -1;
constexpr const char* kMirror = "m";

// Gives equal messages equal numbers, so that states are small.
template <typename Message>
class Numbered {
 public:
  int number(const Message& message, int extra = 0) {
    const auto [at, is_new] =
        numbers_.try_emplace({message.SerializeAsString(), extra}, all.size());
    if (is_new) all.emplace_back(message, extra);
    return at->second;
  }
  std::deque<std::pair<Message, int>> all;

 private:
  absl::flat_hash_map<std::pair<std::string, int>, int> numbers_;
};

enum class Job { kIdle, kOpening, kMoving, kReconciling };

struct Host {
  int boot = 0;
  int registered_boot = 0;
  uint64_t copy = 0;  // its instance
  bool running = false;
  uint64_t never_ran = 0;  // the instance of which its ArrivalNote says so
  Job job = Job::kIdle;
  uint64_t move = 0;
  int successor = kNone;  // the request that opens it
  std::optional<Handover> handover;
  int asking = kNone;
  int answer = kNone;
};

struct State {
  std::array<Host, 3> hosts;
  int record = kNone;
  std::bitset<128> requests;        // all that were ever made
  std::bitset<4> decided;           // by move
  std::bitset<4> begun, finalized;  // by move: what its source has told its destination
  bool synced = false;              // the uncommitted move's image is on two disks
  std::bitset<32> superseded;       // by instance: another has run since it did
  uint64_t last_run = kFirstInstance;
  uint64_t moves = 0;
  int faults = 0;

  std::string key() const {
    std::string key(reinterpret_cast<const char*>(&requests), sizeof requests);
    const auto parts = std::to_array<uint32_t>({uint32_t(record), uint32_t(superseded.to_ulong())});
    key.append(reinterpret_cast<const char*>(parts.data()), sizeof parts);
    for (const uint64_t part : {decided.to_ulong(), begun.to_ulong(), finalized.to_ulong(),
                                last_run, moves, uint64_t(faults), uint64_t(synced)}) {
      key += static_cast<char>(part);
    }
    for (const Host& host : hosts) {
      for (const int part : std::initializer_list<int>{
               host.boot, host.registered_boot, int(host.copy), host.running, int(host.job),
               int(host.never_ran), int(host.move), host.asking, host.successor, host.answer >> 8,
               host.answer, host.handover && host.handover->has_sent_root(),
               host.handover && host.handover->has_given_up()}) {
        key += static_cast<char>(part);
      }
    }
    return key;
  }
};

class Explorer {
 public:
  enum class Kind { kEmulated, kDomain };

  Explorer(int hosts, uint64_t max_moves, int max_faults, Kind kind = Kind::kEmulated)
      : hosts_(hosts),
        max_moves_(max_moves),
        max_faults_(max_faults),
        is_domain_(kind == Kind::kDomain) {}

  // Returns the number of states.
  size_t explore() {
    State first;
    first.hosts[0].copy = kFirstInstance;
    first.hosts[0].running = true;
    GuestRecord record = *create({}, host_record(first, 0), kFirstInstance).guest;
    record.set_state(GuestRecord::RUNNING);
    if (is_domain_) record.mutable_definition()->mutable_libvirt();
    first.record = records_.number(record);
    reach(first);
    for (current_ = 0; !queue_.empty() && !testing::Test::HasFailure(); ++current_) {
      const State state = std::move(queue_.front());
      queue_.pop_front();
      expand(state);
    }
    if (!testing::Test::HasFailure()) check_progress();
    EXPECT_EQ(has_redirected_, hosts_ > 2);
    EXPECT_EQ(has_gone_back_, is_domain_);
    return seen_.size();
  }

 private:
  static std::string name(int host) { return {static_cast<char>('a' + host)}; }
  static int number_of(const std::string& host) { return host[0] - 'a'; }
  static Self self(const State& state, int host) {
    return {name(host), std::to_string(state.hosts[host].boot)};
  }
  static proto::HostRecord host_record(const State& state, int host) {
    proto::HostRecord record;
    record.set_name(name(host));
    record.set_boot_id(std::to_string(state.hosts[host].registered_boot));
    return record;
  }
  const GuestRecord& record(int number) const { return records_.all[number].first; }

  // With three hosts there would be too many states, if one that has no part in the guest could
  // reconcile it or crash. The explorations of two hosts cover that.
  bool is_bystander(const State& state, int i) const {
    return hosts_ > 2 && state.hosts[i].copy == 0 && record(state.record).owner() != name(i);
  }

  void reach(const State& state, bool by_fault = false) {
    const auto [at, is_new] = seen_.try_emplace(state.key(), seen_.size());
    if (is_new) {
      queue_.push_back(state);
      earlier_.emplace_back();
      const GuestRecord& guest = record(state.record);
      const Host& owner = state.hosts[number_of(guest.owner())];
      if (owner.running && owner.copy == guest.instance() && !guest.has_move() &&
          !guest.has_uncommitted()) {
        settled_.push_back(at->second);
      }
    }
    if (!by_fault && current_ != at->second) earlier_[at->second].push_back(current_);
  }

  // From every state, the guest can come to run in one place without any further fault.
  void check_progress() {
    std::vector<bool> can_settle(seen_.size());
    while (!settled_.empty()) {
      const size_t state = settled_.back();
      settled_.pop_back();
      if (can_settle[state]) continue;
      can_settle[state] = true;
      settled_.insert(settled_.end(), earlier_[state].begin(), earlier_[state].end());
    }
    EXPECT_EQ(std::ranges::count(can_settle, false), 0) << "the guest can be left unable to run";
  }

  void expand(const State& state) {
    const auto step = [&](auto change, bool by_fault = false) {
      State next = state;
      change(next);
      reach(next, by_fault);
    };
    for (size_t request = 0; request < requests_.all.size(); ++request) {
      if (state.requests[request]) step([&](State& next) { transact(next, request); });
    }
    const GuestRecord& guest = record(state.record);
    step([&](State& next) {
      write(next, abort_move(guest, guest.move().id(), MoveRecord::FAULT, "", 0));
    });
    const bool owner_is_gone = guest.boot_id() != self(state, number_of(guest.owner())).boot_id;
    if (guest.has_uncommitted()) {
      if (owner_is_gone && (awaits_arrival(guest) || !is_saved(guest)))
        step([&](State& next) { fall_back(next, guest); });
      for (uint64_t move = 1; move <= state.moves; ++move) {
        for (int choice = 0; choice < kChoices; ++choice)
          step([&](State& next) { report(next, guest, MoveId{move}, choice); });
      }
    }
    for (int i = 0; i < hosts_; ++i) {
      if (owner_is_gone && !guest.has_uncommitted() &&
          state.hosts[i].boot == state.hosts[i].registered_boot) {
        step([&](State& next) {
          write(next, recover(guest, host_record(state, i), kFirstInstance + guest.epoch(),
                              Start::kReboot, 0));
        });
      }
      for (const bool power_too : {false, true}) {
        if (state.faults < max_faults_ && !is_bystander(state, i))
          step([&](State& next) { crash(next, i, power_too); }, true);
      }
      for (int choice = 0; choice < kChoices; ++choice)
        step([&](State& next) { act(next, i, choice); });
      if (is_domain_) step([&](State& next) { fail_to_resume(next, i); });
      if (hosts_ > 2) step([&](State& next) { redirect(next, i); });
    }
  }

  // As control/recover/uncommitted_moves.cc.
  void fall_back(State& state, const GuestRecord& guest) {
    const int source = number_of(guest.uncommitted().move().source());
    write(state, is_domain_ || guest.uncommitted().source_boot_id() != self(state, source).boot_id
                     ? abort_uncommitted(guest, MoveRecord::FAULT, "", 0)
                     : return_to_source(guest, "", 0));
  }

  // What is said of a move after its handover may arrive at any time, since the coordinator says it
  // for a host that seems to have failed. A late report of an earlier move tells nothing of this
  // one.
  void report(State& state, const GuestRecord& guest, MoveId move, int choice) {
    const Self owner{guest.owner(), guest.boot_id()};
    const auto by = [&](const std::string& caller, const ChangeGuest& change) {
      write(state, apply(record(state.record), change,
                         {.caller = caller, .caller_boot_id = owner.boot_id}));
    };
    if (choice == 0) {
      by(guest.uncommitted().move().source(), checked_request("", move, MoveRecord::CHECKED));
    } else if (choice == 1) {
      by(owner.host, synced_request(owner, "", move, {owner.host}));
    } else {
      state.synced |= move == guest.instance();
      by(owner.host, synced_request(owner, "", move, {owner.host, kMirror}));
      if (move != guest.instance()) return;
      ChangeGuest repaired;
      repaired.mutable_replica_status()->set_held(true);
      repaired.mutable_replica_status()->set_boot_id(owner.boot_id);
      by(kMirror, repaired);
    }
  }

  void transact(State& state, int request) {
    const auto& [change, caller] = requests_.all[request];
    const uint64_t move = change.has_open() ? change.open().id() : change.abort().id();
    const auto [known, is_new] = effects_.try_emplace(
        {state.record, request, state.hosts[caller].registered_boot, state.decided[move]});
    if (is_new) {
      known->second = apply(record(state.record), change,
                            {.caller = name(caller),
                             .caller_boot_id = host_record(state, caller).boot_id(),
                             .move_decided = state.decided[move],
                             .drain_running = true});
    }
    write(state, known->second);
    if (state.hosts[caller].asking == request) state.hosts[caller].answer = state.record;
  }

  void write(State& state, const Effect& effect) {
    const uint64_t source_instance = record(state.record).uncommitted().source_instance();
    const bool was_awaited = awaits_arrival(record(state.record));
    if (effect.guest) state.record = records_.number(*effect.guest);
    if (!effect.move) return;
    if (effect.move->outcome() == MoveRecord::COMMITTED) {
      EXPECT_TRUE(is_domain_ || state.synced) << "a move is committed before its sync";
      EXPECT_TRUE(!is_domain_ || state.superseded[source_instance]) << "it has not run yet";
      state.superseded[source_instance] = true;
    }
    has_gone_back_ |= was_awaited && record(state.record).instance() == source_instance;
    if (effect.move->outcome() == MoveRecord::REDIRECTED) {
      EXPECT_EQ(record(state.record).move().id(), effect.move->successor()) << "a move is lost";
      has_redirected_ = true;
    }
    EXPECT_FALSE(state.decided[effect.move->id()]) << "a move is decided twice";
    state.decided[effect.move->id()] = true;
    state.synced &= record(state.record).has_uncommitted();
  }

  void crash(State& state, int i, bool power_too) const {
    ++state.faults;
    Host& host = state.hosts[i];
    // The source's paused instance is now the latest that there is.
    const GuestRecord& guest = record(state.record);
    if (!is_domain_ && power_too && guest.has_uncommitted() && guest.instance() == host.copy) {
      state.last_run = guest.uncommitted().source_instance();
      state.superseded[state.last_run] = false;
    }
    const bool is_arriving = is_domain_ && host.job == Job::kMoving && host.copy == host.move;
    host = {.boot = host.boot + power_too,
            .registered_boot = host.registered_boot,
            .copy = power_too || is_arriving ? 0 : host.copy,
            .running = host.running && !power_too,
            .never_ran = power_too ? 0 : host.never_ran};
  }

  void ask(State& state, int i, const ChangeGuest& change) {
    state.hosts[i].asking = requests_.number(change, i);
    state.hosts[i].answer = kNone;
    state.requests.set(state.hosts[i].asking);
  }

  void follow(State& state, int i, RunDecision verdict) const {
    Host& host = state.hosts[i];
    if (verdict == RunDecision::kEnd) {
      EXPECT_FALSE(host.running) << "a running guest is ended";
      EXPECT_NE(record(state.record).uncommitted().source_instance(), host.copy)
          << "the guest loses its paused instance before its move has ended";
      host.copy = 0;
    } else if (verdict == RunDecision::kRun && host.copy != 0) {
      EXPECT_EQ(std::ranges::count(state.hosts, true, &Host::running), host.running)
          << "the guest runs in two places";
      EXPECT_FALSE(state.superseded[host.copy]) << "the guest goes back in time";
      if (state.last_run != host.copy)
        state.superseded[std::exchange(state.last_run, host.copy)] = true;
      host.running = true;
      host.never_ran = 0;
    }
  }

  // As DestinationMove::start_guest(). The report is the reconciler's here.
  void fail_to_resume(State& state, int i) {
    Host& host = state.hosts[i];
    if (host.job != Job::kMoving || host.copy != host.move || host.answer == kNone) return;
    if (host.handover->on_answer(record(host.answer)) != RunDecision::kRun) return;
    host.copy = 0;
    finish(host);
  }

  static void finish(Host& host) {
    host = {host.boot, host.registered_boot, host.copy, host.running, host.never_ran};
  }

  static constexpr int kChoices = 3;

  // What the agent may do next, as in agent/agent.cc, agent/guest_reconciler.cc and move/.
  void act(State& state, int i, int choice) {
    Host& host = state.hosts[i];
    if (host.registered_boot != host.boot) {
      host.registered_boot = host.boot;
    } else if (host.job == Job::kIdle) {
      begin_job(state, i, choice);
    } else if (host.job == Job::kMoving) {
      hand_over(state, i, choice);
    } else if (host.answer != kNone && host.job == Job::kReconciling) {
      reconcile(state, i, record(host.answer));
    } else if (host.answer != kNone && record(host.answer).move().id() == host.move) {
      host.job = Job::kMoving;
      host.asking = host.answer = kNone;
      state.begun[host.move] = true;
    } else if (host.answer != kNone) {
      finish(host);
    }
  }

  ChangeGuest new_move(State& state, int i, uint64_t replaces) const {
    proto::MoveOrder order;
    order.set_id(++state.moves);
    order.set_destination(name((i + (replaces != 0 ? 2 : 1)) % hosts_));
    order.set_replaces(replaces);
    return open_request(order, InstanceId{state.hosts[i].copy});
  }

  void open(State& state, int i, const ChangeGuest& change) {
    Host& host = state.hosts[i];
    host.job = Job::kOpening;
    host.move = change.open().id();
    host.handover.emplace(self(state, i), "", MoveId{host.move}, InstanceId{host.copy});
    ask(state, i, change);
  }

  void redirect(State& state, int i) {
    Host& host = state.hosts[i];
    if (host.job != Job::kMoving || host.copy == host.move || host.successor != kNone ||
        state.moves == max_moves_) {
      return;
    }
    host.handover->give_up(MoveRecord::FAULT, "");
    host.successor = requests_.number(new_move(state, i, host.move), i);
    state.requests.set(host.successor);
  }

  void begin_job(State& state, int i, int choice) {
    Host& host = state.hosts[i];
    const GuestRecord& guest = record(state.record);
    ChangeGuest change;
    if (choice == 0 && !is_bystander(state, i)) {
      host.job = Job::kReconciling;
      change.mutable_confirm();
      ask(state, i, change);
    } else if (choice == 1 && host.running && state.moves < (hosts_ > 2 ? 1 : max_moves_)) {
      open(state, i, new_move(state, i, /*replaces=*/0));
    } else if (choice == 2 && host.copy == 0 && guest.move().destination() == name(i) &&
               state.begun[guest.move().id()]) {
      host.job = Job::kMoving;
      host.copy = host.move = guest.move().id();
      host.handover.emplace(self(state, i), "", MoveId{host.move}, InstanceId{host.copy});
      state.begun[host.move] = false;
    }
  }

  void hand_over(State& state, int i, int choice) {
    Host& host = state.hosts[i];
    Handover& handover = *host.handover;
    const bool is_source = host.copy != host.move;
    if (choice == 0) {
      handover.give_up(MoveRecord::FAULT, "");
    } else if (choice == 1 && is_source && host.asking == kNone) {
      // Two steps, since it may give up while its guest is paused.
      if (!std::exchange(host.running, false) && handover.mark_root_sent())
        state.finalized[host.move] = true;
    } else if (choice == 1 && !is_source && state.finalized[host.move]) {
      proto::Image image;
      image.add_wanted(name(i));
      image.add_wanted(kMirror);
      image.set_restorable(!is_domain_);
      if (handover.verified(image) && is_domain_) host.never_ran = host.move;
    } else if (choice == 2 && host.answer != kNone) {
      const RunDecision verdict = handover.on_answer(record(host.answer));
      follow(state, i, verdict);
      if (verdict == RunDecision::kWait) return ask(state, i, handover.request());
      const int successor = host.successor;
      finish(host);
      if (successor != kNone && host.running) open(state, i, requests_.all[successor].first);
    } else if (choice == 2 && (handover.has_sent_root() || handover.has_given_up())) {
      if (is_source) follow(state, i, handover.local_decision());
      ask(state, i, handover.request());
    }
  }

  void reconcile(State& state, int i, const GuestRecord& guest) {
    Host& host = state.hosts[i];
    const bool is_owner = guest.owner() == name(i);
    ChangeGuest change;
    if (guest.has_move() && (is_owner || host.copy == guest.move().id())) {
      change.mutable_abort()->set_id(guest.move().id());
      return ask(state, i, change);
    }
    if (host.copy != 0) follow(state, i, may_run(guest, self(state, i), InstanceId{host.copy}));
    if (is_owner && awaits_arrival(guest) && guest.boot_id() == self(state, i).boot_id) {
      const auto what = host.never_ran == guest.instance() ? ChangeGuest::Report::NEVER_RAN
                                                           : ChangeGuest::Report::RESUMED;
      return ask(state, i, report_request(self(state, i), "", InstanceId{guest.instance()}, what));
    }
    if (!is_owner ||
        may_run(guest, self(state, i), InstanceId{guest.instance()}) != RunDecision::kWait)
      return finish(host);
    host.copy = guest.instance();
    change.mutable_report()->set_instance(guest.instance());
    change.mutable_report()->set_boot_id(self(state, i).boot_id);
    ask(state, i, change);
  }

  const int hosts_;
  const uint64_t max_moves_;
  const int max_faults_;
  const bool is_domain_;
  bool has_redirected_ = false;
  bool has_gone_back_ = false;
  Numbered<GuestRecord> records_;
  Numbered<ChangeGuest> requests_;  // with the caller
  // The rules are pure, so each is worked out once: by record, request, boot and move_decided.
  absl::flat_hash_map<std::tuple<int, int, int, bool>, Effect> effects_;

  absl::flat_hash_map<std::string, size_t> seen_;  // numbered in the order of the queue
  std::deque<State> queue_;
  size_t current_ = 0;
  std::vector<std::vector<uint32_t>> earlier_;  // the states that lead to each without a fault
  std::vector<size_t> settled_;
};

TEST(Handover, EveryInterleavingOfTwoMovesAndTwoCrashes) {
  fmt::print("{} states\n", Explorer(2, 2, 2).explore());
}

TEST(Handover, EveryInterleavingOfADomainsTwoMovesAndACrash) {
  fmt::print("{} states\n", Explorer(2, 2, 1, Explorer::Kind::kDomain).explore());
}

TEST(Handover, EveryInterleavingOfThreeMoves) {
  fmt::print("{} states\n", Explorer(2, 3, 0).explore());
}

TEST(Handover, EveryInterleavingOfARedirectAndACrash) {
  fmt::print("{} states\n", Explorer(3, 2, 1).explore());
}

}  // namespace
}  // namespace gangway::ledger
