#pragma once

#include <spdlog/spdlog.h>

#include <functional>
#include <map>
#include <vector>

#include "ledger/lineage.h"

namespace gangway::ledger {

using etcd::Revision;

class WatchCache;

// The keys under /gangway/NAME/. See Table.
class KeyPrefix {
 public:
  KeyPrefix(WatchCache& cache, std::string_view name);
  KeyPrefix(const KeyPrefix&) = delete;
  KeyPrefix& operator=(const KeyPrefix&) = delete;
  virtual ~KeyPrefix() = default;

  std::string key(std::string_view name) const { return prefix_ + std::string(name); }

 private:
  friend class WatchCache;
  virtual void set(const std::string& name, const std::string& value, Revision revision) = 0;
  virtual void unset(const std::string& name) = 0;
  virtual std::vector<std::string> names() const = 0;

  const std::string prefix_;
};

// A control host's in-memory cache of the store, which a watch keeps up to date. Between two
// co_awaits it shows the store at one revision, which may be old. If the store is replaced, the
// cache is emptied and loaded again. Loop only.
class WatchCache {
 public:
  WatchCache(etcd::Client& etcd, Lineage& lineage);
  void start();  // once, after every Table has been made

  Revision revision() const { return revision_; }  // 0 until it is loaded
  CondVar& changed() { return changed_; }          // after every advance of the revision

  // Returns once the cache is no older than the moment of the call. Those who call at the same
  // time share one transaction. Throws Error::kUnknown if the store does not answer.
  Task<> catch_up();
  // The same for a revision that is known to exist.
  Task<> reach(Revision revision);

 private:
  friend class KeyPrefix;
  struct Barrier;

  Task<> follow();
  Task<> watch();
  Task<> load();
  void clear();
  void apply(const etcd::Client::Change& change);

  etcd::Client& etcd_;
  Lineage& lineage_;
  std::map<std::string, KeyPrefix*, std::less<>> prefixes_;  // by prefix
  bool started_ = false;
  Revision revision_ = 0;
  CondVar changed_;
  Semaphore one_barrier_;
  std::shared_ptr<Barrier> next_barrier_;
};

template <typename Record>
struct Stored {
  Record record;
  Revision revision = 0;
};

// One kind of record in a WatchCache, by name. It must live as long as the cache. Pointers and
// iterators into it last only until the next co_await.
template <typename Record>
class Table : public KeyPrefix {
 public:
  using KeyPrefix::KeyPrefix;

  const std::map<std::string, Stored<Record>, std::less<>>& all() const { return records_; }
  const Record* find(std::string_view name) const {
    const auto found = records_.find(name);
    return found == records_.end() ? nullptr : &found->second.record;
  }
  Revision revision(std::string_view name) const {  // 0 if absent
    const auto found = records_.find(name);
    return found == records_.end() ? 0 : found->second.revision;
  }

  // Called at each change, the first load included; null means absent. Other keys of the same
  // transaction may be yet to come, and after an outage changes may be merged and in any order,
  // so an observer should only take note, and act after WatchCache::changed(). It must not throw.
  using Observer =
      std::function<void(const std::string& name, const Record* before, const Record* after)>;
  void observe(Observer observer) { observers_.push_back(std::move(observer)); }

  // Each adds to a transaction, which is to succeed only if the record is still at `revision`.
  void expect(etcd::Transaction& to, std::string_view name, Revision revision) const {
    to.expect[key(name)] = revision;
  }
  void put(etcd::Transaction& to, std::string_view name, Revision revision,
           const Record& record) const {
    expect(to, name, revision);
    to.writes[key(name)] = record.SerializeAsString();
  }
  void erase(etcd::Transaction& to, std::string_view name, Revision revision) const {
    expect(to, name, revision);
    to.writes[key(name)] = std::nullopt;
  }

 private:
  void set(const std::string& name, const std::string& value, Revision revision) override {
    Stored<Record>& stored = records_[name];
    if (stored.revision == revision) return;
    const Stored<Record> before = std::exchange(stored, {{}, revision});
    // To carry on would be to act on a guess about who owns what.
    const bool readable = stored.record.ParseFromString(value);
    if (!readable) spdlog::critical("the store's record {} is unreadable", key(name));
    GANGWAY_CHECK(readable);
    for (const Observer& observer : observers_) {
      observer(name, before.revision != 0 ? &before.record : nullptr, &stored.record);
    }
  }
  void unset(const std::string& name) override {
    const auto before = records_.extract(name);
    if (!before) return;
    for (const Observer& observer : observers_) observer(name, &before.mapped().record, nullptr);
  }
  std::vector<std::string> names() const override {
    std::vector<std::string> names;
    names.reserve(records_.size());
    for (const auto& [name, stored] : records_) names.push_back(name);
    return names;
  }

  std::map<std::string, Stored<Record>, std::less<>> records_;
  std::vector<Observer> observers_;
};

}  // namespace gangway::ledger
