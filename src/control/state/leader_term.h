#pragma once

#include "control/state/records.h"
#include "ledger/server/election.h"

namespace gangway::control {

struct Event {
  std::string actor = "coordinator";
  std::string kind, subject, drain, text;  // as in proto::EventRecord
  bool by_host = false;
};

// The kinds of event that a drain's report counts.
constexpr std::string_view kOffRack = "off_rack";
constexpr std::string_view kRestored = "restored";
constexpr std::string_view kRebooted = "rebooted";
constexpr std::string_view kNotStarted = "not_started";  // takes the guest's last of those two back

// One term as coordinator: the right to write, and the tasks that end with it. Loop only.
class LeaderTerm {
 public:
  LeaderTerm(Records& records, ledger::Election& election, ledger::Term term);

  int64_t number() const { return static_cast<int64_t>(term_); }
  bool over() const { return election_.term() != term_; }

  Time last_slow_store() const { return election_.last_slow_heartbeat(); }

  // Whatever must stay reserved for as long as a write may yet take effect.
  using Held = std::shared_ptr<void>;

  // As Ledger::write(), but the end of the term is Error::kUnknown: ask the next coordinator. The
  // event is logged if and only if the transaction succeeds. If the store does not answer, `held`
  // outlives the call, until the transaction has taken effect or never can.
  Task<bool> write(etcd::Transaction transaction, std::optional<Event> event = {}, Held held = {});
  Task<bool> write_with_events(etcd::Transaction transaction, std::vector<Event> events,
                               Held held = {});
  // Calls `decide` to fill a transaction from the cache, until one succeeds or is left empty.
  // `decide` returns the event to log with it.
  using Decide = std::function<std::optional<Event>(etcd::Transaction&)>;
  Task<> change(Decide decide, Held held = {});
  // Returns once every change() that began earlier has taken effect, or never can. A request calls
  // it first. Otherwise it could find nothing to write, and be undone by a write that arrives late.
  Task<> settle_changes();
  // Waits for the events that are being written. Returns a number up to which none is on its way.
  Task<uint64_t> settle_events(Duration timeout);
  // Numbers the next events above any that a lost store may have given, so followers see them.
  void skip_lost_events();
  void announce(Event event);  // on its own, if the store allows

  // Starts a task, unless the term is over. It must end soon after that; join() waits for it.
  void start(std::string what, std::function<Task<>()> body);
  Task<> join() { return tasks_.join(); }

  // The reconcile loop takes a step after wake(), and then notifies `stepped`.
  void wake();
  Task<> wait_for_wake(Duration timeout);
  CondVar stepped;

  // Waits until the condition holds after a step. Throws Error::kUnknown if the term ends first.
  Task<bool> until(std::function<bool()> condition, Duration timeout);

 private:
  Task<> repeat_until_answered(etcd::Transaction transaction);
  Task<> try_change(Decide decide, Held held);
  Task<> log(Event event);
  Task<> void_unanswered();  // afterwards the cache shows all that those writes will ever do
  etcd::Transaction raising_of_fence() const;

  Records& records_;
  ledger::Election& election_;
  const ledger::Term term_;
  uint64_t last_event_ = 0;
  std::set<uint64_t> open_events_;
  CondVar event_ended_;
  uint64_t last_change_ = 0;
  std::set<uint64_t> open_changes_;
  CondVar change_ended_;
  // The fence's revision as the latest change or event expected it that the store has not answered.
  etcd::Revision unanswered_at_ = -1;
  TaskGroup tasks_;
  bool woken_ = false;
  CondVar waking_;
};

// Background work of which one run goes at a time. It must outlive that run. Loop only.
class SoleTask {
 public:
  bool is_running() const { return next_ == Time::max(); }
  bool is_due() const { return now() >= next_; }
  // Returns the body to start. However that ends, the next run is due `rest` later.
  std::function<Task<>()> run(Duration rest, std::function<Task<>()> body);

 private:
  Time next_;
};

Error not_leader();

}  // namespace gangway::control
