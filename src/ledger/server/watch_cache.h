#pragma once

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <functional>
#include <map>
#include <vector>

#include "ledger/server/old_checksums.h"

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
  // `is_next` says that no version of the key has been missed.
  virtual void set(const std::string& name, const std::string& value, Revision revision,
                   bool is_next) = 0;
  virtual void unset(const std::string& name) = 0;
  virtual std::vector<std::string> names() const = 0;  // of the unreadable records too
  virtual std::vector<std::string> unreadable_names() const = 0;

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

  std::vector<std::string> unreadable_keys() const;  // see Table

 private:
  friend class KeyPrefix;
  struct Barrier;

  Task<> follow();
  Task<> watch();
  Task<> load();
  void keep_only(const absl::flat_hash_set<std::string_view>& keys, Revision revision);
  void apply(const etcd::Client::Change& change, bool is_next);

  etcd::Client& etcd_;
  Lineage& lineage_;
  OldChecksums old_checksums_{lineage_};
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
//
// A record that cannot be parsed must never count as absent. So all(), at() and transactions throw
// Error::kCorrupt if they meet one. readable(), find() and revision() leave it out: they are for
// lists, for work on each record by itself, and for callers that look at unreadable() too.
template <typename Record>
class Table : public KeyPrefix {
 public:
  using KeyPrefix::KeyPrefix;

  using ByName = std::map<std::string, Stored<Record>, std::less<>>;
  const ByName& all() const {
    if (!unreadable_.empty()) require_readable(unreadable_.begin()->first);
    return records_;
  }
  const Stored<Record>& at(std::string_view name) const {  // empty if absent
    static const Stored<Record> kAbsent;
    require_readable(name);
    const auto found = records_.find(name);
    return found == records_.end() ? kAbsent : found->second;
  }
  const ByName& readable() const { return records_; }
  const Record* find(std::string_view name) const {
    check_on_loop();
    const auto found = records_.find(name);
    return found == records_.end() ? nullptr : &found->second.record;
  }
  Revision revision(std::string_view name) const {  // 0 if absent
    const auto found = records_.find(name);
    return found == records_.end() ? 0 : found->second.revision;
  }

  struct Unreadable {
    std::string value;
    Revision revision = 0;
    std::optional<Record> replaced;  // the last readable version, if this cache saw it go
  };
  const std::map<std::string, Unreadable, std::less<>>& unreadable() const { return unreadable_; }
  void require_readable(std::string_view name) const {
    if (!unreadable_.contains(name)) return;
    throw Error(Error::kCorrupt, "the store's record {} is unreadable; see docs/store.md",
                key(name));
  }

  // Throws if an unreadable record may be one of those that `is_meant` accepts. It is judged by its
  // last readable version. If this cache never saw that, it may be any.
  void require_readable_if(const std::predicate<const Record&> auto& is_meant) const {
    for (const auto& [name, entry] : unreadable_) {
      if (!entry.replaced || is_meant(*entry.replaced)) require_readable(name);
    }
  }

  // Called at each change, the first load included; null means absent. Other keys of the same
  // transaction may be yet to come, and after an outage changes may be merged and in any order,
  // so an observer should only take note, and act after WatchCache::changed(). It must not throw.
  using Observer =
      std::function<void(const std::string& name, const Record* before, const Record* after)>;
  void observe(Observer observer) { observers_.push_back(std::move(observer)); }

  // Each adds to a transaction, which is to succeed only if the record is still at `revision`.
  // Throws Error::kCorrupt if the record is unreadable.
  void expect(etcd::Transaction& to, std::string_view name, Revision revision) const {
    require_readable(name);
    to.expect[key(name)] = revision;
  }
  void put(etcd::Transaction& to, std::string_view name, Revision revision,
           const Record& record) const {
    expect(to, name, revision);
    overwrite(to, name, record);
  }
  // As put() at the revision that this cache has, even if the record is unreadable. It is for a
  // record that holds nothing which its writer does not know.
  void renew(etcd::Transaction& to, std::string_view name, const Record& record) const {
    const auto damaged = unreadable_.find(name);
    to.expect[key(name)] = damaged != unreadable_.end() ? damaged->second.revision : revision(name);
    overwrite(to, name, record);
  }
  // Expects nothing. Throws Error::kInvalid if the record could not be read back.
  void overwrite(etcd::Transaction& to, std::string_view name, const Record& record) const {
    std::string value = record.SerializeAsString();
    if (!Record().ParseFromString(value)) {
      throw Error(Error::kInvalid, "the record {} would be unreadable", key(name));
    }
    to.writes[key(name)] = std::move(value);
  }
  void erase(etcd::Transaction& to, std::string_view name, Revision revision) const {
    expect(to, name, revision);
    to.writes[key(name)] = std::nullopt;
  }

 private:
  void set(const std::string& name, const std::string& value, Revision revision,
           bool is_next) override {
    if (this->revision(name) == revision) return;
    if (unreadable_.contains(name) && unreadable_[name].revision == revision) return;
    Record record;
    if (!record.ParseFromString(value)) return set_unreadable(name, {value, revision}, is_next);
    unreadable_.erase(name);
    Stored<Record>& stored = records_[name];
    const Stored<Record> before = std::exchange(stored, {std::move(record), revision});
    for (const Observer& observer : observers_) {
      observer(name, before.revision != 0 ? &before.record : nullptr, &stored.record);
    }
  }
  void set_unreadable(const std::string& name, Unreadable entry, bool is_next) {
    spdlog::critical("the store's record {} is unreadable; see docs/store.md", key(name));
    if (const Record* before = find(name); before != nullptr && is_next) entry.replaced = *before;
    if (unreadable_.contains(name) && is_next) entry.replaced = unreadable_[name].replaced;
    unset(name);
    unreadable_[name] = std::move(entry);
  }
  void unset(const std::string& name) override {
    unreadable_.erase(name);
    const auto before = records_.extract(name);
    if (!before) return;
    for (const Observer& observer : observers_) observer(name, &before.mapped().record, nullptr);
  }
  std::vector<std::string> names() const override {
    std::vector<std::string> names = unreadable_names();
    for (const auto& [name, stored] : records_) names.push_back(name);
    return names;
  }
  std::vector<std::string> unreadable_names() const override {
    std::vector<std::string> names;
    names.reserve(unreadable_.size());
    for (const auto& [name, entry] : unreadable_) names.push_back(name);
    return names;
  }

  ByName records_;
  std::map<std::string, Unreadable, std::less<>> unreadable_;
  std::vector<Observer> observers_;
};

}  // namespace gangway::ledger
