#pragma once

#include "etcd/supervisor/history.h"
#include "proto/ledger.pb.h"

namespace gangway::ledger {

// Tracks which store a control host is talking to. All transactions of the ledger go through it. It
// lives as long as the loop runs. Loop only.
//
// A revision alone does not name a moment, since a store that was restored from a backup counts the
// same revisions again. So a store's history is divided into eras with random ids. A control host
// begins an era before its first transaction, and again when it finds that the store has lost what
// it had seen. An era and a revision together name one moment of one history.
//
// No write may continue an old era in a restored store, for that would hide its age from the hosts.
// So each write is on condition that the store has reached latest(). A control host that was behind
// cannot tell by that, so it also begins an era whenever the store has been silent.
class Lineage {
 public:
  static constexpr std::string_view kKey = etcd::kHistoryKey;

  explicit Lineage(etcd::Client& etcd) : etcd_(etcd) {}

  // Begins this process's era, unless it has one. Throws Error::kUnknown if the store is silent.
  Task<> open();
  // As etcd::Client::transact(), with three more keys. Also throws Error::kUnknown, after
  // calling `on_replaced`, if the store no longer includes latest().
  Task<etcd::Outcome> transact(etcd::Transaction transaction);
  // Takes note of a key that was read or watched. The caller skips no change to kKey. Throws like
  // transact() if the key shows another store.
  void observe(const etcd::Entry& entry);

  // 0 before open(), and from a replacement of the store until the next open().
  uint64_t own_era() const { return own_era_; }
  // When that era began, by the clock and by the store.
  Time opened_at() const { return opened_at_; }
  etcd::Revision opened_revision() const { return opened_revision_; }
  // When the store last answered after a silence in which somebody could have restored it. It is
  // the present while such a silence lasts.
  Time returned_at() const;
  proto::StoreMark latest() const;  // that this process has seen
  bool has_seen(const proto::StoreMark& mark) const;
  bool has_era(uint64_t era) const;

  std::function<void()> on_replaced = [] {};

 private:
  Task<> begin_era();
  Task<> begin_era_after_silence();
  Task<etcd::Outcome> transact_guarded(etcd::Transaction transaction);
  void note_answer();
  void forget();

  etcd::Client& etcd_;
  etcd::Entry entry_;
  proto::HistoryRecord history_;  // parsed from `entry_`
  etcd::Revision revision_ = 0;
  uint64_t own_era_ = 0;
  Time opened_at_;
  etcd::Revision opened_revision_ = 0;
  bool opening_ = false;
  CondVar opened_;
  Time answered_at_ = now();
  Time returned_at_ = Time::min();
  bool was_silent_ = false;  // since this process last began an era
  Semaphore one_new_era_;
};

}  // namespace gangway::ledger
