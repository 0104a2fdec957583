#include "control/state/leader_term.h"

namespace gangway::control {

namespace {

constexpr int kMaxTries = 20;
constexpr Duration kRepeatInterval = 200ms;
// In Ledger::elections. Each change and each event expects its revision, so a write to it voids
// those on their way.
constexpr std::string_view kFence = "fence";

}  // namespace

Error not_leader() { return {Error::kUnknown, "this control host is not the coordinator"}; }

LeaderTerm::LeaderTerm(Records& records, ledger::Election& election, ledger::Term term)
    : records_(records), election_(election), term_(term) {
  const auto& events = records.events.readable();
  if (!events.empty()) last_event_ = events.rbegin()->second.record.sequence();
  while (records.events.unreadable().contains(event_name(last_event_ + 1))) ++last_event_;
}

// No cluster logs 100 events a second for long, and such a number still fits event_name().
void LeaderTerm::skip_lost_events() {
  last_event_ = std::max<uint64_t>(last_event_, unix_ms() / 10);
}

Task<bool> LeaderTerm::write(etcd::Transaction transaction, std::optional<Event> event, Held held) {
  std::vector<Event> events;
  if (event) events.push_back(std::move(*event));
  return write_with_events(std::move(transaction), std::move(events), std::move(held));
}

Task<bool> LeaderTerm::write_with_events(etcd::Transaction transaction, std::vector<Event> events,
                                         Held held) {
  if (over()) throw not_leader();  // a store from a backup may still hold this term
  const auto fence = *raising_of_fence().expect.begin();
  const uint64_t first = events.empty() ? 0 : last_event_ + 1;
  std::string first_record;
  for (const Event& event : events) {
    transaction.expect.insert(fence);
    proto::EventRecord record;
    record.set_sequence(++last_event_);
    record.set_unix_ms(unix_ms());
    record.set_actor(event.actor);
    record.set_kind(event.kind);
    record.set_subject(event.subject);
    record.set_drain(event.drain);
    record.set_text(event.text);
    record.set_by_host(event.by_host);
    records_.events.put(transaction, event_name(last_event_), 0, record);
    if (last_event_ == first) first_record = record.SerializeAsString();
  }
  // The store may commit events in another order than that of their numbers.
  const auto close = [this, first](void*) {
    if (open_events_.erase(first) != 0) event_ended_.notify();
  };
  const std::unique_ptr<void, decltype(close)> closer(this, close);
  if (first != 0) open_events_.insert(first);
  bool written = false;
  try {
    written = co_await records_.ledger.write(term_, transaction);
  } catch (const Error& error) {
    if (error.kind() == Error::kConflict) throw not_leader();
    if (first != 0 && error.kind() == Error::kUnknown)
      unanswered_at_ = std::max(unanswered_at_, fence.second);
    if (held && error.kind() == Error::kUnknown) {
      start("learning the outcome of a write",
            [this, transaction, held] { return repeat_until_answered(transaction); });
    }
    throw;
  }
  // A slow store gets a write twice, and the copy that fails may be answered first. No other write
  // has this one's events.
  const proto::EventRecord* logged = first == 0 ? nullptr : records_.events.find(event_name(first));
  if (!written && (logged == nullptr || logged->SerializeAsString() != first_record))
    co_return false;
  for (const Event& event : events) {
    spdlog::info("{} {}: {} (actor={}{}{})", event.kind, event.subject, event.text, event.actor,
                 event.drain.empty() ? "" : " drain=", event.drain);
  }
  co_return true;
}

// Once the store has answered a transaction either way, no late twin of it can succeed, since the
// records that both expect have changed.
Task<> LeaderTerm::repeat_until_answered(etcd::Transaction transaction) {
  while (!over() && co_await try_await(records_.ledger.write(term_, transaction)))
    co_await sleep(kRepeatInterval);
}

Task<> LeaderTerm::change(Decide decide, Held held) {
  const uint64_t number = ++last_change_;
  open_changes_.insert(number);
  const auto error = co_await try_await(try_change(std::move(decide), std::move(held)));
  open_changes_.erase(number);
  change_ended_.notify();
  if (error) throw Error(*error);
}

Task<> LeaderTerm::try_change(Decide decide, Held held) {
  for (int tries = 0; tries < kMaxTries; ++tries) {
    etcd::Transaction transaction;
    std::optional<Event> event = decide(transaction);
    if (transaction.writes.empty()) co_return;
    const auto fence = *raising_of_fence().expect.begin();
    transaction.expect.insert(fence);
    try {
      if (co_await write(std::move(transaction), std::move(event), held)) co_return;
    } catch (const Error& error) {
      if (error.kind() == Error::kUnknown) unanswered_at_ = std::max(unanswered_at_, fence.second);
      throw;
    }
  }
  throw Error(Error::kUnknown, "the records kept changing; try again");
}

etcd::Transaction LeaderTerm::raising_of_fence() const {
  etcd::Transaction transaction;
  records_.ledger.elections.renew(transaction, kFence, {});
  return transaction;
}

Task<uint64_t> LeaderTerm::settle_events(Duration timeout) {
  const auto settled = [&] {
    return open_events_.empty() ? last_event_ : *open_events_.begin() - 1;
  };
  const uint64_t last = last_event_;
  co_await event_ended_.until([&] { return settled() >= last; }, now() + timeout);
  const uint64_t answered_or_given_up = settled();
  co_await void_unanswered();
  co_return answered_or_given_up;
}

Task<> LeaderTerm::settle_changes() {
  const uint64_t last = last_change_;
  co_await change_ended_.until(
      [&] { return open_changes_.empty() || *open_changes_.begin() > last; });
  co_await void_unanswered();
}

Task<> LeaderTerm::void_unanswered() {
  const etcd::Revision unanswered_at = unanswered_at_;
  while (raising_of_fence().expect.begin()->second <= unanswered_at)
    co_await write(raising_of_fence());
}

void LeaderTerm::announce(Event event) {
  start("logging an event", [this, event] { return log(event); });
}

// A write that is not answered may have been voided, or may have logged the event.
Task<> LeaderTerm::log(Event event) {
  for (int tries = 0; tries < kMaxTries; ++tries) {
    const std::string name = event_name(last_event_ + 1);
    auto error = co_await try_await(write(etcd::Transaction(), event));
    for (; error; error = co_await try_await(void_unanswered())) {
      if (over() || error->kind() != Error::kUnknown) throw Error(*error);
      co_await sleep(kRepeatInterval);
    }
    if (records_.events.find(name) != nullptr) co_return;
  }
  throw Error(Error::kUnknown, "the store has not taken it");
}

void LeaderTerm::start(std::string what, std::function<Task<>()> body) {
  if (over()) return;
  tasks_.start([this, what = std::move(what), body = std::move(body)]() -> Task<> {
    const auto error = co_await try_await(body());
    if (error && !over()) spdlog::warn("{}: {}", what, error->what());
  });
}

void LeaderTerm::wake() {
  if (!std::exchange(woken_, true)) waking_.notify();
}

Task<> LeaderTerm::wait_for_wake(Duration timeout) {
  co_await waking_.until([this] { return woken_; }, now() + timeout);
  woken_ = false;
}

Task<bool> LeaderTerm::until(std::function<bool()> condition, Duration timeout) {
  const bool met = co_await stepped.until([&] { return over() || condition(); }, now() + timeout);
  if (over()) throw not_leader();
  co_return met;
}

std::function<Task<>()> SoleTask::run(Duration rest, std::function<Task<>()> body) {
  next_ = Time::max();
  return [this, rest, body = std::move(body)]() -> Task<> {
    const auto error = co_await try_await(body());
    next_ = now() + rest;
    if (error) throw Error(*error);
  };
}

}  // namespace gangway::control
