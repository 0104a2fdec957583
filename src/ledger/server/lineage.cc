#include "ledger/server/lineage.h"

#include <spdlog/spdlog.h>

#include "base/bytes.h"
#include "etcd/eras.h"

namespace gangway::ledger {
namespace {

using etcd::era_after;
using etcd::includes;
using etcd::key_of_era;
using etcd::kLatestKey;
using etcd::parse_history;

// A store that works is heard from every second: see WatchCache. An election of its leader is over
// in less than this.
constexpr Duration kSilence = 2s;
constexpr Duration kLongSilence = 10s;  // an administrator needs longer for that

Error replaced() { return {Error::kUnknown, "the store was replaced during the request"}; }

}  // namespace

Task<> Lineage::open() {
  if (own_era_ != 0) co_return;
  if (std::exchange(opening_, true)) {
    co_await opened_.until([&] { return !opening_; }, now() + etcd::Client::kTimeout);
    if (own_era_ == 0) throw Error(Error::kUnknown, "the store has not answered yet");
    co_return;
  }
  const auto error = co_await try_await(begin_era());
  opening_ = false;
  opened_.notify();
  if (error) throw Error(*error);
}

// Each failure but the first means that another era has just begun.
Task<> Lineage::begin_era() {
  for (etcd::Entry entry{std::string(kKey)};;) {
    const uint64_t era = random_id();
    etcd::Transaction transaction = era_after(entry, era);
    etcd::Outcome outcome = co_await etcd_.transact(transaction);
    if (outcome.succeeded) {
      observe({entry.key, transaction.writes[entry.key].value_or(""), outcome.revision});
      own_era_ = era;
      opened_at_ = now();
      returned_at_ = Time::min();
      was_silent_ = false;
      opened_revision_ = outcome.revision;
      co_return;
    }
    entry = outcome.found[entry.key];
  }
}

// This era is not own_era(), so the coordinator keeps its term.
Task<> Lineage::begin_era_after_silence() {
  if (now() > answered_at_ + kSilence) co_await transact_guarded({});
  const Time deadline = now() + etcd::Client::kTimeout;
  const Semaphore::Permit permit = co_await one_new_era_.acquire();
  while (was_silent_) {
    if (now() > deadline) throw Error(Error::kUnknown, "the store has not answered yet");
    const uint64_t era = random_id();
    co_await transact_guarded(era_after(entry_, era));
    // Its twin may have been first, and others may have begun eras since.
    was_silent_ = !has_era(era);
  }
}

Task<etcd::Outcome> Lineage::transact(etcd::Transaction transaction) {
  co_await open();
  const uint64_t own_era = own_era_;
  if (!transaction.writes.empty() && (was_silent_ || now() > answered_at_ + kSilence))
    co_await begin_era_after_silence();
  if (own_era_ != own_era) throw replaced();
  co_return co_await transact_guarded(std::move(transaction));
}

Task<etcd::Outcome> Lineage::transact_guarded(etcd::Transaction transaction) {
  const uint64_t own_era = own_era_;
  if (own_era == 0) throw replaced();
  // Supervisors, other tools and earlier releases leave kLatestKey behind the store's revision.
  for (std::optional<etcd::Revision> left_at;;) {
    const proto::StoreMark seen = latest();
    const etcd::Entry expected = entry_;
    const etcd::Revision least = left_at.value_or(seen.revision());
    etcd::Transaction guarded = transaction;
    guarded.expect[expected.key] = guarded.expect[key_of_era(seen.era())] = expected.revision;
    if (!transaction.writes.empty()) {
      guarded.expect_at_least[kLatestKey] = least;
      guarded.writes[kLatestKey] = "";
    }
    etcd::Outcome outcome = co_await etcd_.transact(std::move(guarded));
    if (own_era_ != own_era) throw replaced();

    const etcd::Entry& found = outcome.succeeded ? expected : outcome.found[expected.key];
    const bool same_era = found.value == expected.value;
    if (outcome.revision < seen.revision() ||
        (!same_era && !includes(parse_history(found), found.revision, seen))) {
      forget();
      throw replaced();
    }
    const auto history = transaction.writes.find(expected.key);
    const bool begins_era = history != transaction.writes.end();
    observe(begins_era && outcome.succeeded
                ? etcd::Entry{expected.key, history->second.value_or(""), outcome.revision}
                : found);
    revision_ = std::max(revision_, outcome.revision);
    if (outcome.succeeded || (begins_era && !same_era)) co_return outcome;
    if (!transaction.writes.empty()) left_at = outcome.found[kLatestKey].revision;
    if (same_era && left_at.value_or(least) >= least) co_return outcome;
  }
}

void Lineage::note_answer() {
  was_silent_ |= now() > answered_at_ + kSilence;
  returned_at_ = returned_at();
  answered_at_ = now();
}

Time Lineage::returned_at() const {
  return now() > answered_at_ + kLongSilence ? now() : returned_at_;
}

void Lineage::observe(const etcd::Entry& entry) {
  note_answer();
  if (entry.key == kKey && entry.revision > entry_.revision) {
    proto::HistoryRecord history = parse_history(entry);
    // Other keys of the transaction that began the era may have been observed already.
    proto::StoreMark seen = latest();
    seen.set_revision(std::min(revision_, entry.revision - 1));
    if (entry_.revision != 0 && !includes(history, entry.revision, seen)) {
      forget();
      throw replaced();
    }
    history_ = std::move(history);
    entry_ = entry;
  }
  revision_ = std::max(revision_, entry.revision);
}

void Lineage::forget() {
  spdlog::error(
      "the store no longer has what this control host read from it: it was wiped, restored or "
      "exchanged. Loading it afresh; see docs/store.md");
  entry_ = {};
  history_.Clear();
  revision_ = 0;
  own_era_ = 0;
  on_replaced();
}

proto::StoreMark Lineage::latest() const {
  proto::StoreMark mark;
  mark.set_store(history_.store());
  mark.set_era(history_.era());
  mark.set_revision(revision_);
  return mark;
}

bool Lineage::has_era(uint64_t era) const {
  return history_.era() == era ||
         std::ranges::count(history_.past(), era, &proto::HistoryRecord::Era::id) != 0;
}

bool Lineage::has_seen(const proto::StoreMark& mark) const {
  return mark.revision() <= revision_ && includes(history_, entry_.revision, mark);
}

}  // namespace gangway::ledger
